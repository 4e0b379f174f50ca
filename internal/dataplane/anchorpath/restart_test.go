package anchorpath

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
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
	before, log := shownTheTicket(t)
	before.wait(0)
	var wrong error
	if restartedFrom(*log).carries(source, 2, before.route.TicketKey.Ticket(2, source)) {
		wrong = errors.New("it passes the old owner's packet on, for the last receiver to fence")
	}
	known.Bug(t, 217, wrong)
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
