package sim

import (
	"testing"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/phone"
)

// The dead plane holds only a grant, and has never covered the phone. So the audit would not excuse the wait.
func TestARestartedPhoneAttachesWithinALeaseOfItsGranteesDeath(t *testing.T) {
	l := usual()
	l.lease = 10 * second
	showViolation(t, 948, "slow", withAndWithout(t, l, func(s scene, staged bool) {
		a := s.attached(planeB)
		if staged {
			s.stageGrant(a, planeA)
		}
		s.killPlaneA()
		since := s.now
		s.restartPhone(a)
		s.run(second)
		if s.servedBy(a, planeB, 20*second); s.now-since > l.lease {
			s.fail("slow", "it has waited %v", s.now-since)
		}
	}))
}

// forgetDestinations gives a phone a file from before level 4.
func (s scene) forgetDestinations(a *subscriber) {
	file := s.topology.Clone()
	file.Destinations = federation.Destinations{}
	own, err := federation.New(file)
	s.require(err == nil, "%v", err)
	a.handset.do(func(b *phone.Beam, _ mono.Time) { b.SetTopology(own) })
	s.run(second)
}

// Bug 1295.
func TestAnEmergencyCallThatItsPhoneDoesNotMarkIsRecordedAndItsUplinkFree(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		const balance = 300_000
		a, call := s.attached(planeA), &talk{}
		s.prepay(a, balance)
		s.forgetDestinations(a)
		s.stream(call, a, nil, emergencyCall)
		s.run(30 * second)
		s.hush(call)
		s.run(10 * second)
		s.requireEachPacketOnce()
		s.require(len(s.emergencyUses(a)) == 1, "the call is not recorded")
		s.requireCredit(a, balance)
	})
}

// Bug 1364. Like a phone of 0.6.0, it only asks for the centre's gateway.
func TestAnAttemptIsRecordedThoughItsPhoneNamesNoCell(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		s.gateways[0].kill()
		a := s.attached(planeA)
		s.forgetDestinations(a)
		s.send(a, nil, emergencyCall)
		s.run(5 * second)
		s.gateways[0].start()
		s.require(len(s.emergencyUses(a)) == 1, "the attempt is not recorded")
	})
}
