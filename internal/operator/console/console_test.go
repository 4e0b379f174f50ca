package console_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/console/browsertest"
	"baton/internal/protocol/admin"
)

// stillSky stays at its time zero, which lies ahead, so that every run sees the same feeders.
var stillSky = orbit.Config{Start: time.Now().Add(time.Hour)}

func (f *fake) open(t *testing.T, role access.Role) *browsertest.Browser {
	return browsertest.Open(t, f.url+"/#token="+f.token(t, role))
}

func TestNothingIsShownWithoutAToken(t *testing.T) {
	f := startFake(t, 2, nil)
	response, err := http.Get(f.url + "/console/overview")
	if err != nil {
		t.Fatal(err)
	}
	if err := response.Body.Close(); err != nil || response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the overview without a token: %s, %v", response.Status, err)
	}

	b := browsertest.Open(t, f.url)
	b.Type("#token", "wrong\r")
	b.Shows("#sign-in-error", "valid token")
	b.Has("#cores tr", 0)
	b.Type("#token", f.token(t, access.Reader)+"\r")
	b.Shows("#health", "All well")

	b.Click("#found button")
	b.Shows("#outcome", "can only look")
	b.Has("#actions button:enabled", 0)
}

func TestTheMapFollowsStormsAndFaults(t *testing.T) {
	for name, c := range map[string]struct {
		planes   int
		sky      *orbit.Config
		sessions string
	}{
		"no orbit":   {planes: 4, sessions: "10,000"},
		"few planes": {planes: 4, sky: &stillSky, sessions: "10,000"},
		"whole ring": {planes: 40, sky: &stillSky, sessions: "100,000"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, c.planes, c.sky)
			b := f.open(t, access.Admin)
			b.Shows("#health", "All well")
			if address := b.Eval("location.href"); address != f.url+"/" {
				t.Errorf("the address bar still holds %s", address)
			}
			b.Shows("#tiles", "Sessions"+c.sessions+"of 100,000 subscribers")
			b.Shows("#tiles", "≤ 10 msp99.9 ≤ 30 ms")
			b.Shows("#tiles", "58 sof 60 s")
			b.Has("#map .core", grounds+c.planes)
			b.Has("#map .core .figure", c.planes)
			b.Until(`document.querySelectorAll("#map .footprint").length >= document.querySelectorAll("#map .body").length`, fmt.Sprint(c.sky != nil))
			b.Has("#map .halo, #map .cut, #map .detoured, #storms .bar", 0)

			f.with(func() {
				f.storm = true
				f.statuses[plane(1)].Links = []admin.Link{{Core: 1, Up: true, Via: plane(2)}, {Core: 2, Up: true, Via: plane(2)}}
				f.statuses[plane(2)].ReplicasUp = []bool{true, false, true}
				f.statuses[plane(3)].Links = []admin.Link{{Core: 2}}
				f.statuses[plane(3)].Leases = []admin.Lease{{Home: f.topology.GroundShards[1]}}
				f.statuses[plane(4)] = nil
			})
			b.Has("#map .halo", 2)
			b.Has("#map .detoured", 2)
			b.Has("#map .cut", 1)
			b.Shows("#storms", "a second")
			b.Shows("#tiles", "Shortest leaseended")
			b.Shows("#health", "4 problems")
			for _, trouble := range []string{
				"plane-1 reaches ground-1, ground-2 by a detour", "plane-2.0.1 is down", "plane-3 has no path to ground-2", "plane-4.0 does not answer",
			} {
				b.Shows("#troubles", trouble)
			}
			b.CheckClean()

			f.stop()
			b.Shows("#health", "No answer from ground-1.0.0")
		})
	}
}

func TestADetourThatTheOrbitCallsForIsNoProblem(t *testing.T) {
	f := startFake(t, 40, &stillSky)
	sky, err := f.topology.Sky()
	if err != nil {
		t.Fatal(err)
	}
	outages := sky.Outages(0, time.Minute)
	i := slices.IndexFunc(outages, func(o orbit.Outage) bool { return o.From == 0 && o.Until == time.Minute })
	if i < 0 {
		t.Fatal("every plane sees a station")
	}
	f.with(func() { f.statuses[plane(outages[i].Plane+1)].Links = []admin.Link{{Core: 1, Up: true, Via: plane(1)}} })
	b := f.open(t, access.Reader)
	b.Shows("#health", "All well")
	b.Has("#map .detoured", 0)
	b.CheckClean()
}

func TestSearchBarAndTopUp(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Shows("#search-note", "The first 20.")
	b.Type("#search", "00101000000002")
	b.Has("#found tr", 10)
	b.Type("#search", "999")
	b.Shows("#search-note", "No subscriber matches")
	b.Type("#search", "001010000000007")
	b.Shows("#facts", "10.0.0.8 · epoch 2")
	b.Shows("#facts", "plane-1 → plane-2")

	b.Click("#bar")
	b.Shows("#facts", "001010000000007 · barred")
	b.Click("#unbar")
	b.Shows("#facts", "on plane-2.0")
	b.Type("#megabytes", "100")
	b.Click("#top-up")
	b.Shows("#facts", "Balance105 MB")
	b.Shows("#outcome", "Added 100 MB")
	b.CheckClean()
}

func (f *fake) hasBalance(t *testing.T, subscriber int, want int64) {
	t.Helper()
	f.with(func() {
		if got := f.subscribers[subscriber].BalanceBytes; got != want {
			t.Errorf("the balance is %d, want %d", got, want)
		}
	})
}

