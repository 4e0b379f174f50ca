package radio

import (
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
