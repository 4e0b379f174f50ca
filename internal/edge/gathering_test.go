package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

func TestOnlyAnEdgeWithManyCallsAndNoHandoverTakesLongTurns(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	requireTurn := func(want time.Duration, when string) {
		got := r.a.LeastTurn(r.Now())
		r.require(got == want, "%s its turn is %v", when, got)
	}
	r.provisioned(200, admin.Subscriber{})
	for _, p := range r.phones {
		p.SwitchOn(r.a1.GNB)
	}
	r.wait(second)
	requireTurn(ms, "with no call")
	for _, p := range r.phones {
		p.Send(r.packet(p, p.Address, farEnd, 0, true))
	}
	r.wait(100 * ms)
	requireTurn(2*ms, "with 200 calls")
	r.handOver(r.phones[0], r.a2)
	requireTurn(ms, "just after a handover")
	r.wait(2 * second)
	requireTurn(2*ms, "2 s later")
}
