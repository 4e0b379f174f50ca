package sim

import "testing"

// Each anchor replica runs for 30 ms in every 130, which by itself drops no call.
func TestAGatewaysDeathDropsNoCallWhileItsAnchorIsStarved(t *testing.T) {
	const stall, turn = 100 * ms, 130 * ms
	showBug(t, 222, "dropped", withSpareGateway(), func(s scene) {
		a := s.attachedTo(s.gateways[0], planeA)
		s.converse(a, nil, voiceFlow)
		s.run(second)
		for _, n := range s.nodesOfShard(s.topology.AnchorOf(a.handset.address)) {
			s.after(s.between(0, stall), func() {
				s.every(turn, func() bool {
					s.after(stall, n.stallProcess())
					return true
				})
			})
		}
		since := s.now
		s.run(second)
		s.require(s.longestUplinkSilence(a, since) <= dropLimit, "the call drops before the death")
		s.gateways[0].kill()
		s.run(2 * second)
		s.require(a.lastUplink > s.now-dropLimit, "the call is not restored")
		if silence := s.longestUplinkSilence(a, since); silence > dropLimit {
			s.fail("dropped", "the uplink is silent for %v", silence)
		}
	})
}