func TestATopUpWhoseAnswerIsLostCountsOnceAndTheNextCountsToo(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Type("#search", "001010000000007")
	b.Shows("#facts", "001010000000007")
	f.with(func() { f.loseAnswers = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	b.Type("#megabytes", "20\r")
	f.with(func() { f.loseAnswers = false })
	b.Shows("#outcome", "Added 20 MB")
	f.hasBalance(t, 7, 25e6)

	b.Type("#megabytes", "20\r")
	b.Shows("#facts", "Balance45 MB")
	f.hasBalance(t, 7, 45e6)
}

func TestAnUnansweredTopUpGoesAlongToAnotherConsole(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Type("#search", "001010000000007")
	b.Shows("#facts", "001010000000007")
	f.with(func() { f.loseAnswers = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	f.stop()
	var first map[string]bool
	f.with(func() { // the home has not had it after all
		first, f.topUps, f.loseAnswers = f.topUps, map[string]bool{}, false
		f.subscribers[7].BalanceBytes, f.subscribers[7].Profile.Version = 5e6, 1
	})
	f.serve(t, "ground-2.0.0")
	other := b.ClickToNewTab("#others button")
	other.Shows("#elsewhere", "001010000000007: Added 20 MB")
	f.hasBalance(t, 7, 25e6)
	f.with(func() {
		if !maps.Equal(first, f.topUps) {
			t.Errorf("it was sent under the keys %v, and at first under %v", f.topUps, first)
		}
	})
	// No address has had the token, and the first tab has given it up.
	if opened := other.Eval(`performance.getEntriesByType("navigation")[0].name`); opened != f.otherURL+"/" {
		t.Errorf("the browser's history has %s", opened)
	}
	b.Until(`sessionStorage.length + " " + document.querySelector("main").hidden`, "0 true")
}

func TestOneDeliberateClickMakesOneChangeToThePersonNamed(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Type("#search", "001010000000007")
	b.Shows("#facts", "001010000000007")
	b.Type("#megabytes", "100")
	b.Click("#top-up")
	b.Shows("#outcome", "Added 100 MB")
	b.ClickAgain("#top-up")
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "Added 20 MB")
	b.Press('\r', true)
	b.Press('\r', false)
	b.Click("#bar")
	b.Shows("#outcome", "Barred")
	b.ClickAgain("#bar")

	// A slow home, and an impatient hand.
	f.with(func() {
		b.Type("#megabytes", "20\r")
		b.Type("#megabytes", "20\r")
		b.Shows("#outcome", "Wait for the answer")
		b.Type("#search", "9")
		b.Until(`document.getElementById("bar").checkVisibility()`, "false")
	})
	b.Shows("#elsewhere", "001010000000007: Added 20 MB")
	b.Shows("#search-note", "No subscriber matches")
	b.Until(`document.getElementById("bar").checkVisibility()`, "false")
	f.with(func() {
		if s := f.subscribers[7]; s.BalanceBytes != 145e6 || !s.Profile.Barred || s.Profile.Version != 5 {
			t.Errorf("three top-ups and a bar left %d bytes and %+v", s.BalanceBytes, s.Profile)
		}
	})
	b.CheckClean()
}

func TestTheSearchBoxTakesKeysAndLetsGo(t *testing.T) {
	b := startFake(t, 2, nil).open(t, access.Reader)
	b.Type("#search", "001010000000029\b")
	b.Until(`document.getElementById("search").value + "."`, "00101000000002.")
	b.Has("#found tr", 10)
	b.Press('\t', false)
	b.Until(`document.activeElement.id !== "search"`, "true")
}

func TestTextStaysText(t *testing.T) {
	f := startFake(t, 2, nil)
	f.with(func() {
		f.subscribers[0].Plan = browsertest.Hostile
		f.statuses[plane(1)].Warnings = []admin.Warning{{Code: "disk", Text: browsertest.Hostile}}
	})
	b := f.open(t, access.Admin)
	b.Click("#found button")
	for _, place := range []string{"#found", "#facts", "#troubles", "#map"} {
		b.Shows(place, browsertest.Hostile)
	}
	b.Type("#search", browsertest.Hostile)
	b.Shows("#search-note", "digits only")
	b.CheckClean()
}

func TestALostSiteIsShown(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Reader)
	b.Shows("#sites", "ground-23 of 31ground-2")

	file := f.topology.File
	file.Cores = federationFile(2, nil).Cores
	file.Spread(3)
	spread, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	f.with(func() {
		f.topology = spread
		f.statuses[1].ReplicasUp = []bool{true, true, false}
		f.statuses[2].ReplicasUp = []bool{true, false, true}
	})
	b.Has("#sites tr", 3)
	b.Shows("#sites", "site-30 of 20ground-1, ground-2")
	b.Shows("#troubles", "site-3 is lost")
	b.CheckClean()
}

func TestEachGatewayNodeIsShown(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Reader)
	file := f.topology.Clone()
	file.Cores = append(file.Cores, federation.Core{
		ID: session.CoreID(len(file.Cores) + 1), Name: "gateway", Kind: federation.Gateway,
		Shards: []federation.Shard{{Nodes: []federation.Node{{Address: netip.MustParseAddrPort("127.0.0.1:21000")}}}},
	})
	withGateway, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	f.with(func() { f.topology = withGateway })
	b.Shows("#gateways", "not joined")
	node := withGateway.GatewaysInService()[0]
	for state, heard := range map[string][2]bool{"0.0up": {true, true}, "0.0partly up": {true, false}, "0.0down": {false, false}} {
		f.with(func() {
			f.statuses[1].Gateways = []admin.GatewayNode{{Gateway: node, Up: heard[0], Joined: true}}
			f.statuses[2].Gateways = []admin.GatewayNode{{Gateway: node, Up: heard[1], Joined: true}}
		})
		b.Shows("#gateways", state)
	}
	b.CheckClean()
}
