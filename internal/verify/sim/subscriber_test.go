package sim

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
)

func TestNewKeysSilenceTheOldSIM(t *testing.T) {
	for name, cutOff := range map[string]bool{"in reach": false, "its home's word is lost": true} {
		stage(t, name, 2, usual(), func(s scene) {
			a := s.attached(planeA)
			a.mayLoseSession = true
			s.converse(a, nil, voiceFlow)
			s.run(second)
			s.require(s.heardBytes(a, nil, 0) > 0, "there is no call")
			if cutOff {
				s.loseMessages(ground, planeA)
			}
			ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, K: [16]byte{9}, Terms: admin.ReplaceKeys}}})
			s.run(5 * second)
			since := s.now
			s.run(5 * second)
			s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since) == 0, "the old SIM is served on")
		})
	}
}

func TestASIMFarBehindItsHomeAttaches(t *testing.T) {
	stage(t, "one resynchronisation", 2, usual(), func(s scene) {
		a := s.provisioned(planeA)
		ask(s.world, a.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: a.sim.IMSI, KeepKeys: true, SQN: 1 << 40}}})
		a.handset.attach()
		s.servedBy(a, planeA, 2*second)
		s.require(s.marks["challenge"] == 2, "it took %d challenges", s.marks["challenge"])
	})
}

func TestOtherHomesSubscribersAttachAndCarryWithAGroundCoreDead(t *testing.T) {
	l, onGround := usual(), coreOf(federation.Ground, 1, 3)
	l.cores = []federationtest.Core{onGround, onGround, coreOf(federation.Plane, 1, 3), onGround}
	stage(t, "SIMs that name no home", 2, l, func(s scene) {
		for _, n := range s.nodesOfCore(ground) { // the anchor that this plane's phones would get
			n.kill(diskKept)
		}
		s.run(3 * second)
		for range 6 {
			a := s.newSubscriber(otherGround, planeA)
			s.provision(a)
			s.finishCalls()
			a.sim.Home = 0
			s.switchOn(a).attach()
			s.servedBy(a, planeA, 5*second)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			s.hush(call)
			s.require(s.heardBytes(a, nil, 0) > 0 && s.heardBytes(nil, a, 0) > 0, "%v carries nothing", a.handset)
		}
	})
}
