package mesh

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

// twoRoutes returns a table whose direct link and alternate are both live, and have no queue.
func twoRoutes() (*table, mono.Time) {
	routes, now := &table{}, mono.Time(time.Hour)
	routes.reset(now)
	detour := &routes.routes[1]
	detour.via, detour.standsBy = path{1}, true
	for _, r := range []*route{routes.direct(), detour} {
		r.state, r.echoed = live, now
		routes.measure(now, r, 0, false)
	}
	routes.chooseAlternate(now)
	return routes, now
}

// fill builds up a queue of 60 ms on a route, and returns the time by then.
func (t *table) fill(now mono.Time, r *route) mono.Time {
	for queue := time.Duration(0); queue <= 60*ms; queue += 2 * ms {
		now = now.Add(delayStep)
		t.measure(now, r, stamp(0).add(queue), false)
	}
	return now
}

// rest lets a span pass with no queue on any route.
func (t *table) rest(now mono.Time, span time.Duration) mono.Time {
	for range span / delayStep {
		now = now.Add(delayStep)
		t.measure(now, t.primary, 0, false)
		t.measure(now, t.alternate, 0, false)
		t.setGate(now)
	}
	return now
}

// Bug 1041.
func TestLegOneReturnsToARestedAlternateByDegrees(t *testing.T) {
	routes, now := twoRoutes()
	now = routes.fill(now, routes.alternate)
	routes.setGate(now)
	if routes.second(now) != nil {
		t.Fatal("leg 1 has not left the alternate")
	}
	now = routes.rest(now, thinRest+200*ms)
	back := 0
	for range 100 {
		if routes.second(now) != nil && !routes.gate.staysOnPrimary(now) {
			back++
		}
	}
	if back == 0 || back > 10 {
		t.Errorf("%d%% of it is back after 200 ms", back)
	}
}

// Bug 1041.
func TestLegOneKeepsOffAPrimaryThatWasThin(t *testing.T) {
	for since, shares := range map[time.Duration]bool{10 * time.Second: false, 40 * time.Second: true} {
		routes, now := twoRoutes()
		now = routes.fill(routes.rest(routes.fill(now, routes.primary), since), routes.alternate)
		if (routes.second(now) == nil) != shares {
			t.Errorf("%v after the primary's queue, leg 1 shares it: %v", since, !shares)
		}
	}
}

// Bug 1042.
func TestAShutGateProbesTheRouteThatItWaitsFor(t *testing.T) {
	routes, now := twoRoutes()
	now = routes.fill(routes.fill(now, routes.alternate), routes.primary)
	routes.setGate(now)
	routes.setGate(now.Add(reserveProbe))
	if routes.gate.state != shut || !routes.primary.pingDue {
		t.Errorf("its state is %d, and a probe is due: %v", routes.gate.state, routes.primary.pingDue)
	}
}

// Bug 1042.
func TestADirectLinkOnTrialTakesNoLegOffItsRoute(t *testing.T) {
	routes, now := twoRoutes()
	routes.primary = &routes.routes[2]
	routes.direct().probation.begin(now, true, false)
	now = now.Add(minProbation - trialFor/2)
	if !routes.direct().probation.onTrial(now) || routes.second(now) != routes.alternate {
		t.Error("leg 1 has left the alternate")
	}
}

// Bug 1320. The last queue drained because other senders left the relay.
func TestLegOneLeavesARelayWhoseLastQueueSeemedTransient(t *testing.T) {
	routes, now := twoRoutes()
	routes.alternate.transient.lastAt = now
	now = routes.fill(now, routes.alternate)
	if routes.second(now) != nil {
		t.Error("leg 1 stays behind a queue of 60 ms")
	}
}
