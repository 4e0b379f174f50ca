package sim

import "testing"

func TestAStrangersAttachesSlowNoneOfItsVictimsData(t *testing.T) {
	showViolation(t, 377, "slowed", withAndWithout(t, usual(), func(s scene, floods bool) {
		victim, stranger := s.attached(planeA), s.attached(planeA)
		large := dataFlow
		large.bytes = 1250
		for range 90 {
			s.restartPhone(stranger)
			s.run(second)
			s.servedBy(stranger, planeA, 20*second)
			s.send(stranger, victim, dataFlow)
			s.run(100 * ms)
			for i := 0; floods && i < 100; i++ {
				s.send(stranger, victim, large)
			}
			s.run(2 * second)
		}
		s.send(victim, nil, dataFlow)
		s.run(second)
		since := s.now
		for range 100 {
			s.send(nil, victim, large)
			s.run(2 * ms)
		}
		if s.run(second); s.heardBytes(nil, victim, since) < 100*1250 {
			s.fail("slowed", "its victim gets %d bytes of a download of 125,000", s.heardBytes(nil, victim, since))
		}
	}))
}
