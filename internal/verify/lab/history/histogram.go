package history

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"time"
)

// precisionBits makes a bucket at most a 512th of its value wide, and exact below 1,024 µs.
const precisionBits = 10

// Histogram counts durations in microseconds, rounding up. The zero value is empty.
type Histogram struct {
	counts []uint64
	total  uint64
	max    uint64
}

func bucketOf(us uint64) int {
	shift := max(bits.Len64(us)-precisionBits, 0)
	return shift<<(precisionBits-1) + int(us>>shift)
}

// top returns the largest value that a bucket can hold here.
func (h *Histogram) top(bucket int) uint64 {
	shift := max(bucket>>(precisionBits-1)-1, 0)
	return min(uint64(bucket-shift<<(precisionBits-1)+1)<<shift-1, h.max)
}

// Add counts a duration. A negative one counts as zero.
func (h *Histogram) Add(d time.Duration) { h.add((uint64(max(d, 0))+999)/1000, 1) }

func (h *Histogram) add(us, n uint64) {
	b := bucketOf(us)
	if b >= len(h.counts) {
		h.counts = append(h.counts, make([]uint64, b+1-len(h.counts))...)
	}
	h.counts[b] += n
	h.total += n
	h.max = max(h.max, us)
}

// Merge adds all that another has counted.
func (h *Histogram) Merge(other *Histogram) {
	for top, n := range other.Buckets() {
		h.add(uint64(top/time.Microsecond), n)
	}
}

// Count returns how many durations were added.
func (h *Histogram) Count() uint64 { return h.total }

// Quantile returns a duration that a share q of all do not exceed, by nearest
// rank. It is at most 0.2% too high and never too low; the maximum is exact.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank, seen := Rank(q, h.total), uint64(0)
	for top, n := range h.Buckets() {
		seen += n
		if seen >= rank {
			return top
		}
	}
	return 0
}

// Rank returns the place, from 1, of the quantile q among n sorted values.
func Rank(q float64, n uint64) uint64 {
	// The small term keeps an error in the last bit from adding a whole place.
	return uint64(math.Ceil(q*float64(n) - 1e-6))
}

// Buckets yields the upper bound and the count of each bucket that is not empty, in rising order.
func (h *Histogram) Buckets() iter.Seq2[time.Duration, uint64] {
	return func(yield func(time.Duration, uint64) bool) {
		for b, n := range h.counts {
			if n > 0 && !yield(time.Duration(h.top(b))*time.Microsecond, n) {
				return
			}
		}
	}
}

// MarshalJSON writes a list of [upper bound in µs, count].
func (h Histogram) MarshalJSON() ([]byte, error) {
	pairs := [][2]uint64{}
	for top, n := range h.Buckets() {
		pairs = append(pairs, [2]uint64{uint64(top / time.Microsecond), n})
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var pairs [][2]uint64
	if err := json.Unmarshal(text, &pairs); err != nil {
		return err
	}
	*h = Histogram{}
	for _, p := range pairs {
		if p[0] > math.MaxInt64/1000 {
			return fmt.Errorf("a histogram's bound of %d µs is out of range", p[0])
		}
		h.add(p[0], p[1])
	}
	return nil
}
