package sim

import (
	"fmt"
	"slices"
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

// Bug 386. It is a race, so it is played under several seeds.
func TestASlowSiteLeavesTheCallsOfAnotherSitesGatewayAlone(t *testing.T) {
	for _, every := range []time.Duration{10 * ms, 20 * ms} {
		slowSite(t, flow{voice: true, bytes: 60, every: every})
	}
}

func slowSite(t *testing.T, voice flow) {
	stage(t, fmt.Sprint("a frame every ", voice.every), 12, withSpareGateway(), func(s scene) {
		var phones []*subscriber
		call := &talk{}
		for range 6 {
			phones = append(phones, s.attachedTo(s.gateways[1], planeA))
		}
		for _, a := range phones {
			s.stream(call, a, nil, voice)
		}
		s.run(2 * second)
		there, elsewhere := s.anchorsAt(0)
		away := slices.Concat(elsewhere, s.nodesOfCore(planeA), s.nodesOfCore(planeB))
		links := slices.Concat(s.gatewayTo(s.gateways[0], away), s.gatewayTo(s.gateways[1], there), s.linksBetween(there, away))
		for _, slower := range []time.Duration{400 * ms, 600 * ms} {
			heal := s.afflict(links, trouble{delay: slower})
			s.run(3 * second)
			heal()
			s.run(3 * second)
		}
		s.hush(call)
		for _, a := range phones {
			s.requireNoSilence(a, nil, dropLimit)
		}
	})
}
