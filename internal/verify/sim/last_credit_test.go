package sim

import (
	"fmt"
	"testing"
)

func TestAPhoneWhoseCreditEndsJustAfterAMoveSaysSoAtOnce(t *testing.T) {
	stage(t, "in a call", 12, usual(), func(s scene) {
		s.spendLastCreditMoving(4500 + s.random.Uint64N(1000))
		s.require(s.marks["handed over"] == 1, "the credit ran out before the move")
	})
}

// A call that has its ticket waits for the next frame, and none will come.
func TestAPhoneWhoseCreditEndsAsItIsReleasedSaysSoAtOnce(t *testing.T) {
	for balance := uint64(3300); balance < 4000; balance += 22 {
		stage(t, fmt.Sprint(balance, " bytes"), 1, usual(), func(s scene) { s.spendLastCreditMoving(balance) })
	}
}

// spendLastCreditMoving moves a call half a second after it has begun.
func (s scene) spendLastCreditMoving(balance uint64) {
	a := s.attached(planeA)
	s.stageGrant(a, planeB)
	s.prepay(a, balance)
	s.converse(a, nil, voiceFlow)
	s.after(500*ms, func() { s.move(a, 200*ms, planeB) })
	s.run(200 * ms) // the first frames are on their way
	used, usedAt := a.used(), s.now
	for !a.handset.noCredit {
		s.require(s.now-usedAt < 40*ms, "its call has been silent for %v, and it has not said why", s.now-usedAt)
		if s.run(ms); a.used() > used {
			used, usedAt = a.used(), s.now
		}
	}
}
