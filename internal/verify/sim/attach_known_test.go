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

func TestAPhoneWithAnOldFilePaysForNoEmergencyCall(t *testing.T) {
	showViolation(t, 1295, "unserved", withAndWithout(t, withDestinations(usual()), func(s scene, old bool) {
		a := s.attached(planeA)
		s.prepay(a, 0)
		if old {
			file := s.topology.Clone()
			file.Destinations = federation.Destinations{}
			own, err := federation.New(file)
			s.require(err == nil, "%v", err)
			a.handset.do(func(b *phone.Beam, _ mono.Time) { b.SetTopology(own) })
		}
		if s.run(second); !s.reaches(a, emergencyCall) {
			s.fail("unserved", "with no credit it does not reach the centre")
		}
	}))
}
