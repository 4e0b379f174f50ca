package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
)

// Bug 1827. The phone comes back with nothing but its SIM.
func TestAUEThatHasRegisteredAfreshIsNotPagedUnderItsOldName(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		for _, idle := range []bool{false, true} {
			t.Run(fmt.Sprintf("elsewhere %v, idle %v", elsewhere, idle), func(t *testing.T) {
				r := newRig(t, federation.Access{}, nil)
				p, at := r.served(r.a1), r.a2
				if idle {
					r.sleep(p)
				}
				if elsewhere {
					at = r.b1
				}
				p.LosePower()
				again := r.network.NewUE(p.IMSI, p.Keys)
				again.SQN, again.OnPacket = p.SQN, p.OnPacket
				p.UE = again
				r.switchOn(p, at)
				r.wait(time.Minute)
				pages := r.a1.Heard["Paging"] + r.a2.Heard["Paging"] + r.b1.Heard["Paging"]
				r.require(pages == 0 && r.a.Status().Registered+r.b.Status().Registered == 1, "%d pages", pages)
				r.ping(p)
				r.requireNoLeak()
			})
		}
	}
}
