package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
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

// Bug 1225.
func TestACallerWhoOnlyListensIsFollowedOnItsDetour(t *testing.T) {
	for name, meanwhile := range map[string]func(scene, *subscriber){
		"it is handed over": func(s scene, a *subscriber) {
			s.move(a, 2*second, planeB)
			s.servedBy(a, planeB, 5*second)
		},
		"it listens for over a minute": func(s scene, a *subscriber) {
			for range 35 {
				s.send(nil, a, emergencyCall)
				s.run(2 * second)
			}
		},
	} {
		stage(t, name, 2, withDestinations(usual()), func(s scene) {
			a := s.provisioned(planeA)
			ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, KeepKeys: true, Anchor: otherGround}}})
			a.handset.attach()
			s.servedBy(a, planeA, 5*second)
			s.isolate(otherGround)
			s.run(5 * second)
			talk := s.converse(a, nil, emergencyCall)
			s.run(2 * second)
			s.hush(talk)
			meanwhile(s, a)
			s.run(5 * second)
			since := s.now
			s.send(nil, a, emergencyCall)
			s.run(second)
			s.require(s.heardBytes(nil, a, since) > 0, "it does not hear the centre")
		})
	}
}

// Bug 1334.
func TestACallerWhoHasFallenSilentIsGivenADetour(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		a := s.attached(planeA)
		talk := s.converse(a, nil, emergencyCall)
		s.run(2 * second)
		s.hush(talk)
		s.run(2 * second)
		s.isolate(s.topology.AnchorOf(a.handset.address).Core())
		s.run(5 * second)
		since := s.now
		s.send(nil, a, emergencyCall)
		s.run(second)
		s.require(s.heardBytes(nil, a, since) > 0, "it does not hear the centre")
	})
}

func TestACallerWhoHasMovedInSilenceIsGivenADetour(t *testing.T) {
	showViolation(t, 1334, "unserved", withAndWithout(t, withDestinations(usual()), func(s scene, moves bool) {
		a := s.attached(planeA)
		talk := s.converse(a, nil, emergencyCall)
		s.run(2 * second)
		s.hush(talk)
		s.run(2 * second)
		if moves {
			s.move(a, 2*second, planeB)
			s.servedBy(a, planeB, 5*second)
		}
		s.isolate(s.topology.AnchorOf(a.handset.address).Core())
		s.run(5 * second)
		since := s.now
		s.send(nil, a, emergencyCall)
		if s.run(second); s.heardBytes(nil, a, since) == 0 {
			s.fail("unserved", "it does not hear the centre")
		}
	}))
}
