package sim

import "testing"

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
