package sim

import "testing"

// Bug 909.
func TestARestartedPhoneWaitsForNoDeadCoreToCallTheCentre(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		a := s.attached(planeA)
		s.prepay(a, 100_000)
		s.killPlaneA()
		s.setCover(a, cover{planeB, never})
		a.dialling = true
		s.restartPhone(a)
		s.servedBy(a, planeB, 3*second)
		s.require(s.reaches(a, emergencyCall), "it does not reach the centre")
		since := s.now
		s.reaches(a, voiceFlow)
		s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since) == 0, "it has other service")
	})
}
