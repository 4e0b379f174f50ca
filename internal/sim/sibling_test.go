package sim

import (
	"fmt"
	"testing"

	"baton/internal/session"
)

// severFromGateway cuts a node's link with the gateway, in one direction or both.
func (s scene) severFromGateway(n *node, in, out int) (heal func()) {
	there, back := &s.links[n.place][s.gatewayPlace()], &s.links[s.gatewayPlace()][n.place]
	there.cuts, back.cuts = there.cuts+out, back.cuts+in
	return func() { there.cuts, back.cuts = there.cuts-out, back.cuts-in }
}

func (s scene) severFromOtherCores(n *node) (heal func()) {
	others := s.nodesWhere(func(other *node) bool { return other.id.Core() != n.id.Core() })
	// The real mesh probes a silent peer's siblings too. A simulated node learns only of those that it looks at.
	s.every(20*ms, func() bool {
		for _, other := range others {
			n.life.Usable(0, other.id)
		}
		return true
	})
	return s.sever([]*node{n}, others)
}

// onPath returns the replica of a shard that carries a phone's packets.
func (s scene) onPath(shard session.ShardID, a *subscriber) *node {
	return s.nodeByID[shard.Node(a.handset.address.Replica(s.topology.Replicas(shard)))]
}

func TestCallSurvivesANodeThatReachesOnlyItsShard(t *testing.T) {
	for name, cut := range map[string]func(s scene, anchor, carrier *node) func(){
		"anchor and gateway":      func(s scene, anchor, _ *node) func() { return s.severFromGateway(anchor, 1, 1) },
		"anchor to gateway":       func(s scene, anchor, _ *node) func() { return s.severFromGateway(anchor, 0, 1) },
		"anchor and other cores":  func(s scene, anchor, _ *node) func() { return s.severFromOtherCores(anchor) },
		"carrier and other cores": func(s scene, _, carrier *node) func() { return s.severFromOtherCores(carrier) },
	} {
		for _, twoWay := range []bool{true, false} {
			stage(t, fmt.Sprint(name, ", both speak: ", twoWay), 6, usual(), func(s scene) {
				a, call := s.attached(planeA), &talk{}
				if s.stream(call, a, nil, voiceFlow); twoWay {
					s.stream(call, nil, a, voiceFlow)
				}
				s.run(s.between(second, 2*second))
				heal := cut(s, s.onPath(s.topology.AnchorOf(a.handset.address), a), s.onPath(planeA.Shard(0), a))
				s.run(6 * second)
				heal()
				s.run(second)
				handed := s.marks["a frame is handed to a sibling"]
				s.run(second)
				s.hush(call)
				s.requireNoSilence(a, nil, dropLimit)
				s.require(s.marks["a frame is handed to a sibling"] == handed, "frames still go by a sibling")
				for _, p := range s.packets {
					s.require(p.copies <= 1, "%v was heard twice", &p)
				}
				s.settle()
			})
		}
	}
}

func TestNothingIsHandedToASiblingThatIsCutOffToo(t *testing.T) {
	stage(t, "the gateway is down", 4, usual(), func(s scene) {
		a := s.attached(planeA)
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		for _, n := range s.nodesOfShard(s.topology.AnchorOf(a.handset.address)) {
			s.severFromGateway(n, 1, 1)
		}
		s.run(second)
		handed := s.marks["a frame is handed to a sibling"]
		s.run(2 * second)
		s.hush(call)
		s.require(s.marks["a frame is handed to a sibling"] == handed, "frames go round the shard")
	})
}
