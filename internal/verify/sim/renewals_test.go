package sim

import (
	"slices"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

const usualRenewingSeeds = 40

func TestRenewingOnceSeeds(t *testing.T) {
	playSeeds(t, RunRenewingOnce, usualRenewingSeeds, []string{"handed over", "dropped_no_lease"}, nil)
}

func renewingOnce() layout {
	l := usual()
	l.renewOnce = true
	return l
}

// withRecentWord counts the leases of a plane's running replicas that allow attaches and handovers.
func (s scene) withRecentWord(plane session.CoreID) (leases int) {
	for _, n := range s.nodesOfShard(plane.Shard(0)) {
		if n.life == nil {
			continue
		}
		n.life.shard.Advance(n.clock.read()) // as its loop would for an attach; a status is as of the last turn
		for _, l := range n.status().Leases {
			if l.Recent {
				leases++
			}
		}
	}
	return leases
}

func TestRecentWordOutlastsTheLeaderThatRenews(t *testing.T) {
	stage(t, "it dies", 20, renewingOnce(), func(s scene) {
		s.within(10*second, "every replica has word", func() bool { return s.withRecentWord(planeA) == 6 })
		s.run(s.between(2*second, 3*second))
		nodes := s.nodesOfShard(planeA.Shard(0))
		nodes[nodes[0].status().Leader].kill(diskKept)
		s.require(!s.await(3*second, func() bool { return s.withRecentWord(planeA) < 4 }), "a follower has lost a home")
	})
	stage(t, "it leads on, and passes nothing on", 5, renewingOnce(), func(s scene) {
		s.within(10*second, "every replica has word", func() bool { return s.withRecentWord(planeA) == 6 })
		s.intercept = func(_, _ session.NodeID, msg []byte) bool {
			return slices.ContainsFunc(shard.MessagesIn(msg), func(m wire.Coder) bool {
				_, passed := m.(*peer.Renewals)
				return passed
			})
		}
		s.require(!s.await(3*second, func() bool { return s.withRecentWord(planeA) < 6 }), "a follower has lost a home")
	})
}

func TestFollowersOfACutOffLeaderLoseTheirWordInTime(t *testing.T) {
	stage(t, "and ask nothing", 5, renewingOnce(), func(s scene) {
		s.within(10*second, "every replica has word", func() bool { return s.withRecentWord(planeA) == 6 })
		s.run(s.between(2*second, 3*second))
		askers := map[session.NodeID]bool{}
		s.intercept = func(from, to session.NodeID, msg []byte) bool {
			if from.Core() == planeA && to.Core() != planeA {
				askers[from] = true
			}
			return (from.Core() == planeA) != (to.Core() == planeA)
		}
		s.run(1500 * ms)
		s.require(s.withRecentWord(planeA) == 0, "a replica would still take attaches")
		s.run(2 * second)
		s.require(len(askers) == 1, "%d replicas ask the homes", len(askers))
	})
}

func TestRenewingOnceLeavesIdleFollowersNoLinkToAHome(t *testing.T) {
	stage(t, "after an election", 3, renewingOnce(), func(s scene) {
		s.within(10*second, "every replica has word", func() bool { return s.withRecentWord(planeA) == 6 })
		nodes := s.nodesOfShard(planeA.Shard(0))
		s.after(2*second, nodes[nodes[0].status().Leader].stallProcess())
		s.run(15 * second)
		for _, n := range nodes {
			st := n.status()
			linked := slices.ContainsFunc(st.Links, func(l admin.Link) bool { return l.Core == ground })
			s.require(linked == (st.Leader == n.id.Replica()), "%v has the links %v", n.id, st.Links)
		}
	})
}
