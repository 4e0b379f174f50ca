package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Frames reach the anchor, but no report reaches the home. The phone is idle, so nobody shows the ticket again.
func TestAnAnchorThatRestartsKeepsATicketThatTheHomeHasNotHeardOf(t *testing.T) {
	stage(t, "", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		s.move(a, 2*second, planeB)
		s.stepUntil(2*second, "it arrives", func() bool { return a.handset.served && a.handset.stamp.Node.Core() == planeB })
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return s.topology.Is(from.Core(), federation.Plane) && from.Core() != to.Core()
		}
		s.run(2 * second)
		for _, n := range s.nodesOfShard(s.topology.AnchorOf(a.handset.address)) {
			n.kill(diskKept)
			n.start()
			s.within(10*second, "it forwards again", n.ready)
		}
		s.run(second)
		s.send(nil, a, dataFlow)
		s.within(second, "a packet reaches the phone", func() bool { return a.down.taken > 0 })
		s.intercept = nil
	})
}

// The replica that carries the phone's data is back on an empty disk before the ticket is due to be logged. The old core can pass nothing on.
func TestAnAnchorReplicaThatRestartsAtOnceHasTheTicketFromItsSiblings(t *testing.T) {
	stage(t, "", 3, usual(), func(s scene) {
		var a *subscriber
		var carrier *node
		for carrier == nil || carrier == s.leaderOf(carrier.id.Shard()) {
			a = s.attached(planeA)
			carrier = s.nodesOfShard(s.topology.AnchorOf(a.handset.address))[a.handset.address.Replicas(3).Of(0)]
		}
		s.send(nil, a, dataFlow) // the gateway then knows the phone, and asks nobody
		s.stepUntil(second, "a packet reaches the phone", func() bool { return a.down.taken > 0 })
		s.stageGrant(a, planeB)
		s.move(a, 2*second, planeB)
		s.stepUntil(2*second, "it arrives", func() bool { return a.handset.served && a.handset.stamp.Node.Core() == planeB })
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return s.topology.Is(from.Core(), federation.Plane) && from.Core() != to.Core()
		}
		heal := s.cut(s.nodesOfCore(planeA), s.nodesWhere(func(n *node) bool { return n.id.Core() != planeA }))
		s.run(50 * ms)
		carrier.kill(diskEmpty)
		carrier.start()
		s.stepUntil(600*ms, "it forwards again", carrier.ready)
		for range 10 { // the first ones show the gateway that the replica has restarted
			s.send(nil, a, dataFlow)
			s.run(30 * ms)
		}
		s.run(100 * ms)
		taken := a.down.taken
		s.send(nil, a, dataFlow)
		s.stepUntil(200*ms, "a packet reaches the phone", func() bool { return a.down.taken > taken })
		s.intercept = nil
		heal()
	})
}

// The sibling may be the only one that has been shown a ticket.
func TestAnAnchorReplicaThatRestartsWaitsForASlowSiblingsFences(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		l := usual()
		l.cores[0] = coreOf(federation.Ground, 1, replicas)
		stage(t, fmt.Sprint(replicas, " replicas"), 2, l, func(s scene) {
			shard := ground.Shard(0)
			s.run(second)
			followers := s.nodesWhere(func(n *node) bool { return n.id.Shard() == shard && n != s.leaderOf(shard) })
			restarted := followers[0]
			restarted.kill(diskKept)
			heal := s.sever(followers[1:2], s.nodes)
			restarted.start()
			s.run(1300 * ms) // by when a ticket has been logged
			s.require(!restarted.ready(), "it forwards without its sibling's fences")
			heal()
			s.within(10*second, "it forwards again", restarted.ready)
		})
	}
}
