package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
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

func TestARoamerIsRescued(t *testing.T) {
	known.Bug(t, 1485, withAndWithout(t, func(r *rig, roams bool) error {
		p := r.served(r.a1)
		if roams {
			r.a.MakeRoamer()
		}
		r.announce(r.a, r.b, 0, 60*second, 10*second)
		r.wait(5 * second)
		r.a.kill()
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(20 * second)
		if p.Sessions != 1 || !p.Serving() {
			return fmt.Errorf("it has had %d sessions, and is now %v", p.Sessions, p)
		}
		return nil
	}))
}
