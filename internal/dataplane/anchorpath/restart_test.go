package anchorpath

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

// shownTheTicket returns a replica that has carried the target's first packet, and the routes that it asks to have logged.
func shownTheTicket(t *testing.T) (r *rig, log *[]session.Route) {
	t.Helper()
	r, log = newRig(), new([]session.Route)
	r.OnUnlogged(func(ref session.Ref, owner session.ShardID) {
		route := r.route
		route.ID, route.Epoch, route.Owner = ref.ID, ref.Epoch, owner
		*log = append(*log, route)
	})
	if !r.carries(target, 3, r.route.TicketKey.Ticket(3, target)) {
		t.Fatal("the target is refused")
	}
	return r, log
}

// wait runs the timers that fall due in that time.
func (r *rig) wait(d time.Duration) {
	end := r.links.Now.Add(d)
	for next := r.Flush(); next <= end; next = r.Flush() {
		r.links.Now = next
	}
	r.links.Now = end
}

func restartedFrom(log []session.Route) *rig {
	r := newRig()
	for _, route := range log {
		r.Routed(route)
	}
	return r
}

func TestAReplicaThatHasRestartedStillRefusesAnOwnerThatATicketHasFenced(t *testing.T) {
	before, log := shownTheTicket(t)
	before.wait(time.Second)
	after := restartedFrom(*log)
	if after.carries(source, 2, before.route.TicketKey.Ticket(2, source)) {
		t.Error("it passes the old owner's packet on")
	}
	if !after.carries(target, 3, session.Ticket{}) {
		t.Error("it refuses the new owner")
	}
}

func TestAReplicaThatRestartsAtOnceStillRefusesAnOwnerThatATicketHasFenced(t *testing.T) {
	sibling, log := shownTheTicket(t)
	sibling.wait(0)
	first := restartedFrom(*log)
	first.Recall(sibling.Unlogged())
	second := restartedFrom(*log) // it asks the first before that has caught up
	second.Recall(first.Unlogged())
	for _, after := range []*rig{first, second} {
		after.CaughtUp()
		if after.carries(source, 2, after.route.TicketKey.Ticket(2, source)) {
			t.Error("it passes the old owner's packet on")
		}
		if !after.carries(target, 3, session.Ticket{}) {
			t.Error("it refuses the new owner")
		}
	}
}

func TestARecalledFenceLowersNoneAndNamesNoOtherSession(t *testing.T) {
	r := newRig()
	r.Recall([]Fence{
		{session.Ref{ID: r.route.ID, Epoch: 1}, r.route.Address, target},
		{session.Ref{ID: r.route.ID + 1, Epoch: 9}, r.route.Address, target},
	})
	r.CaughtUp()
	if !r.carries(source, 2, session.Ticket{}) {
		t.Error("it refuses the owner")
	}
}

func TestATicketIsOfferedToTheLogUntilTheLogHasIt(t *testing.T) {
	r, log := shownTheTicket(t)
	r.Routed(r.route) // as a bar would bring it
	if r.wait(3 * time.Second); len(*log) != 3 {
		t.Fatalf("it asked %d times in 3 s", len(*log))
	}
	r.Routed((*log)[0])
	if r.wait(time.Minute); len(*log) != 3 {
		t.Errorf("it asked %d more times", len(*log)-3)
	}
}

func TestATicketAddsNothingToTheLogIfTheHomesRouteIsInTime(t *testing.T) {
	r, log := shownTheTicket(t)
	r.wait(900 * time.Millisecond)
	route := r.route
	route.Epoch, route.Owner = 3, target
	r.Routed(route)
	if r.wait(time.Minute); len(*log) != 0 {
		t.Errorf("it asked for %+v", *log)
	}
}
