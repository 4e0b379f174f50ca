package radio

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func TestAWideWindowTakesLateCountersOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Window
		first := rapid.Uint32Range(narrowWindow/2, 5000).Draw(t, "first")
		w.Fresh(first)
		w.Widen()
		seen := map[uint32]bool{first: true}
		for range 300 {
			reach := rapid.SampledFrom([]int{3, 100, 2 * wideWindow}).Draw(t, "reach")
			counter := uint32(max(int(w.High())+rapid.IntRange(-reach, reach).Draw(t, "offset"), 1))
			judged := counter+wideWindow > w.High() && counter+narrowWindow > first
			if w.Fresh(counter) != (judged && !seen[counter]) {
				t.Fatalf("counter %d is misjudged, with %d the highest", counter, w.High())
			}
			seen[counter] = true
		}
	})
}

func TestAWindowsGapsAreTheCountersThatItWouldStillTake(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, widenAt := range []uint32{40, 500, 5000} {
		var w Window
		for counter := uint32(1); counter < 2500; counter++ {
			if counter == widenAt {
				w.Widen()
			}
			if random.IntN(10) > 0 {
				w.Fresh(counter)
			}
			if counter%50 != 1 {
				continue
			}
			probe, want := w, 0
			if w.older != nil {
				probe.older = new(*w.older)
			}
			for late := uint32(1); late <= w.High(); late++ {
				if probe.Fresh(late) {
					want++
				}
			}
			if w.Gaps() != want {
				t.Fatalf("widened at %d: %d gaps at %d, want %d", widenAt, w.Gaps(), counter, want)
			}
		}
	}
}
