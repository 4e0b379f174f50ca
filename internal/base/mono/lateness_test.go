package mono

import (
	"math"
	"testing"
	"time"
)

func TestLatenessShowsAStallAndNotAnotherClock(t *testing.T) {
	const stall, every = 700 * time.Millisecond, 20 * time.Millisecond
	for _, rate := range []float64{0.999, 1, 1.001} {
		var l Lateness
		for i := range 10_000 {
			sent := Time(i) * Time(every)
			theirs, held := math.MaxUint32-1_000_000+Time(float64(sent)*rate).Micros(), time.Duration(0)
			if i%1000 == 999 {
				held = stall
			}
			got := l.Of(sent.Add(25*time.Millisecond+held), theirs)
			if (got - held).Abs() > 2*time.Millisecond {
				t.Fatalf("at rate %v, datagram %d was held for %v, and seems %v late", rate, i, held, got)
			}
			if held > 0 {
				l = Lateness{} // or time would run backwards
			}
		}
	}
}
