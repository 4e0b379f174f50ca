package edge_test

import (
	"slices"
	"testing"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

func TestOpenings(t *testing.T) { play(t, openingStories, federation.Access{}, nil) }

func allHaveHeard(phones []*phone) func() bool {
	return func() bool {
		return !slices.ContainsFunc(phones, func(p *phone) bool { return len(p.down.heard) == 0 })
	}
}

var openingStories = []story{
	{"a bar passes the UEs that are waking, whether or not its own is among them", func(r *rig) {
		all := r.sleepers(100, 7)
		asleep, awake, others := all[0], all[99], all[1:99]
		r.a.full = true
		for _, p := range all[1:] {
			r.sendDown(p, p.Address, false)
		}
		r.wait(500 * ms)
		r.require(r.a.Waking() == 99, "%d are waking", r.a.Waking())
		r.change(asleep, admin.Change{Action: admin.Bar})
		r.change(awake, admin.Change{Action: admin.Bar})
		r.Await(second, "both have been told", func() bool { return !asleep.Registered() && !awake.Registered() })
		r.a.full = false
		r.Await(second, "the others have their packets", allHaveHeard(others))
	}},
	{"bug 2681: a UE whose call has crossed its release passes those that are waking", func(r *rig) {
		all, p := r.sleepers(20, 7), r.served(r.a1)
		r.wait(second)
		r.a.full = true
		for _, other := range all {
			r.sendUp(other, false)
		}
		r.a1.hearsAt = r.Now().Add(50 * ms)
		r.a1.Release(p.UE)
		hangUp := r.call(p)
		r.wait(second)
		r.require(r.a1.Heard["UEContextReleaseCommand"] > len(all) && r.a.Waking() == len(all), "%d are waking", r.a.Waking())
		r.require(p.Serving() && r.longestGap(p.up) < 100*ms, "the far end hears nothing for %v from %v", r.longestGap(p.up), p)
		hangUp()
		r.a.full = false
		r.wait(second)
	}},
	{"UEs wake in the order in which they asked, and no more in a turn than it has room for", func(r *rig) {
		r.inOneLane()
		all := r.sleepers(100, 7)
		r.a.full = true
		for _, p := range all {
			r.sendUp(p, false)
			r.wait(ms)
		}
		r.wait(100 * ms)
		r.a.full, r.a.turnsEvery = false, 200*ms
		for taken := 0; taken < len(all); {
			r.Await(second, "a turn", func() bool { return r.a.Waking() < len(all)-taken })
			taken += openingsPerTurn
			r.wait(100 * ms)
			for i, p := range all {
				r.require(p.Serving() == (i < taken), "with room for %d so far, that UE %d is served is %v", taken, i, p.Serving())
			}
		}
	}},
	{"pages wait while answers do, and none is repeated or given up", func(r *rig) {
		all := r.sleepers(100, 7)
		r.a.full = true
		for _, p := range all {
			r.sendDown(p, p.Address, false)
			r.wait(10 * ms)
		}
		r.wait(9 * second)
		r.require(r.a1.Heard["Paging"] < 10, "%d pages have been sent", r.a1.Heard["Paging"])
		r.a.full = false
		r.Await(second, "all have their packets", allHaveHeard(all))
		r.requireExactBills()
	}},
	{"a UE whose page waits moves with its packet, and one whose answer waits stays", func(r *rig) {
		all := r.sleepers(20, 7)
		r.a.full = true
		r.sendDown(all[0], all[0].Address, false)
		r.wait(500 * ms)
		for _, p := range all[1:] {
			r.sendDown(p, p.Address, false)
			p.Camp(r.b1.GNB)
		}
		r.announce(r.a, r.b, 7, 2*second, second)
		r.Await(5*second, "they have their packets", allHaveHeard(all[1:]))
		r.wait(second)
		r.require(r.b.count(edge.IdleMovesIn) == 19, "%d have moved", r.b.count(edge.IdleMovesIn))
		r.a.full = false
		r.Await(second, "the first has its packet", allHaveHeard(all))
		r.requireExactBills()
	}},
	{"UEs that are late because their edges are busy still move, and none is woken for that", func(r *rig) {
		const crowd = 1500
		all := r.sleepers(crowd, 7)
		r.announce(r.a, r.b, 7, 3*second, second)
		r.wait(3200 * ms)
		r.b.turnsEvery = 150 * ms
		r.wait(second)
		for _, p := range all {
			p.Camp(r.b1.GNB)
		}
		for _, p := range all[:100] {
			r.sendDown(p, p.Address, false)
		}
		r.Await(15*second, "all have moved", func() bool { return r.b.count(edge.IdleMovesIn) == crowd })
		r.require(r.b.count(edge.Fetches) < 50, "%d have been fetched", r.b.count(edge.Fetches))
		r.b.turnsEvery = 0
		r.Await(3*second, "they have their packets", allHaveHeard(all[:100]))
		r.wait(5 * second)
	}},
	{"a handover passes the questions that wait at its target", func(r *rig) {
		p := r.served(r.a1)
		r.handOver(p, r.b1)
		r.a.turnsEvery = 20 * ms
		for range 20_000 {
			r.b.FirstProxy().Say(r.Now(), r.a.id, nil)
		}
		r.wait(500 * ms)
		r.require(r.b1.HandOver(p.UE, r.a1.GNB, nr.Completes), "the UE cannot be handed over")
		r.Await(500*ms, "it has moved", func() bool { return p.Handovers == 2 })
		r.a.turnsEvery = 0
		r.wait(3 * second)
	}},
	{"a UE is not rescued from an edge that is only behind", func(r *rig) {
		p := r.sleepers(1, 7)[0]
		r.announce(r.a, r.b, 7, 2*second, 100*second)
		r.wait(3 * second)
		r.a.Yield(true)
		for range 200 { // more than its last turn had room for
			r.b.FirstProxy().Say(r.Now(), r.a.id, nil)
		}
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(4 * second)
		r.a.Yield(false)
		r.Await(second, "the UE is served", p.Serving)
		r.require(r.b.count(edge.Rescues) == 0, "it has been rescued")
		r.wait(3 * second)
		r.ping(p)
	}},
	{"a UE is fetched from an edge that is a second behind", func(r *rig) {
		p := r.sleepers(1, 7)[0]
		r.announce(r.a, r.b, 7, 2*second, 100*second)
		r.wait(3 * second)
		r.a.turnsEvery, r.b.turnsEvery = 700*ms, 700*ms
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.Await(6*second, "it has moved", func() bool { return r.b.count(edge.IdleMovesIn) == 1 })
		counters := map[string]uint64{}
		r.a.Counters(counters)
		r.require(counters["proxy_handovers_begun"] == 1, "the edge counts %v", counters)
		r.a.turnsEvery, r.b.turnsEvery = 0, 0
		r.wait(2 * second)
		r.ping(p)
	}},
}
