package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

func (s scene) leaderOf(shard session.ShardID) *node {
	return s.nodeByID[shard.Node(s.nodeByID[shard.Node(0)].status().Leader)]
}

// A leader that wakes from a pause has not heard of its successor, or of the sessions that it has opened.
func TestDeposedHomeLeaderDoesNotCallANewSessionEnded(t *testing.T) {
	stage(t, "it is asked to resume one", 4, usual(), func(s scene) {
		s.attached(planeA)
		s.attached(planeB)
		deposed := s.leaderOf(ground.Shard(0))
		resume, heal := deposed.life.stall(0, 1), s.sever([]*node{deposed}, s.nodes)
		s.run(4 * second)
		a, asked := s.attached(planeA), 0
		s.intercept = func(from, to session.NodeID, msg []byte) bool {
			for _, m := range contents(msg) {
				relay, _ := m.(*peer.Relay)
				answer, _ := m.(*peer.Answer)
				if relay != nil && to.Core() == ground && asked == 0 {
					asked++
					deposed.inject(from, msg)
					s.afflict(s.linksBeyond([]*node{deposed}, ground), trouble{cuts: -1})
					s.after(second, resume)
				}
				if answer != nil && from == deposed.id {
					refusal, _ := answer.Message.(*radio.Refusal)
					s.require(refusal == nil || refusal.Cause != session.CauseSessionGone, "it says that the session has ended")
				}
			}
			return false
		}
		s.setCover(a, cover{planeB, never})
		s.run(3 * second)
		s.require(asked == 1, "nobody asked it")
		s.afflict(s.linksBeyond([]*node{deposed}, ground), trouble{cuts: 1})
		heal()
		s.settle()
	})
}

func TestHomeAndAnchorOutliveAnyOneSite(t *testing.T) {
	l := usual()
	l.sites, l.lease = federation.MinSites, federation.MinLease
	for site := range federation.SiteID(l.sites) {
		stage(t, fmt.Sprint("site ", site+1), 4, l, func(s scene) {
			a := s.attached(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			lost := s.nodesAt(site + 1)
			s.require(len(lost) == 2, "the site has %d nodes", len(lost))
			for _, n := range lost {
				n.kill(diskPowerCut)
			}
			s.run(2 * l.lease)
			s.handOver(planeB, a)
			s.edit(s.attached(planeA), admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
			s.hush(call)
			s.requireNoSilence(a, nil, dropLimit)
			for _, n := range lost {
				n.start()
			}
			s.settle()
		})
	}
}

func TestOverloadedNodeShedsMessagesAndLosesNoRecord(t *testing.T) {
	l := usual()
	l.maxTasks = 4
	stage(t, "its control loop is slow", 4, l, func(s scene) {
		a := s.attached(planeA)
		leader := s.leaderOf(planeA.Shard(0))
		for range 10 {
			resume := leader.life.stall(0, 1)
			for range 8 {
				a.handset.submit()
				s.run(25 * ms)
			}
			resume()
			s.run(300 * ms)
		}
		s.settle()
		shed := leader.status().Counters["tasks_shed"]
		s.require(shed > 0 && s.marks["record billed"] == 80, "%d tasks were shed, and %d records billed", shed, s.marks["record billed"])
	})
}
