package sim

import (
	"slices"
	"testing"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/frame"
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

// Bugs 1334 and 1336.
func TestACallerWhoHasFallenSilentIsGivenADetour(t *testing.T) {
	move := func(s scene, a *subscriber) {
		s.move(a, 2*second, planeB)
		s.servedBy(a, planeB, 5*second)
	}
	for name, c := range map[string]struct {
		join      func(scene, session.CoreID) *subscriber
		meanwhile func(scene, *subscriber)
	}{
		"at once":               {scene.attached, func(scene, *subscriber) {}},
		"after five minutes":    {scene.attached, func(s scene, _ *subscriber) { s.run(300 * second) }},
		"after a handover":      {scene.attached, move},
		"after a UE's handover": {scene.registered, move},
		"after its core's nodes have restarted": {scene.attached, func(s scene, _ *subscriber) {
			for _, n := range s.nodesOfCore(planeA) {
				s.restart(n)
				s.run(5 * second)
			}
		}},
	} {
		stage(t, name, 2, withDestinations(withEdges()), func(s scene) {
			a := c.join(s, planeA)
			talk := s.converse(a, nil, emergencyCall)
			s.run(2 * second)
			s.hush(talk)
			s.run(2 * second)
			c.meanwhile(s, a)
			s.isolate(s.topology.AnchorOf(a.handset.address).Core())
			s.run(5 * second)
			since := s.now
			s.send(nil, a, emergencyCall)
			s.run(second)
			s.require(s.heardBytes(nil, a, since) > 0, "it does not hear the centre")
		})
	}
}

// Bug 1146. The plane that the phone has left shows its old ticket, and speaks for the address. The phone has never called.
func TestAFormerOwnerLosesItsDetourToTheHolder(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		a := s.anchoredAt(otherGround, planeA)
		address, rogue := a.handset.address, a.handset.stamp.Node
		former := session.Ref{ID: a.handset.session, Epoch: a.handset.stamp.Epoch}
		s.handOver(planeB, a)
		s.isolate(otherGround)
		s.run(5 * second)
		origin := frame.Origin{ID: uint64(former.ID), Epoch: former.Epoch}
		for _, n := range s.nodesOfCore(ground) {
			ticket := session.GroundTicket(&federationtest.HomeKey, former, address, rogue.Shard())
			for _, f := range []frame.Frame{
				{Kind: frame.Claim, Origin: origin, Address: address, Ticket: ticket, Target: n.id.Shard()},
				{Kind: frame.Outbound, Origin: origin, Packet: frame.PackNote(nil, address, emergencyCentre, 0, &frame.Use{To: frame.PhoneIncarnation(former.ID, former.Epoch)})},
			} {
				header, rest := f.Split(nil)
				n.life.driver.Packets.Frame(0, rogue, append(header, rest...))
			}
		}
		s.run(2 * second)
		since := s.now
		s.send(nil, a, emergencyCall)
		s.run(second)
		s.require(s.heardBytes(nil, a, since) > 0, "the centre's packet does not reach the holder")
	})
}

// Bug 1334. A detour is passed on only to a higher ground shard. But a plane hears any that such a shard does, through the mesh's relays.
func TestADetourReachesALowerGroundShardThatItsPlaneHasNoLinkTo(t *testing.T) {
	l := withDestinations(usual())
	l.cores, l.spareGateway = append(l.cores, l.cores[0]), true
	higher := session.CoreID(len(l.cores))
	stage(t, "", 2, l, func(s scene) {
		a := s.anchoredAt(otherGround, planeA)
		s.isolate(otherGround)
		s.sever(slices.Concat(s.nodesOfCore(planeA), s.nodesOfCore(planeB)), s.nodesOfCore(ground))
		for _, g := range s.gateways {
			s.afflict(s.gatewayTo(g, s.nodesOfCore(higher)), trouble{cuts: 1})
		}
		s.run(5 * second)
		s.send(a, nil, emergencyCall)
		s.run(second)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre")
	})
}
