package sim

import (
	"testing"

	"baton/internal/model/federation"
)

// The shard is told of no limit, so it has only its own measure of its processors.
func TestAShardShortOfProcessorKeepsItsCallsWhenTwiceAsManyCome(t *testing.T) {
	const settledCalls, arrivingCalls = 9, 39
	l := fourPlanes()
	l.weight = 100
	stage(t, "handed over", 2, l, func(s scene) {
		for _, h := range append(s.hostsOf(s.nodes), s.hostsOf(nil)...) {
			h.processor.slowness, h.card.slowness = 0.1, 0.1
		}
		settled, arriving := s.attachedUnder(lastPlane, settledCalls), s.attachedUnder(planeA, arrivingCalls)
		talks := append(s.dial(settled), s.dial(arriving)...)
		for _, a := range arriving {
			s.announce(planeA, lastPlane, a.cell, 5*second, 10*second)
		}
		s.run(4 * second)
		for _, h := range s.hostsOf(s.nodesOfCore(lastPlane)) {
			h.processor.slowness = 5
		}
		s.run(second)
		began := s.now
		s.moveAll(arriving, 10*second, lastPlane)
		s.run(12 * second)
		kept, came := s.wholeCalls(settled, began), s.wholeCalls(arriving, began)
		s.require(kept == settledCalls && came >= settledCalls/2 && s.counted("calls_refused") > 0, "%d settled calls and %d arrivals are whole", kept, came)
		for _, a := range arriving {
			s.servedBy(a, lastPlane, 0)
		}
		s.hush(talks...)
	})
}

// Two Mbit/s have a budget of about 41 of these calls, and 8,000 datagrams a second one of about 72.
func TestAStatedRateKeepsItsBudgetClearInAStorm(t *testing.T) {
	const settledCalls, arrivingCalls = 12, 164
	for name, c := range map[string]struct {
		capacity      federation.Capacity
		pipes, budget int
	}{"bytes": {federation.Capacity{FeederMbit: 2}, 50, 41}, "datagrams": {federation.Capacity{Datagrams: 8000}, 0, 72}} {
		l := fourPlanes()
		l.capacity = c.capacity
		stage(t, name, 1, l, func(s scene) {
			settled, arriving := s.attachedUnder(lastPlane, settledCalls), s.attachedUnder(planeA, arrivingCalls)
			talks := append(s.dial(settled), s.dial(arriving)...)
			for _, a := range arriving {
				s.announce(planeA, lastPlane, a.cell, 4*second, 10*second)
			}
			s.run(4 * second)
			s.thin(lastPlane, c.pipes)
			began := s.now
			s.moveAll(arriving, 10*second, lastPlane)
			s.run(11 * second)
			kept, came := s.clearCalls(settled, began), s.clearCalls(arriving, began)
			fits := 100*(kept+came) >= 95*c.budget && 100*(kept+came) <= 110*c.budget
			s.require(kept == settledCalls && fits, "%d settled calls and %d arrivals are clear", kept, came)
			for _, a := range arriving {
				s.servedBy(a, lastPlane, 0)
			}
			s.hush(talks...)
		})
	}
}
