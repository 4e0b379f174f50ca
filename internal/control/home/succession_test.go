package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

func TestAnAddressNeverGoesToASessionThatIsEarlierThanItsLast(t *testing.T) {
	for name, offer := range map[string]func(*till, session.Address){
		"it is the only one free": func(h *till, _ session.Address) {
			for i := range h.Addresses.logged {
				for p := h.Addresses.logged[i]; p.fresh < p.Size; {
					p.allocate()
				}
			}
		},
		"it has been fixed": func(h *till, a session.Address) { h.Addresses.poolOf(a).reserve(a); h.subscribers.at(0).fixed = a },
	} {
		t.Run(name, func(t *testing.T) {
			h := newTill()
			slow, _ := h.Authentication.Issue(&Issue{Row: 0})
			later := h.attach(1, firstPlane)
			h.Rehoming.Report(firstPlane, &peer.Surrender{Ref: later.Ref(), Detach: true}, 0)
			h.restart(t)
			h.Addresses.poolOf(later.Address).free(later.Address) // as when its anchor has dropped it
			offer(h, later.Address)
			if h.Mobility.Request(&SessionRequest{Row: 0, ID: slow, Shard: firstPlane, Attach: true}, 0); h.liveOf(0) != nil {
				t.Fatalf("session %x has %v, where receivers have taken packets of %x", slow, h.liveOf(0).address, later.ID)
			}
			if got := h.attach(0, firstPlane).Address; got != later.Address {
				t.Errorf("its next attach gets %v, and not %v", got, later.Address)
			}
		})
	}
}
