package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestCallsAreNotInvitedBackToAGatewayNodeWhileItIsSlow(t *testing.T) {
	for _, slower := range []time.Duration{350 * ms, 600 * ms} {
		stage(t, fmt.Sprint("+", slower), 2, withSpareGateway(), func(s scene) {
			phones, call := s.speakers(planeA)
			g := s.gateways[0]
			heal := s.afflict(s.gatewayTo(g, s.nodes), trouble{delay: slower})
			s.run(8 * second)
			heal()
			s.run(4 * second)
			s.afflict(s.gatewayTo(s.gateways[1], s.nodes), trouble{cuts: 1}) // which the calls do not hear, if they are back
			cutAt := s.now
			s.run(second)
			s.hush(call)
			for _, a := range phones {
				s.requireNoSilence(a, nil, dropLimit)
				s.require(s.longestUplinkSilence(a, cutAt) <= silenceToOutside, "it has not gone back to the node that has mended")
			}
		})
	}
}
