package sim

import (
	"fmt"
	"testing"
)

// These end sessions while counts are still on their way.

func TestPhoneThatAttachesAgainAndAgainCanUseItsWholeBalance(t *testing.T) {
	const paid = 160_000
	stage(t, "in a call with a phone", 8, usual(), func(s scene) {
		a, b := s.attached(oneOf(s.world, planeA, ground)), s.attached(oneOf(s.world, planeA, planeB))
		s.prepay(a, paid)
		a.mayLoseSession = true
		call := s.converse(a, b, voiceFlow)
		for range 6 {
			s.run(s.between(0, oneOf(s.world, 1500*ms, 5*second)))
			if s.chance(0.3) {
				a.handset.detach()
				s.run(s.between(0, 3*second))
			}
			a.handset.attach()
			if s.chance(0.3) {
				s.run(40 * ms)
				a.handset.detach()
				s.run(s.between(0, 3*second))
				a.handset.attach()
			}
		}
		s.within(90*second, "the credit runs out", func() bool { return a.handset.noCredit })
		s.run(20 * second)
		s.hush(call)
		s.require(a.used() <= paid && a.used() > paid-100, "%d bytes bought %d", paid, a.used())
	})
}

func TestLastFramesOfASessionOutliveTheirGateway(t *testing.T) {
	for _, stretch := range []float64{0.02, 1} {
		l := usual()
		l.stretch = stretch
		stage(t, fmt.Sprint("stretch ", stretch), 12, l, func(s scene) {
			a := s.attached(oneOf(s.world, ground, otherGround, planeA))
			a.mayLoseSession = true
			call := s.converse(a, nil, voiceFlow)
			s.run(s.between(second, 2*second))
			call.over = true
			a.handset.detach()
			s.run(160 * ms)
			for _, g := range s.gateways {
				g.kill()
				g.start()
			}
			s.run(2 * second)
			s.requireExactBills()
		})
	}
}
