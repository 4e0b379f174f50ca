package admission

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation"
)

// Bug 1133. The calls take 48% of the feeder.
func TestCallsWithLongFramesKeepTheirPlaces(t *testing.T) {
	const frameBytes, frameEvery = 240, 60 * time.Millisecond
	s := newShard()
	s.supply = func(int) Supply { return Supply{Capacity: federation.Capacity{FeederMbit: 2}} }
	s.run(time.Second)
	places := make([]Place, 30)
	for i := range places {
		for s.books[i%replicas].Admit(s.now, &places[i], Reserving, anchor.Node(0)) == Undecided {
			s.run(TickEvery)
		}
	}
	for range 40 {
		for i := range places {
			if !places[i].Held() {
				t.Fatalf("call %d has no place", i)
			}
			s.books[i%replicas].Carry(s.now, &places[i], Up, frameBytes)
			s.books[i%replicas].Carry(s.now, &places[i], Down, frameBytes)
		}
		s.run(frameEvery)
	}
}

// Senders that are short of time, or a source that thins them, make calls seem small for seconds.
func TestCallsThatGrowLongAfterTheirAdmissionKeepToAStatedRate(t *testing.T) { // bug 928
	for _, c := range []struct{ bytes, least, most int }{
		{200, 151 - replicas, 151*10/9 + replicas}, // 151 take 65% of the link
		{usualPacketBytes + 5, 340, 340},           // a little over that ends none
	} {
		s := newShard()
		s.supply = func(int) Supply { return Supply{Capacity: federation.Capacity{FeederMbit: 20}} }
		s.run(time.Second)
		older := s.dial(100, TickEvery)
		s.run(time.Second)
		s.dial(240, TickEvery)
		s.run(4 * time.Second)
		for _, each := range s.callers {
			each.bytes = c.bytes
		}
		s.run(10 * time.Second)
		if kept := neverRefused(s.callers); kept < c.least || s.calls() > c.most || neverRefused(older) < len(older) {
			t.Errorf("at %d bytes it has %d calls, and has kept %d whole, %d of them older", c.bytes, s.calls(), kept, neverRefused(older))
		}
	}
}

func TestCallsThatGrowAfterAChangeOfReplicasKeepToAStatedRate(t *testing.T) {
	const fit = 151
	s := newShard()
	s.supply = func(int) Supply { return Supply{Capacity: federation.Capacity{FeederMbit: 20}} }
	s.run(time.Second)
	for i, c := range s.dial(2*fit, TickEvery) {
		s.books[i%replicas].Admit(s.now, &c.place, Settled, anchor.Node(i%replicas))
	}
	s.run(2 * time.Second)
	for _, c := range s.callers {
		c.bytes = 200
	}
	s.run(10 * time.Second)
	var wrong error
	if s.calls() > fit+replicas {
		wrong = fmt.Errorf("it has %d calls, and room for %d", s.calls(), fit)
	}
	known.Bug(t, 928, wrong)
}
