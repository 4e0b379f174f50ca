package sim

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/protocol/admin"
)

// severFromGateway cuts a node's link with the gateway, in one direction or both.
func (s scene) severFromGateway(n *node, in, out int) (heal func()) {
	there, back := &s.links[n.place][s.gateways[0].place], &s.links[s.gateways[0].place][n.place]
	there.cuts, back.cuts = there.cuts+out, back.cuts+in
	return func() { there.cuts, back.cuts = there.cuts-out, back.cuts-in }
}

func (s scene) severFromOtherCores(n *node) (heal func()) {
	others := s.nodesWhere(func(other *node) bool { return other.id.Core() != n.id.Core() })
	return s.sever([]*node{n}, others)
}

func TestCallSurvivesANodeThatReachesOnlyItsShard(t *testing.T) {
	for name, cut := range map[string]func(s scene, anchor, carrier *node) func(){
		"anchor and gateway":      func(s scene, anchor, _ *node) func() { return s.severFromGateway(anchor, 1, 1) },
		"anchor to gateway":       func(s scene, anchor, _ *node) func() { return s.severFromGateway(anchor, 0, 1) },
		"anchor and other cores":  func(s scene, anchor, _ *node) func() { return s.severFromOtherCores(anchor) },
		"carrier and other cores": func(s scene, _, carrier *node) func() { return s.severFromOtherCores(carrier) },
	} {
		for _, twoWay := range []bool{true, false} {
			// Nobody sends to a node that it cannot hear. So an uplink avoids such an anchor, and a phone follows its downlink from such a carrier.
			steeredRound := name == "anchor and other cores" && !twoWay || name == "carrier and other cores" && twoWay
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
				s.require(handed > 0 || steeredRound, "no frame went by a sibling")
				s.require(s.marks["a frame is handed to a sibling"] == handed, "frames still go by a sibling")
				for _, p := range s.packets {
					s.require(p.copies <= 1, "%v was heard twice", &p)
				}
				s.settle()
			})
		}
	}
}

// A sibling passes a frame on without looking at its epoch, so the anchor must.
func TestStaleUplinkHandedToASiblingIsFenced(t *testing.T) {
	stage(t, "it is held up on its way to the sibling", 10, usual(), func(s scene) {
		a, call := s.attached(planeA), &talk{}
		carrier, anchors := s.onPath(planeA.Shard(0), a), s.nodesOfShard(s.topology.AnchorOf(a.handset.address))
		s.stream(call, a, nil, voiceFlow)
		heal := s.severFromOtherCores(carrier)
		s.run(second)
		call.over = true
		s.run(50 * ms)

		const late = 3
		first, links := len(s.packets), s.links[carrier.place]
		before := slices.Clone(links)
		for _, sibling := range s.nodesOfShard(carrier.id.Shard()) {
			links[sibling.place].delay = 5 * second
		}
		for range late {
			s.send(a, nil, voiceFlow)
		}
		s.run(2 * radioDelay)
		copy(links, before)
		heal()
		s.run(second)
		s.handOver(planeB, a)

		handed, fenced := s.marks["a frame is handed to a sibling"], countOn(anchors, "dropped_stale_epoch")
		s.run(3 * second)
		handed, fenced = s.marks["a frame is handed to a sibling"]-handed, countOn(anchors, "dropped_stale_epoch")-fenced
		s.require(handed == late && fenced == late, "of %d late frames, %d reached a sibling and %d were fenced", late, handed, fenced)
		for _, p := range s.packets[first:] {
			s.require(p.copies == 0, "%v got through", &p)
		}
		s.settle()
	})
}

// countOn sums a counter of the nodes' packet paths.
func countOn(nodes []*node, counter string) int {
	st := admin.NodeStatus{Counters: map[string]uint64{}}
	for _, n := range nodes {
		n.life.driver.Packets.Path().Describe(&st)
	}
	return int(st.Counters[counter])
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
