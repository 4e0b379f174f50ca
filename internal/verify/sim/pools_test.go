package sim

import (
	"slices"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// withTwoAddresses gives the first home one address at each anchor.
func withTwoAddresses() layout {
	l := usual()
	l.pool = 2
	return l
}

func TestAHomeWarnsOfAFullAnchorUntilThatHasANewPool(t *testing.T) {
	stage(t, "in its status", 1, withTwoAddresses(), func(s scene) {
		warnings := func() int {
			return len(slices.DeleteFunc(s.leaderOf(ground.Shard(0)).status().Warnings, func(w admin.Warning) bool { return w.Code != "anchor_full" }))
		}
		s.attached(planeA)
		s.attached(planeA)
		s.require(warnings() == 2, "it warns of %d anchors", warnings())
		s.reshape(func(f *federation.File) { federationtest.AddPool(f, ground, 8) })
		s.within(second, "one warning has ended", func() bool { return warnings() == 1 })
	})
}

// `baton apply` does not wait for a gateway node that no ground node hears. That has the file only after its next poll.
func TestAGatewayThatMissedANewPoolDropsNoCallWhenItIsBack(t *testing.T) {
	l := withTwoAddresses()
	l.spareGateway = true
	stage(t, "beside one that has it", 2, l, func(s scene) {
		s.attached(planeA)
		s.attached(planeA)
		g := s.gateways[1]
		heal := s.afflict(slices.Concat(g.linksIn(), g.linksOut()), trouble{cuts: 1})
		s.withheld = map[session.NodeID]bool{g.id: true}
		s.reshape(func(f *federation.File) { federationtest.AddPool(f, ground, 16) })
		var phones []*subscriber
		var calls []*talk
		for range 6 {
			a := s.attached(planeA)
			phones, calls = append(phones, a), append(calls, s.converse(a, nil, voiceFlow))
		}
		s.run(second)
		heal()
		s.within(10*second, "the gateway hears the ground", func() bool {
			lost, _ := g.gateway.CutOffFrom(g.clock.read())
			return !slices.Contains(lost, ground)
		})
		s.run(gossip.PollEvery)
		clear(s.withheld)
		s.run(2 * second)
		s.hush(calls...)
		for _, a := range phones {
			s.requireNoSilence(a, nil, dropLimit)
		}
	})
}

// Bug 612.
func TestAGatewayThatMissedANewPoolIsGivenNoneOfItsPackets(t *testing.T) {
	missANewPool(t, func(g *gatewayNode) []*link { return slices.Concat(g.linksIn(), g.linksOut()) })
}

// Bug 612.
func TestAGatewayThatWasNotHeardIsGivenNoneOfANewPoolsPackets(t *testing.T) {
	missANewPool(t, (*gatewayNode).linksOut)
}

// gossipFromNowOn restarts the nodes. A gateway node gossips from its next start.
func (s scene) gossipFromNowOn() {
	s.published = &published{kept: map[session.NodeID]gossip.State{}}
	s.restart(s.nodes...)
}

// reshapeWithout applies a change that a gateway node has to pull for itself.
func (s scene) reshapeWithout(g *gatewayNode, edit func(*federation.File)) {
	s.withheld = map[session.NodeID]bool{g.id: true}
	s.reshape(edit)
	text, _ := yamlfile.Encode(s.topology.File)
	file, _ := signed.Sign(cheapSignature, signed.File, s.topology.Revision, text)
	for _, n := range s.nodes {
		n.life.takeDocument(file)
	}
}

func missANewPool(t *testing.T, cut func(*gatewayNode) []*link) {
	l := withTwoAddresses()
	l.spareGateway = true
	stage(t, "until it has pulled the file", 3, l, func(s scene) {
		s.gossipFromNowOn()
		g := s.gateways[1]
		s.restartGateway(g, true)
		s.run(5 * second)
		s.attached(planeA)
		s.attached(planeA)
		heal := s.afflict(cut(g), trouble{cuts: 1})
		s.reshapeWithout(g, func(f *federation.File) { federationtest.AddPool(f, ground, 32) })
		var phones []*subscriber
		for range 8 {
			phones = append(phones, s.attached(planeA))
		}
		s.run(gossip.BehindFor)

		heal()
		uses := func(n *node) bool {
			return slices.ContainsFunc(n.status().Links, func(l admin.Link) bool { return l.Core == g.id.Core() && l.Hears(g.id) })
		}
		s.stepUntil(10*second, "an anchor would use it", func() bool { return slices.ContainsFunc(s.nodesOfShard(ground.Shard(0)), uses) })
		s.require(s.recall(g.id).Topology.Revision == s.topology.Revision, "it is ready with its old file")
		for _, a := range phones {
			s.send(a, nil, flow{bytes: 100})
		}
		s.run(second)
		s.requireEachPacketOnce()
	})
}
