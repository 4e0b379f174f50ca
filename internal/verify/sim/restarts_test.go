package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// killNextLeader waits for a shard's leader, lets it lead for a while, and restarts it. It returns once that is running again.
func (s scene) killNextLeader(shard session.ShardID, leadsFor time.Duration) {
	var leader *node
	s.within(5*second, "a leader", func() bool {
		for _, n := range s.nodesOfShard(shard) {
			if n.status().Leader == n.id.Replica() {
				leader = n
			}
		}
		return leader != nil
	})
	s.run(leadsFor)
	leader.kill(diskPowerCut)
	s.run(300 * ms)
	leader.start()
}

func TestLeadersThatDieOneAfterAnotherDropNoCall(t *testing.T) {
	for place, core := range map[string]session.CoreID{"serving": planeA, "anchor": 0} {
		for _, leadsFor := range []time.Duration{30 * ms, 100 * ms} {
			stage(t, fmt.Sprint(place, "/", leadsFor), 4, withRelay(), func(s scene) {
				a, other := s.attached(planeA), s.attached(planeA)
				shard := s.topology.AnchorOf(a.handset.address)
				if core != 0 {
					shard = core.Shard(0)
				}
				call := s.converse(a, nil, voiceFlow)
				s.run(s.between(second, 2*second))
				s.after(100*ms, func() { s.change(other, admin.Change{Action: admin.Bar}) }) // so that the feed has news
				for range 10 {
					s.killNextLeader(shard, leadsFor)
				}
				s.run(second)
				s.hush(call)
				s.requireEachPacketOnce()
				s.requireNoSilence(a, nil, silenceToOutside)
			})
		}
	}
}

func TestACutOffCoreServesThroughARestartOfEachReplica(t *testing.T) {
	stage(t, "an on-board call", 3, usual(), func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		plane := s.nodesOfCore(planeA)
		s.sever(plane, s.nodesWhere(func(n *node) bool { return n.id.Core() != planeA }))
		call := s.converse(a, b, voiceFlow)
		for _, n := range plane {
			s.run(3 * second)
			n.kill(diskPowerCut)
			s.after(300*ms, n.start)
		}
		s.run(3 * second)
		s.hush(call)
		s.requireNoSilence(a, b, silenceOnBoard)
		// The checker sees to it that nobody serves past the lease that the last renewal gave.
		s.converse(a, b, voiceFlow)
		s.run(s.layout.lease)
	})
}
