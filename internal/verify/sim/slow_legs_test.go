package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

// longestUplinkSilence returns the longest wait between two of a phone's packets at the far end, in the order of their arrival.
func (s scene) longestUplinkSilence(a *subscriber, from time.Duration) (longest time.Duration) {
	var times []time.Duration
	for _, p := range s.packets {
		if p.from == a && p.copies > 0 && p.heardAt > from {
			times = append(times, p.heardAt)
		}
	}
	slices.Sort(times)
	for _, at := range times {
		longest, from = max(longest, at-from), at
	}
	return longest
}

// The bound leaves room for what real processes add: a late verdict, and their turns.
func TestAGatewaysDeathDropsNoCallWhoseLegsAreBothSlow(t *testing.T) {
	for slowRadio := range session.Leg(session.Legs) {
		stage(t, fmt.Sprint("the radio is slow on leg ", slowRadio), 5, withSpareGateway(), func(s scene) {
			a := s.attachedTo(s.gateways[0], planeA)
			shard, anchor := s.topology.ServingShard(planeA, a.handset.session), s.topology.AnchorOf(a.handset.address)
			legs := a.handset.address.Replicas(3)
			s.afflict(s.nodeByID[shard.Node(legs.Of(slowRadio))].radioLinks(), trouble{delay: 80 * ms})
			s.afflict(s.nodeByID[anchor.Node(legs.Of(1-slowRadio))].gatewayLinks(), trouble{delay: 50 * ms})
			s.converse(a, nil, voiceFlow)
			s.run(3 * second)
			since := s.now
			s.gateways[0].kill()
			s.run(2 * second)
			s.require(a.lastUplink > s.now-dropLimit, "the call is not restored")
			silence := s.longestUplinkSilence(a, since)
			s.require(silence <= dropLimit-70*ms, "the call is silent for %v", silence)
		})
	}
}
