package replay

import (
	"math/rand/v2"
	"testing"
)

func TestARingAgreesWithASet(t *testing.T) {
	for _, words := range []int{2, 4, 64} {
		r, random, seen := make(Ring, words), rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
		var high, closedBelow uint64
		for range 100_000 {
			n := high + uint64(random.IntN([]int{3, 200, 9000}[random.IntN(3)]))
			if random.IntN(8) > 0 {
				n = high - min(high, uint64(random.IntN(80*words)))
			}
			want := seen[n] || n < closedBelow || n+r.Reach() <= high
			if r.Has(high, n) != want {
				t.Fatalf("%d words: %d is misjudged, with %d the highest", words, n, high)
			}
			if !want {
				r.Take(high, n)
				seen[n], high = true, max(high, n)
			}
			if random.IntN(1000) == 0 {
				r.Close(high)
				closedBelow = high + 1
			}
		}
	}
}
