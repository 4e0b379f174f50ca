package sim

import (
	"testing"
)

// Like a phone of 0.6.0, it asks only about the first packet that it holds.
func TestAnAttemptIsRecordedThoughItWaitsBehindAnotherPacket(t *testing.T) {
	showViolation(t, 1364, "unrecorded", withAndWithout(t, withDestinations(usual()), func(s scene, behind bool) {
		s.gateways[0].kill()
		a := s.attached(planeA)
		s.forgetDestinations(a)
		if behind {
			s.send(a, nil, voiceFlow)
		}
		s.send(a, nil, emergencyCall)
		s.run(5 * second)
		s.gateways[0].start()
		if len(s.emergencyUses(a)) == 0 {
			s.fail("unrecorded", "the attempt has no record")
		}
	}))
}
