package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

func TestAUEThatLeavesLongAfterItsCommandKeepsItsSession(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	p.Lingers = func() time.Duration { return 3 * second }
	r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
	r.Await(second, "its gNB has the command", func() bool { return r.a1.Heard["HandoverCommand"] == 1 })
	r.wait(2990 * ms)
	r.require(p.Serving() && p.Cell() == r.a1.GNB, "it has left early: %v", p)
	r.Await(100*ms, "it reaches the target", func() bool { return p.Handovers == 1 })
	r.ping(p)
	r.requireExactBills()
}
