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

// Bug 1690. The first device has a call on board, which goes on beside the emergency until its core's lease ends.
func TestAnEmergencyCallerOvertakesASessionThatACutOffCoreStillServes(t *testing.T) {
	l := withDestinations(usual())
	l.lease = 10 * second
	stage(t, "", 2, l, func(s scene) {
		a, neighbour := s.attached(planeA), s.attached(planeA)
		s.prepay(a, 1_000_000)
		first := a.handset
		s.every(voiceFlow.every, func() bool { s.sendFrom(first, neighbour, voiceFlow); return true })
		s.isolate(planeA)
		s.run(second)
		a.mayLoseSession, a.dialling = true, true
		s.switchOn(a)
		s.setCover(a, cover{planeB, never})
		a.handset.attach()
		s.servedBy(a, planeB, 3*second)
		before := neighbour.down.taken
		since := s.now
		talk := s.converse(a, nil, emergencyCall)
		s.run(second)
		s.hush(talk)
		s.require(s.heardBytes(a, nil, since) > 0 && s.heardBytes(nil, a, since) > 0, "it does not reach the centre")
		s.require(neighbour.down.taken > before, "the call on board has stopped")
		since = s.now
		talk = s.converse(a, nil, voiceFlow)
		s.run(second)
		s.hush(talk)
		s.require(s.heardBytes(a, nil, since)+s.heardBytes(nil, a, since) == 0, "it has other service")
		s.run(l.lease)
		onBoard := neighbour.down.taken
		s.run(second)
		s.require(neighbour.down.taken == onBoard, "the call on board outlasts the lease")
	})
}
