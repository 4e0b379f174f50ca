package sim

import (
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

const usualPublishingSeeds = 40

func TestPublishingSeeds(t *testing.T) {
	playSeeds(t, RunPublishing, usualPublishingSeeds, []string{"a revision is refused", "a gateway pulls a document", "disk empty", "replica_snapshots_installed"}, nil)
}

// Bug 776. No file may drop a partner, a pool or a shard, so a node that took the first revision would refuse the second for ever.
func TestNoNodeGoesByALoggedRevisionThatHasBeenSuperseded(t *testing.T) {
	stage(t, "the third replica comes back with it", 12, usual(), func(s scene) {
		s.published = &published{kept: map[session.NodeID]gossip.State{}}
		s.restart(s.nodes...)
		revision := func(number uint64, partners ...federation.Partner) signed.Document {
			f := s.topology.Clone()
			f.Revision, f.Partners = number, partners
			text, _ := yamlfile.Encode(f)
			d, _ := signed.Sign(cheapSignature, signed.File, number, text)
			return d
		}
		third := s.leaderOf(ground.Shard(0))
		others := s.nodesWhere(func(n *node) bool { return n != third })
		two := s.nodesWhere(func(n *node) bool { return n != third && n.id.Shard() == third.id.Shard() })
		heal := s.afflict(s.linksBetween([]*node{third}, others), trouble{cuts: 1})
		request, _ := admin.Encode(admin.Publish{Document: revision(1, federation.Partner{Name: "acme", MCC: "999", MNC: "70", Plan: "visitors"})})
		third.life.driver.Submit(func(sh *shard.Shard) { sh.Call(ground.Shard(0), 1, request) })
		for _, n := range two {
			n.kill(diskKept)
			n.start()
		}
		s.run(s.between(6*second, 7*second))
		for _, n := range two {
			n.life.takeDocument(revision(2))
		}
		s.run(s.between(2*second, 3*second))
		s.intercept = func(_, to session.NodeID, msg []byte) bool { return to == third.id && signed.IsMessage(msg) } // gossip is slower than the log
		heal()
		s.run(5 * second)
		s.intercept = nil
		s.run(5 * second)
		for _, n := range s.nodes {
			s.require(s.recall(n.id).Topology.Revision == 2, "%v lacks the revision that the two have published", n.id)
		}
	})
}
