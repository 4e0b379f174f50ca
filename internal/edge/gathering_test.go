package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

func TestOnlyAnEdgeWithManyCallsAndNoneMovingTakesLongTurns(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	requireTurn := func(want time.Duration, when string) {
		got := r.a.LeastTurn(r.Now())
		r.require(got == want, "%s its turn is %v", when, got)
	}
	r.provisioned(201, admin.Subscriber{})
	for _, p := range r.phones {
		p.SwitchOn(r.a1.GNB)
	}
	r.wait(second)
	requireTurn(ms, "with no call")
	for _, p := range r.phones[:200] {
		p.Send(r.packet(p, p.Address, farEnd, 0, true))
	}
	r.wait(100 * ms)
	requireTurn(4*ms, "with 200 calls")
	r.handOver(r.phones[200], r.a2)
	requireTurn(4*ms, "just after the handover of a UE in no call")
	r.handOver(r.phones[0], r.a2)
	requireTurn(ms, "just after a call's")
	r.wait(second)
	requireTurn(4*ms, "a second later")
}
