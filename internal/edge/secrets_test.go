package edge_test

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

func TestIdleMovesShareTheirDatagramsToTheHome(t *testing.T) {
	play(t, []story{{"at a large home's rate for one edge", func(r *rig) {
		crowd := r.sleepers(300, 7)
		r.announce(r.a, r.b, 7, 2*second, 4*second)
		r.wait(3400 * ms)
		target, home, datagrams := r.Topology.Node(r.b.id).Address, r.Topology.Node(federationtest.Ground).Address, 0
		r.Drop = func(from, to netip.AddrPort) bool {
			if from == target && to == home || from == home && to == target {
				datagrams++
			}
			return false
		}
		r.Await(1600*ms, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
		r.Logf("%d datagrams", datagrams)
		r.require(datagrams > 0 && datagrams < len(crowd)*2/3, "%d moves took %d datagrams", len(crowd), datagrams)
	}}}, federation.Access{}, nil)
}

// slowNode has a node's control loop rest for so long after each turn.
func (r *rig) slowNode(slow session.NodeID, rest time.Duration) {
	r.Pause = func(id session.NodeID) time.Duration {
		if id == slow {
			return rest
		}
		return 0
	}
}

// requireMovedOnce waits for a crowd, and allows so many requests for secrets.
func (r *rig) requireMovedOnce(crowd []*phone, within time.Duration, requests int) {
	r.Helper()
	r.Await(within, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
	counters := map[string]uint64{}
	r.b.Counters(counters)
	asked, failed := counters["epoch_secrets_asked"], r.a.count(edge.IdleMovesFailed)
	r.require(failed == 0 && asked >= uint64(len(crowd)) && asked <= uint64(requests), "%d moves took %d requests, and %d failed", len(crowd), asked, failed)
	r.Drop, r.Pause = nil, nil
}

// Bug 3260.
func TestASlowHomeIsGivenNoMoreWorkThanAQuickOne(t *testing.T) {
	play(t, []story{
		{"it works off a backlog", func(r *rig) {
			crowd := r.sleepers(1500, 7)
			r.announce(r.a, r.b, 7, 2*second, second)
			r.wait(2 * second)
			r.slowNode(federationtest.Ground, 400*ms)
			r.requireMovedOnce(crowd, 6*second, len(crowd)*11/10)
		}},
		{"it stalls for longer than a gNB would wait", func(r *rig) {
			crowd := r.sleepers(20, 7)
			r.announce(r.a, r.b, 7, 2*second, second)
			r.wait(2 * second)
			r.slowNode(federationtest.Ground, 8*second)
			r.wait(2 * second)
			r.Pause = nil
			for _, p := range crowd[:10] {
				p.Camp(r.b1.GNB)
				r.sendUp(p, false)
			}
			r.requireMovedOnce(crowd, 8*second, 6*len(crowd))
			r.wait(second)
			for _, p := range crowd[:10] {
				r.require(len(p.up.heard) == 1, "the packet of %v has not come", p)
			}
			counters := map[string]uint64{}
			r.a.Counters(counters)
			r.require(counters["proxy_handovers_begun"] == uint64(len(crowd)), "%v", counters)
		}},
		{"its grants are late at the target's core", func(r *rig) {
			crowd := r.sleepers(20, 7)
			r.slowNode(federationtest.Other, 3*second)
			r.announce(r.a, r.b, 7, second, second)
			r.After(second, func() { r.Pause = nil })
			r.requireMovedOnce(crowd, 7*second, len(crowd))
		}},
	}, federation.Access{}, nil)
}

// Bug 4361.
func TestTheAnswerToOneRepeatedRequestHoldsBackNoOther(t *testing.T) {
	play(t, []story{{"after a cut has lost them all", func(r *rig) {
		crowd := r.sleepers(600, 7)
		r.announce(r.a, r.b, 7, 2*second, second)
		r.wait(2400 * ms)
		r.cutOff(federationtest.Ground)
		r.wait(5 * second)
		r.Drop = nil
		r.Await(4*second, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
	}}}, federation.Access{}, nil)
}

func TestAMoveThatWaitsForItsHomeBeginsAgainAtATargetThatHasLostItsRecords(t *testing.T) {
	play(t, []story{{"at once", func(r *rig) {
		crowd := r.sleepers(5, 7)
		r.announce(r.a, r.b, 7, 2*second, second)
		r.wait(2 * second)
		r.slowNode(federationtest.Ground, 2*second)
		r.wait(second)
		r.Pause = nil
		r.b.kill()
		r.reboot(r.b)
		r.b1.connect()
		r.Await(3*second, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
	}}}, federation.Access{}, nil)
}
