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
