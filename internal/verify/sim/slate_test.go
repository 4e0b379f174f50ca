package sim

import (
	"fmt"
	"testing"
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
