package sim

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
)

func TestOnBoardCallsOutliveAnotherShardOfTheirPlane(t *testing.T) {
	l := usual()
	l.cores[planeA-1].Shards = 3
	for dead := range 3 {
		stage(t, fmt.Sprint("shard ", dead), 3, l, func(s scene) {
			var ends []*subscriber // one in each healthy shard
			for len(ends) < 2 {
				sub := s.attached(planeA)
				shard := sub.handset.stamp.Node.Shard()
				if shard.Index() != dead && (len(ends) == 0 || shard != ends[0].handset.stamp.Node.Shard()) {
					ends = append(ends, sub)
				}
			}
			for _, n := range s.nodesOfShard(planeA.Shard(dead))[:2] {
				n.kill(diskKept)
			}
			s.isolate(planeA) // so that the anchor cannot stand in
			s.run(2 * second)
			call := s.converse(ends[0], ends[1], voiceFlow)
			s.run(3 * second)
			s.hush(call)
			s.requireEachPacketOnce()
		})
	}
}

func TestOnBoardCallSurvivesOneEndResumingElsewhere(t *testing.T) {
	for _, shards := range []int{1, 2} {
		l := usual()
		l.cores[planeA-1].Shards = shards
		stage(t, fmt.Sprint(shards, " shards"), 10, l, func(s scene) {
			s.attached(planeB) // so that the core has its leases
			a, b := s.attached(planeA), s.attached(planeA)
			call := s.converse(a, b, voiceFlow)
			s.run(s.between(second, 2*second))
			s.setCover(a, cover{planeB, never})
			s.run(3 * second)
			s.hush(call)
			s.require(s.marks["resumed"] == 1, "it was resumed %d times", s.marks["resumed"])
			s.requireNoSilence(a, b, dropLimit)
			s.requireExactBills()
		})
	}
}

func TestSeveralTalkersToOneMovingPhoneAreEachHeardOnce(t *testing.T) {
	for _, under := range [][]session.CoreID{{planeA, planeA}, {planeA, planeB}, {ground, planeB, planeA}} {
		stage(t, fmt.Sprint("under ", under), 6, usual(), func(s scene) {
			a, talking := s.attached(planeA), &talk{}
			talkers := []*subscriber{nil}
			for _, core := range under {
				talkers = append(talkers, s.attached(core))
			}
			for _, talker := range talkers {
				s.stream(talking, talker, a, voiceFlow)
			}
			s.stream(talking, a, nil, voiceFlow)
			s.run(second)
			s.handOver(planeB, a)
			s.hush(talking)
			s.requireEachPacketOnce()
			s.requireExactBills()
		})
	}
}

func TestDataBetweenPhonesArrivesOnceWhenTheSenderLeaves(t *testing.T) {
	stage(t, "the receiver's core", 10, usual(), func(s scene) {
		a, b, upload := s.attached(planeA), s.attached(planeA), &talk{}
		s.stream(upload, a, b, dataFlow)
		s.run(500 * ms)
		s.handOver(planeB, a)
		s.hush(upload)
		s.requireEachPacketOnce()
		s.requireExactBills()
	})
}
