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
	requireTurn(2*ms, "just after a call's")
	r.wait(second)
	requireTurn(4*ms, "a second later")
}

func TestAnEdgeWithFewCallsTakesItsShortestTurnsAsOneMoves(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	for _, p := range r.provisioned(2000, admin.Subscriber{}) {
		p.SwitchOn(r.a1.GNB)
	}
	r.Await(20*second, "the other edge has their copies", func() bool { return r.b.Copies() == 2000 })
	r.require(r.a.LeastTurn(r.Now()) == 4*ms && r.b.LeastTurn(r.Now()) == 8*ms, "their turns are %v and %v", r.a.LeastTurn(r.Now()), r.b.LeastTurn(r.Now()))
	hangUp := r.call(r.phones[0])
	r.wait(100 * ms)
	r.handOver(r.phones[0], r.b1)
	r.require(r.a.LeastTurn(r.Now()) == ms && r.b.LeastTurn(r.Now()) == ms, "as a call moves they are %v and %v", r.a.LeastTurn(r.Now()), r.b.LeastTurn(r.Now()))
	hangUp()
}
