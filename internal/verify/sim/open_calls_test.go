package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
)

// longestUplinkSilence returns the longest wait between two of a phone's packets at the far end.
func (s scene) longestUplinkSilence(a *subscriber, from time.Duration) (longest time.Duration) {
	for _, p := range s.packets {
		if p.from == a && p.copies > 0 && p.heardAt > from {
			longest, from = max(longest, p.heardAt-from), p.heardAt
		}
	}
	return longest
}

func TestAGatewaysDeathDropsNoCallWhoseLegsAreBothSlow(t *testing.T) {
	var wrong error
	for seed := range uint64(5) {
		playSeed(t, seed, withSpareGateway(), func(s scene) {
			a := s.attachedTo(s.gateways[0], planeA)
			shard, anchor := s.topology.ServingShard(planeA, a.handset.session), s.topology.AnchorOf(a.handset.address)
			far := s.onPath(shard, a)
			s.afflict(far.radioLinks(), trouble{delay: 80 * ms})
			s.afflict(s.nodeByID[anchor.Node((s.onPath(anchor, a).id.Replica()+1)%3)].gatewayLinks(), trouble{delay: 50 * ms})
			s.converse(a, nil, voiceFlow)
			s.run(3 * second)
			since := s.now
			s.gateways[0].kill()
			s.run(2 * second)
			s.require(a.lastUplink > s.now-dropLimit, "the call is not restored")
			if silence := s.longestUplinkSilence(a, since); silence > dropLimit {
				wrong = fmt.Errorf("the call is silent for %v", silence)
			}
		})
	}
	known.Bug(t, 200, wrong)
}
