package edge_test

import (
	"net/netip"
	"testing"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/verify/nr"
)

// Fault 3340. The target takes each request at once, so it never says that it is busy.
func TestIdleMovesWaitWhileManyAreUnderWay(t *testing.T) {
	const crowd, most = 4300, 4096
	r := newRigOf(t, rigFile(1, federation.Access{}, federationtest.Other.Core()), nil)
	r.sleepers(crowd, 7)
	r.announce(r.a, r.b, 7, 3*second, 100*ms)
	r.wait(2900 * ms)
	target, core := r.Topology.Node(r.b.id).Address, r.Topology.Node(federationtest.Other).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == target && to == core }
	begun := func() uint64 {
		counters := map[string]uint64{}
		r.a.Counters(counters)
		return counters["proxy_handovers_begun"]
	}
	r.wait(630 * ms)
	r.require(begun() == most, "%d moves are under way", begun())
	r.wait(second)
	r.require(begun() == crowd, "only %d have begun, behind those that are slow", begun())
	r.Drop = nil
	r.Await(5*second, "all have moved", func() bool { return r.b.count(edge.IdleMovesIn) == crowd })
}

func TestStorms(t *testing.T) { play(t, stormStories, federation.Access{}, nil) }

var stormStories = []story{
	{"a call hears its forwarded voice before its new core has answered", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(200 * ms)
		r.require(r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		r.Await(second, "the UE reaches the target", func() bool { return p.Handovers == 1 })
		target, core := r.Topology.Node(r.b.id).Address, r.Topology.Node(federationtest.Other).Address
		r.Drop = func(from, to netip.AddrPort) bool { return from == target && to == core }
		r.wait(100 * ms)
		silence := r.Now().Sub(p.down.heard[len(p.down.heard)-1].at)
		r.require(silence <= 30*ms, "it has heard nothing for %v", silence)
		r.Drop = nil
		r.wait(second)
		hangUp()
		r.requireWhole(p, 250*ms)
		r.requireExactBills()
	}},
	{"a UE whose two requests for a session have waited together gets the second tunnel", func(r *rig) {
		p := r.served(r.a1)
		p.AskForSessionAgain()
		p.AskForSessionAgain()
		r.wait(second)
		r.ping(p)
		r.requireExactBills()
	}},
	{"a call is told to go just after it has spoken, whenever its gNB asks", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(200 * ms)
		for range 10 {
			r.handOver(p, r.b1)
			r.handOver(p, r.a1)
		}
		hangUp()
		r.requireWhole(p, hear)
		for i, a := range p.up.heard[1:] {
			silence := a.at.Sub(p.up.heard[i].at)
			r.require(silence <= 36*ms, "the far end hears nothing for %v", silence)
		}
	}},
	{"a pressed edge drops stale packets unbilled, and the call goes on", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(205 * ms)
		r.a.stale = true
		r.wait(100 * ms)
		r.a.stale = false
		r.wait(second)
		hangUp()
		r.wait(second)
		r.require(r.a.shed >= 8 && p.up.sent-len(p.up.heard) == 4, "it has shed %d, and %d of %d have arrived", r.a.shed, len(p.up.heard), p.up.sent)
		r.ping(p)
		r.requireExactBills()
	}},
	{"idle moves wait for a target that has little time, and none fails", func(r *rig) {
		const crowd = 1500
		r.sleepers(crowd, 7)
		caller := r.served(r.a1)
		r.announce(r.a, r.b, 7, 2*second, second)
		r.wait(2300 * ms)
		r.b.turnsEvery = 25 * ms
		r.wait(600 * ms)
		r.require(r.a1.HandOver(caller.UE, r.b1.GNB, nr.Completes), "the UE cannot be handed over")
		r.Await(400*ms, "a connected UE has passed them", func() bool { return caller.Handovers == 1 })
		r.Await(5*second, "all have moved", func() bool { return r.b.count(edge.IdleMovesIn) == crowd })
		r.require(r.a.count(edge.IdleMovesFailed) == 0, "%d moves have failed", r.a.count(edge.IdleMovesFailed))
		r.b.turnsEvery = 0
		r.wait(5 * second)
	}},
	{"nor does any fail between the turns of a target that is far behind", func(r *rig) { // bug 4360
		const crowd = 2500
		r.sleepers(crowd, 7)
		r.announce(r.a, r.b, 7, 2*second, 4*second)
		r.wait(3300 * ms)
		r.b.turnsEvery = 600 * ms
		r.wait(3 * second)
		r.b.turnsEvery = 0
		r.Await(8*second, "all have moved", func() bool { return r.b.count(edge.IdleMovesIn) == crowd })
		r.require(r.a.count(edge.IdleMovesFailed) == 0, "%d moves have failed", r.a.count(edge.IdleMovesFailed))
		r.wait(5 * second)
	}},
}
