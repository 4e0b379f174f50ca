package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/edge/n2"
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

// cancelAfterStatusTransfer has a gNB say that a UE has left, and then cancel, as it does when the UE fails at its target and comes back.
func (r *rig) cancelAfterStatusTransfer(p *phone, meanwhile func()) {
	var status *n2.UplinkRANStatusTransfer
	var ids n2.IDs
	r.a1.garble = func(b []byte) []byte {
		switch m := n2.Decode(b).(type) {
		case *n2.UplinkRANStatusTransfer:
			status = m
		case *n2.HandoverRequired:
			ids = m.IDs
		}
		return b
	}
	r.handOver(r.served(r.a1), r.b1) // for a message to copy
	r.commandEarly(p, r.b1, time.Hour)
	status.IDs = ids
	for association, c := range r.a.links {
		if c == r.a1 {
			r.a.do(func() { r.a.take(association, status) })
		}
	}
	meanwhile()
	r.wait(50 * ms)
	r.a1.Cancel(p.UE)
}

func TestAUEThatComesBackFromADeadTargetHasItsDownlinkThoughItSendsNothing(t *testing.T) {
	known.Bug(t, 3020, withAndWithout(t, func(r *rig, targetDies bool) error {
		p := r.served(r.a1)
		r.cancelAfterStatusTransfer(p, func() {
			if targetDies {
				r.b.kill()
			}
		})
		cancelledAt := r.Now()
		r.wait(10 * ms)
		r.sendDown(p, p.Address, true)
		for len(p.down.heard) == 0 && r.Now().Sub(cancelledAt) < 2*time.Minute {
			r.wait(10 * ms)
		}
		if waited := r.Now().Sub(cancelledAt); waited > 100*ms {
			return fmt.Errorf("it has heard %d frames after %v", len(p.down.heard), waited)
		}
		return nil
	}))
}
