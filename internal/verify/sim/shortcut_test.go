package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

// A call between phones may be silent for a frame's interval, the rise in its path, and the greater of the retune and 15 ms.
func TestEndsOfAnOnBoardCallPart(t *testing.T) {
	for name, to := range map[string][2]session.CoreID{
		"one stays": {planeB, 0}, "to two planes": {planeB, relay}, "together": {planeB, planeB},
	} {
		for _, shards := range []int{1, 2} {
			for _, retune := range []time.Duration{0, 20 * ms} {
				l := withRelay()
				l.retune = retune
				for _, core := range []session.CoreID{planeA, planeB, relay} {
					l.cores[core-1].Shards = shards
				}
				stage(t, fmt.Sprintf("%s/%d-shards/retune-%v", name, shards, retune), 3, l, func(s scene) {
					ends := [2]*subscriber{s.attached(planeA), s.attached(planeA)}
					call := s.converse(ends[0], ends[1], voiceFlow)
					s.stageGrant(ends[0], to[0])
					for i, end := range ends {
						if to[i] != 0 {
							s.move(end, 4*second, to[i])
						}
					}
					s.run(4 * second)
					s.hush(call)
					for i, end := range ends {
						s.require(to[i] == 0 || end.handset.stamp.Node.Core() == to[i], "%v has not moved", end.handset)
					}
					s.requireEachPacketOnce()
					s.requireNoSilence(ends[0], ends[1], voiceFlow.every+crosslinkDelay+max(retune+jitterRoom, 15*ms))
					last := s.packets[len(s.packets)-1]
					s.require(last.heardAt-last.sentAt < 2*feederDelay, "a frame takes %v", last.heardAt-last.sentAt)
					s.requireExactBills()
				})
			}
		}
	}
}
