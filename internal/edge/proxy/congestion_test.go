package proxy_test

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestAHandoverDoesNotWaitBehindCheckpoints(t *testing.T) {
	const changes = 200
	f := newFootprint(t, 100)
	for _, u := range f.all {
		f.register(u, f.profileA(u))
	}
	f.awaitServedAt(f.a, 10*time.Second)
	f.a.do(func(now mono.Time) { f.a.proxy.Expect(now, f.b.id) })
	f.Run(time.Second)
	f.a.do(func(now mono.Time) {
		for change := range changes {
			for _, u := range f.all {
				f.a.proxy.Standby(now, u.id, f.b.id, true)
				f.a.proxy.Remember(now, u.id, []byte{byte(change)})
			}
		}
		f.a.proxy.Prepare(now, f.all[0].id, f.b.id, numberOf(f.all[0]))
	})
	f.Await(60*time.Millisecond, "the UE is handed over", func() bool { return f.all[0].served && f.all[0].at == f.b })
	f.Run(time.Second)
	for _, u := range f.all[1:] {
		if len(u.dormant) != 1 || u.dormant[0] != changes-1 {
			t.Fatalf("the standby edge has %v of %v, and not the latest", u.dormant, u.imsi)
		}
	}
}

func TestAnEdgeThatIsBusyIsStillSpokenTo(t *testing.T) {
	const said = 1000
	f := newFootprint(t, 1)
	f.a.do(func(now mono.Time) { f.a.proxy.Expect(now, f.b.id) })
	f.Run(time.Second)
	f.a.do(func(now mono.Time) {
		for range said {
			f.a.proxy.Say(now, f.b.id, make([]byte, 500))
		}
	})
	f.Await(2*time.Second, "the other edge hears it all", func() bool { return f.b.notes == said })
}

func TestAnEdgeThatIsAskedTooMuchTakesAFewInEachTurnAndSaysSo(t *testing.T) {
	const said, turn = 3000, 10 * time.Millisecond
	f := newFootprint(t, 1)
	f.a.do(func(now mono.Time) { f.a.proxy.Expect(now, f.b.id) })
	f.Run(time.Second)
	f.b.turnsEvery = turn
	f.a.do(func(now mono.Time) {
		for range said {
			f.a.proxy.Say(now, f.b.id, []byte{1})
		}
	})
	heldBack := false
	for range 100 {
		before := f.b.notes
		f.Run(turn)
		if f.b.notes-before > said/10 {
			t.Fatalf("it acts on %d messages in one turn", f.b.notes-before)
		}
		heldBack = heldBack || f.b.notes > said/2 && f.a.proxy.Congested(f.Now(), f.b.id)
	}
	if !heldBack || f.b.notes != said || f.a.proxy.Congested(f.Now(), f.b.id) {
		t.Errorf("it has heard %d of %d. The sender must hold back meanwhile (%v), and no longer.", f.b.notes, said, heldBack)
	}
}

// Bug 2095. Each is sent once a second, so one that gave way to the other, or to the edge's heartbeat, would do so every time.
func TestAReportAndARequestForThePlanDoNotKeepEachOtherOut(t *testing.T) {
	const seconds = 5
	for _, reportsFirst := range []bool{false, true} {
		f := newFootprint(t, 1)
		first := func(now mono.Time) { f.a.proxy.AskForPlan(now) }
		second := func(now mono.Time) { f.a.proxy.Report(now, new(peer.EdgeReport).Message(level.V6)) }
		if reportsFirst {
			first, second = second, first
		}
		for range seconds {
			f.a.do(first)
			f.a.do(second)
			f.Run(time.Second)
		}
		status := edgetest.Ask(f.World, federationtest.Plane.Shard(), admin.GetStatus{})
		if isHeard := status.Edge(f.a.id) != nil; !isHeard || f.a.plans != seconds {
			t.Errorf("with the report first (%v), the core hears it (%v), and the edge has %d plans of %d", reportsFirst, isHeard, f.a.plans, seconds)
		}
	}
}
