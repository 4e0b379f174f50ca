package scenario

import (
	"math/bits"
	"math/rand/v2"
)

// hash folds words into one with the PCG generator's output function.
func hash(words ...uint64) uint64 {
	var h uint64
	var pcg rand.PCG
	for _, w := range words {
		pcg.Seed(h, w)
		h = pcg.Uint64()
	}
	return h
}

// permutation shuffles 0..n-1 without a table: a Feistel network over the next
// power of four, repeated until the value falls below n. "The first k in this
// order" is then an exact share that any process can test one phone against.
// The zero value leaves everything in place.
type permutation struct {
	n    int
	key  uint64
	half int // bits in each half
}

const feistelRounds = 4

func newPermutation(n int, key uint64) permutation {
	return permutation{n, key, (bits.Len(uint(n)) + 1) / 2}
}

func (p permutation) round(r int, x uint64) uint64 {
	x = (x + p.key + uint64(r)<<32) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x >> (64 - p.half)
}

func (p permutation) apply(i int) int {
	for p.n > 0 {
		l, r := uint64(i)>>p.half, uint64(i)&(1<<p.half-1)
		for round := range feistelRounds {
			l, r = r, l^p.round(round, r)
		}
		i = int(l<<p.half | r)
		if i < p.n {
			break
		}
	}
	return i
}

func (p permutation) invert(i int) int {
	for p.n > 0 {
		l, r := uint64(i)>>p.half, uint64(i)&(1<<p.half-1)
		for round := feistelRounds - 1; round >= 0; round-- {
			l, r = r^p.round(round, l), l
		}
		i = int(l<<p.half | r)
		if i < p.n {
			break
		}
	}
	return i
}

// The things that are drawn from the seed, each independently of the others.
const (
	drawIMSI uint64 = iota + 1
	drawKeys
	drawRole
	drawHome
	drawData
	drawPrepaid
	drawRevoke
	drawReplan
	drawAttach
	drawCells
	drawFaults
	drawTraffic
)
