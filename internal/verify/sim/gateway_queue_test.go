package sim

import (
	"fmt"
	"testing"
	"time"
)

func loadedGateway() layout {
	l := retuning()
	l.weight = 100
	return l
}

// dieBehindAQueue overloads a gateway node's card, cuts its links out, and ends it before word of the cut can have come back.
// die is given the longest that the card's queue has been.
func (s scene) dieBehindAQueue(die func(g *gatewayNode, queue time.Duration)) {
	const calls = 12
	s.probes += eventsPerCall * calls
	_, talks := s.crowd(calls, 0, radioDelay)
	g := s.gateways[0]
	var longest time.Duration
	watch := func(d time.Duration) {
		for end := s.now + d; s.now < end; s.run(ms) {
			longest = max(longest, g.host.cardFree-s.now)
		}
	}
	relieve := s.overload(&g.host.card, 2)
	watch(350 * ms)
	s.require(longest > unbilledPerGateway, "the card's queue is only %v", longest)
	heal := s.afflict(g.linksOut(), trouble{cuts: 1})
	watch(460 * ms)
	die(g, longest)
	s.hush(talks...)
	relieve()
	heal()
	g.start()
	s.settle()
}

func TestAGatewayProcessThatIsOverloadedCutOffAndKilledLeavesNothingUnbilled(t *testing.T) {
	stage(t, "with its slate", 2, loadedGateway(), func(s scene) {
		s.dieBehindAQueue(func(g *gatewayNode, _ time.Duration) { g.killProcess() })
	})
}

// The limit of bug 591. The Acks in the queue are lost in the cut, and the confirmations in it hide the cut for as long again.
func TestAGatewaysQueueAddsOnlyItsRoundTripToWhatGoesUnbilled(t *testing.T) {
	for _, sibling := range []bool{false, true} {
		l := loadedGateway()
		l.spareGateway, l.gatewaySite = sibling, sibling
		stage(t, fmt.Sprint("with a sibling: ", sibling), 2, l, func(s scene) {
			s.dieBehindAQueue(func(g *gatewayNode, queue time.Duration) {
				g.counter.unbilled += queue // it is passed twice, by half of the frames
				s.run(second)               // in which it must hold its packets
				g.kill()
			})
		})
	}
}
