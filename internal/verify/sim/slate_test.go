package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestAGatewayProcessThatIsKilledBehindASlowLinkLeavesNothingUnbilled(t *testing.T) {
	for kills := 1; kills <= 2; kills++ {
		stage(t, fmt.Sprint(kills, " times before it is heard again"), 3, usual(), func(s scene) {
			g := s.gateways[0]
			phones, call := s.speakers(planeA)
			s.afflict(g.linksOut(), trouble{delay: 200 * ms})
			s.run(3 * second)
			s.prepay(phones[0], 1e6)
			heal := s.afflict(g.linksOut(), trouble{cuts: 1})
			for range kills {
				s.run(second)
				g.killProcess()
				g.start()
			}
			heal()
			s.run(3 * second)
			s.hush(call)
			s.requireExactBills()
			g.killProcess()
			g.start()
			s.require(g.gateway.Saved(), "counts that have been logged are still on its slate")
		})
	}
}

// Bug 353. The next process carries packets long before the home has its slate.
func TestCreditIsNotGivenBackWhileItsCountIsOnASlate(t *testing.T) {
	for name, unheard := range map[string]time.Duration{"at once": 0, "late": 20 * second} {
		stage(t, "it hands its slate in "+name, 3, usual(), func(s scene) {
			const balance = 200_000
			a, upload, g := s.attached(planeA), &talk{}, s.gateways[0]
			s.prepay(a, balance)
			s.stream(upload, a, nil, dataFlow)
			s.run(s.between(second, 2*second))
			heal := s.afflict(g.linksOut(), trouble{cuts: 1})
			s.run(500 * ms)
			g.killProcess()
			s.run(500 * ms)
			heal()
			s.intercept = func(from, _ session.NodeID, _ []byte) bool { return from == g.id }
			g.start()
			s.run(unheard)
			s.intercept = nil
			s.hush(upload)
			s.spendOn(a, balance, 20*second)
			s.requireExactBills()
		})
	}
}
