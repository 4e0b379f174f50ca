package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// withAndWithout demands that a story finds nothing wrong without its trigger, and returns what it finds with it.
func withAndWithout(t *testing.T, story func(r *rig, trigger bool) error) error {
	t.Helper()
	if wrong := story(newRig(t, federation.Access{}, nil), false); wrong != nil {
		t.Fatalf("without the trigger, %v", wrong)
	}
	return story(newRig(t, federation.Access{}, nil), true)
}

func TestACallOutlivesItsEdgesMachine(t *testing.T) {
	known.Bug(t, 1160, withAndWithout(t, func(r *rig, machineDies bool) error {
		r.a1.Retains = true
		p := r.served(r.a1)
		r.call(p)
		r.wait(second)
		if machineDies {
			r.killWithItsMachine(func() {
				p.Camp(r.b1.GNB)
				r.wait(3 * second)
			})
		} else {
			r.restart(0)
		}
		r.wait(5 * second)
		if lost := p.down.sent - len(p.down.heard); lost > 15 || p.Sessions != 1 {
			return fmt.Errorf("%d frames of downlink are lost, and the UE has had %d sessions", lost, p.Sessions)
		}
		return nil
	}))
}

// Only the cut-off edge has the UE's 5G-TMSI, unless the move has been announced.
func TestAnIdleUEIsReachedAfterItHasLeftAPlaneThatIsCutOff(t *testing.T) {
	known.Bug(t, 1831, withAndWithout(t, func(r *rig, unannounced bool) error {
		p := r.sleepers(1, 7)[0]
		if !unannounced {
			r.announce(r.a, r.b, 7, 3*second, 2*second)
		}
		r.wait(3 * second)
		r.cutOffWithCore()
		r.wait(2 * second)
		p.Camp(r.b1.GNB)
		for range 5 {
			r.wait(second)
			r.sendDown(p, p.Address, false)
		}
		r.wait(100 * ms)
		if len(p.down.heard) == 0 {
			return fmt.Errorf("none of %d packets has reached it", p.down.sent)
		}
		return nil
	}))
}

func TestARescuedUEHasBackWhatItSentToAnotherInVain(t *testing.T) {
	known.Bug(t, 999, withAndWithout(t, func(r *rig, toUE bool) error {
		p, to := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1), farEnd
		if toUE {
			to = r.served(r.b1).Address
		}
		talk := func(frames int) {
			for range frames {
				p.Send(r.packet(p, p.Address, to, p.up.sent, true))
				p.up.sent++
				r.wait(20 * ms)
			}
		}
		r.announce(r.a, r.b, 0, time.Minute, 10*second)
		talk(200)
		r.cutOffWithCore()
		talk(200)
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(10 * second)
		r.Drop = nil
		r.wait(time.Minute)
		if held := r.atHome(p).HeldBytes; held > 0 || p.Sessions != 1 {
			return fmt.Errorf("%d bytes are held, and it has had %d sessions", held, p.Sessions)
		}
		return nil
	}))
}
