package sim

import (
	"testing"

	"baton/internal/model/session"
)

// Bug 910.
func TestAnEmergencyCallGoesRoundAnAnchorThatHasGone(t *testing.T) {
	l := withDestinations(usual())
	l.spareGateway, l.anyIngress = true, true
	anchorOf := func(s scene, a *subscriber) session.CoreID { return s.topology.AnchorOf(a.handset.address).Core() }

	stage(t, "it is dialled meanwhile", 3, l, func(s scene) {
		a := s.attached(planeA)
		epoch := a.handset.stamp.Epoch
		heal := s.isolate(anchorOf(s, a))
		s.run(5 * second)
		s.send(a, nil, emergencyCall)
		s.run(second)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre")
		s.require(!s.reaches(a, voiceFlow), "its other packets have passed no anchor")
		s.require(a.handset.stamp.Epoch == epoch, "it has a new epoch")
		heal()
		s.run(10 * second)
		s.require(s.reaches(a, voiceFlow) && len(s.emergencyUses(a)) == 1, "it has no service afterwards, or its call has no record")
	})
	stage(t, "it is under way", 3, l, func(s scene) {
		a := s.attached(planeA)
		talk := s.converse(a, nil, emergencyCall)
		s.run(second)
		heal := s.isolate(anchorOf(s, a))
		s.run(10 * second)
		heal()
		s.run(10 * second)
		s.hush(talk)
		s.requireNoSilence(a, nil, 3*second)
	})
	stage(t, "its gateway node dies too", 3, l, func(s scene) {
		a := s.attached(planeA)
		s.isolate(anchorOf(s, a))
		s.run(5 * second)
		talk := s.converse(a, nil, emergencyCall)
		for _, g := range s.gateways {
			s.run(4 * second)
			g.kill()
			g.start()
		}
		s.run(5 * second)
		s.hush(talk)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre")
	})
}

// Bug 1102.
func TestAnEmergencyCallPassesAnAnchorThatHasLostTheGateways(t *testing.T) {
	l := withDestinations(usual())
	l.spareGateway, l.anyIngress = true, true
	stage(t, "", 3, l, func(s scene) {
		a := s.attached(planeA)
		for _, g := range s.gateways {
			s.afflict(s.gatewayTo(g, s.nodesOfCore(s.topology.AnchorOf(a.handset.address).Core())), trouble{cuts: 1})
		}
		s.run(5 * second)
		s.send(a, nil, emergencyCall)
		s.run(second)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre")
		s.handOver(planeB, a)
		s.run(second)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre after a handover")
		s.require(!s.reaches(a, voiceFlow), "its other packets have passed")
	})
}
