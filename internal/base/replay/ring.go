// Package replay remembers which of the latest numbers of a sequence have been seen, as in RFC 6479.
package replay

// Ring has a bit for each of the latest numbers, in a power of two of words. It fails closed: a number that is too old counts as seen.
//
// Its owner keeps the words and high, the highest number taken, so that both can lie in a cache line that it reads anyway.
type Ring []uint64

// Reach returns how many numbers, up to the highest, the ring can judge.
func (r Ring) Reach() uint64 { return uint64(len(r)-1) * 64 }

func (r Ring) word(n uint64) *uint64 { return &r[n/64&uint64(len(r)-1)] }

// Has reports whether n counts as seen.
func (r Ring) Has(high, n uint64) bool {
	return n <= high && (high-n >= r.Reach() || *r.word(n)>>(n%64)&1 != 0)
}

// Take records a number that Has denies. The owner then raises high to it.
func (r Ring) Take(high, n uint64) {
	if n > high {
		for ahead := range min(n/64-high/64, uint64(len(r))) {
			*r.word(high + 64*(ahead+1)) = 0
		}
	}
	*r.word(n) |= 1 << (n % 64)
}

// Close counts every number up to high as seen.
func (r Ring) Close(high uint64) {
	for i := range r {
		r[i] = ^uint64(0)
	}
	*r.word(high) >>= 63 - high%64
}
