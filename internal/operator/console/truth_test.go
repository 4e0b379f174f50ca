package console_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/orbit"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestCallsThatSufferAreNeverAllWell(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	// Both ground cores have each report, one of them late.
	hear := func(age time.Duration, calls peer.Calls) {
		f.with(func() {
			f.statuses[1].Calls = []admin.GatewayCalls{{Gateway: 9, Age: age + time.Second, Calls: peer.Calls{Talking: 1}}}
			f.statuses[2].Calls = []admin.GatewayCalls{{Gateway: 9, Age: age, Calls: calls}}
		})
	}
	well := peer.Calls{Talking: 124, Silent: 1, Lately: peer.Voice{Sent: 62000, Heard: 61990}}
	hear(0, well)
	b := f.open(t, access.Reader)
	b.Shows("#tiles", "Calls1241 silent nowDrops0in the last minuteFrames lost0.016%")
	b.Shows("#health", "All well")

	hear(0, peer.Calls{Talking: 60, Silent: 64, Lately: peer.Voice{Sent: 62000, Heard: 9300, Drops: 124}})
	b.Shows("#health.bad", "3 problems")
	b.Shows("#troubles", "64 calls silent now124 drops of a call in the last minute85% of voice frames lost")
	b.Has("#tiles .good", 0)
	b.CheckClean()

	hear(time.Minute, well)
	b.Shows("#tiles", "Calls≥ 0no word of 125 more")
	b.Shows("#troubles", "no word of 125 calls")
	hear(0, well)
	b.Shows("#health", "All well")

	// No gateway hears a call between two phones.
	f.with(func() { f.statuses[plane(1)].GapBuckets = []uint64{10, 700, 200, 40, 5, 0, 0, 0, 2} })
	b.Shows("#troubles", "2 drops of a call")
}

func TestCallsAreCountedOnceOrInDoubtWhileAGatewayNodeOrAnAnchorIsDead(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	// Node 8 has died, and 9 has taken over its 60 calls.
	died := func(ago time.Duration) {
		f.with(func() {
			f.statuses[1].Gateways = []admin.GatewayNode{{Gateway: 8, Joined: true}, {Gateway: 9, Up: true, Joined: true}}
			f.statuses[1].Calls = []admin.GatewayCalls{
				{Gateway: 8, Age: ago, Calls: peer.Calls{Talking: 60, Lately: peer.Voice{Drops: uint64(ago.Seconds())}}},
				{Gateway: 9, Calls: peer.Calls{Talking: 124}},
			}
		})
	}
	b := f.open(t, access.Reader)
	for ago, drops := range map[time.Duration]string{2 * time.Second: "2", 20 * time.Second: "20", time.Hour: "0"} {
		died(ago)
		b.Shows("#tiles", "Calls1240 silent nowDrops"+drops+"in the last minute")
	}
	died(time.Hour)
	f.with(func() { f.statuses[1].Warnings = []admin.Warning{{Code: "no_gateway", Text: "its route had no other"}} })
	b.Shows("#tiles", "Calls≥ 124no word of 60 moreDrops≥ 0")
	f.with(func() { f.statuses[1].Warnings, f.statuses[2] = nil, nil })
	b.Shows("#tiles", "Calls≥ 124no word from ground-2.0Drops≥ 0")
	b.CheckClean()
}

func TestADeadPlaneIsBlamedAndLeavesTheTotalsInDoubt(t *testing.T) {
	t.Parallel()
	f := startFake(t, 4, nil)
	f.with(func() {
		f.statuses[1].Links = []admin.Link{{Core: plane(3)}}
		f.statuses[plane(3)] = nil
	})
	b := f.open(t, access.Reader)
	b.Has("#map .cut", 1)
	b.Shows("#health", "1 problem")
	b.Shows("#cores tr:first-child", "plane-3? of 3")
	b.Has("#cores .bad", 1)
	b.Shows("#tiles", "Sessions≥ 7,500no word from plane-3.0")
	b.Shows("#tiles", "Nodes up≥ 15of 18; 3 unknown")
	b.CheckClean()
}

func TestTheMapSaysWhichSatelliteIsSettingAndWhereItsPhonesGo(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tidewater", "polar", "low"} {
		// A hundredth of the speed keeps a window open for the whole test.
		cfg := orbit.Config{Sky: name, Speed: 0.01}
		sky, err := orbit.New(cfg, cfg.Planes(), grounds)
		if err != nil {
			t.Fatal(err)
		}
		move := sky.Moves(100*time.Hour, 200*time.Hour)[0]
		cfg.Start = time.Now().Add(-move.Opens - time.Second)
		b := startFake(t, cfg.Planes(), &cfg).open(t, access.Reader)
		cells := 0
		for _, m := range sky.MovesFrom(move.From, 0, move.Opens+time.Second) {
			if m.To == move.To && m.Closes > move.Opens {
				cells++
			}
		}
		b.Shows("#coming .storm", fmt.Sprintf("plane-%d → plane-%d %d cell", move.From+1, move.To+1, cells))
		b.Until(`["handing", "body.setting", "cell.storm"].every(kind => document.querySelector("#map ." + kind))`, "true")
		b.Until(`/^2(.5K|,500)$/.test(document.querySelector("#map .figure").textContent)`, "true")
		b.CheckClean()
	}
}

func TestWhenItsNodeStopsThePageNamesItAndOffersAnother(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	token := f.token(t, access.Reader)
	b := f.open(t, access.Reader)
	b.Shows("#who", "via ground-1.0.0")
	f.with(func() { // as if paused
		b.Shows("#health", "No answer from ground-1.0.0")
		b.Shows("#stale", "These figures are from")
	})
	b.Shows("#health", "All well")
	b.Until(`document.getElementById("stale").checkVisibility()`, "false")

	f.stop()
	b.Shows("#others", "Open ground-2.0.0")
	f.serve(t, "ground-2.0.0")
	other := b.ClickToNewTab("#others button")
	other.Shows("#health", "All well")
	other.Until(`sessionStorage.getItem("baton-token")`, token)
}

func TestErrorsAreForPeopleAndGoWithTheirCause(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	f.with(func() { f.homeDown = true })
	b.Type("#search", "+1 (555) 123-0007")
	b.Shows("#search-note", "did not answer")
	f.with(func() { f.homeDown = false })
	b.Shows("#facts", "001010000000007")
	b.Shows("#facts", "Number+15551230007")
	b.Has("#search-note:empty", 1)

	f.with(func() { f.homeDown = true })
	b.Shows("#out-of-date", "The subscriber's home did not answer. This may be out of date.")
	b.Click("#bar")
	b.Shows("#outcome.bad", "The change may have been made. It is safe to repeat.")
	f.with(func() { f.homeDown = false })
	b.Has("#out-of-date:empty", 1)
	b.Shows("#outcome.muted", "answers now")
}
