package edge_test

import (
	"errors"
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

func TestARescuedUEHasBackWhatItSentToAnotherInVain(t *testing.T) {
	known.Bug(t, 999, withAndWithout(t, func(r *rig, inVain bool) error {
		at := r.a1
		if inVain {
			at = r.b1
		}
		if held := r.atHome(r.rescuedInACall(r.served(at), r.cutOffWithCore)).HeldBytes; held > 0 {
			return fmt.Errorf("%d bytes are held", held)
		}
		return nil
	}))
}

// Bug 4168. Its keeper is sent the new name only with the changes that follow.
func TestAUEKeepsItsSessionThoughItsEdgeIsLostJustAfterItsRenaming(t *testing.T) {
	known.Bug(t, 4168, withAndWithout(t, func(r *rig, atOnce bool) error {
		p := r.served(r.a1)
		r.wait(second)
		p.Update(true)
		if r.wait(100 * ms); !atOnce {
			r.wait(second)
		}
		r.a.kill()
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.Await(40*second, "the UE is served", p.Serving)
		if p.Sessions > 1 {
			return errors.New("it has had to register afresh")
		}
		return nil
	}))
}
