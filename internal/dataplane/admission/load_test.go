package admission

import (
	"testing"
	"time"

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
