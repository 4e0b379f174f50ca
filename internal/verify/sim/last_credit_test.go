package sim

import "testing"

func TestAPhoneWhoseCreditEndsJustAfterAMoveSaysSoAtOnce(t *testing.T) {
	stage(t, "in a call", 12, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		s.prepay(a, 4500+s.random.Uint64N(1000))
		s.converse(a, nil, voiceFlow)
		s.run(500 * ms)
		s.move(a, 200*ms, planeB)
		used, usedAt := a.used(), s.now
		s.within(5*second, "the credit runs out", func() bool {
			if a.used() > used {
				used, usedAt = a.used(), s.now
			}
			return a.handset.noCredit
		})
		s.require(s.marks["handed over"] == 1, "the credit ran out before the move")
		s.require(s.now-usedAt < 50*ms, "its call was silent for %v before it said why", s.now-usedAt)
	})
}
