package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// strandLeaderOf cuts a core's leader from every other core. It keeps its quorum, so no election comes to the rescue.
func (s scene) strandLeaderOf(core session.CoreID) {
	s.sever([]*node{s.leaderOf(core.Shard(0))}, s.nodesWhere(func(n *node) bool { return n.id.Core() != core }))
}

func TestAHomeIsHeardThoughItsLeaderReachesOnlyItsSiblings(t *testing.T) {
	stage(t, "bar, move and attach", 3, usual(), func(s scene) {
		barred, mover, late := s.attached(planeA), s.attached(planeA), s.provisioned(planeB)
		s.strandLeaderOf(ground)
		s.run(second)
		s.edit(barred, admin.Change{Action: admin.Bar})
		s.within(5*second, "the bar reaches the phone", func() bool { return barred.handset.barred })
		s.handOver(planeB, mover)
		late.handset.attach()
		s.servedBy(late, planeB, 5*second)
	})
}

func TestAPlaneIsHeardThoughItsLeaderReachesOnlyItsSiblings(t *testing.T) {
	stage(t, "recall, move and attach", 3, usual(), func(s scene) {
		strayed, mover, late := s.attached(planeA), s.attached(planeA), s.provisioned(planeA)
		s.strandLeaderOf(planeA)
		s.run(second)
		s.setCover(strayed, cover{planeB, never})
		s.servedBy(strayed, planeB, 5*second)
		s.handOver(planeB, mover)
		late.handset.attach()
		s.servedBy(late, planeA, 5*second)
	})
}
