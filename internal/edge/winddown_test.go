package edge_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// restartInMidHandover restarts either edge at each moment of a call's handover, and returns the silences that drop it.
// The gNB sets up again after 300 ms.
func restartInMidHandover(t *testing.T, beforeExit func(*rig, *site)) (wrong error) {
	for _, role := range []string{"source", "target"} {
		for after := time.Duration(0); after < 60*ms; after += 4 * ms {
			r := newRig(t, federation.Access{}, nil)
			r.a1.Retains, r.b1.Retains = true, true
			victim := map[string]*cell{"source": r.a1, "target": r.b1}[role]
			p := r.served(r.a1)
			r.call(p)
			r.wait(second)
			r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
			r.wait(after)
			beforeExit(r, victim.site)
			victim.site.kill()
			r.wait(20 * ms)
			victim.site.start()
			r.wait(300 * ms)
			victim.connect()
			r.wait(3 * second)
			if gap := max(r.longestGap(p.up), r.longestGap(p.down)); gap > 300*ms {
				wrong = errors.Join(wrong, fmt.Errorf("the call is silent for %v, if its %s restarts after %v", gap.Round(ms), role, after))
			}
		}
	}
	return wrong
}

// Bug 507.
func TestACallOutlivesARestartOfEitherEdgeInMidHandover(t *testing.T) {
	windDown := func(r *rig, s *site) { r.Await(100*ms, "its handovers are over", s.WindDown) }
	if wrong := restartInMidHandover(t, windDown); wrong != nil {
		t.Error(wrong)
	}
}

func TestAnEdgeThatIsWindingDownBeginsNoHandover(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	leaves, comes := r.served(r.a1), r.served(r.b1)
	r.require(r.a.WindDown(), "it waits, with no handover under way")
	r.failedHandover(leaves, r.b1, 100*ms)
	r.failedHandover(comes, r.a1, 100*ms)
	r.ping(leaves)
	r.ping(comes)
}
