//go:build goexperiment.simd && amd64

package gcm

import "simd/archsimd"

// GHASH is computed as POLYVAL of the blocks with their bytes reversed: see RFC 8452, appendix A. Up to
// sixteen blocks are each multiplied by their own power of the hash key, and their sum is reduced once.

const (
	powers = 16
	// modulus is the upper word of POLYVAL's polynomial.
	modulus = 0xc2 << 56
)

var reversed = inEachBlock([blockBytes]int8{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0})

func reverse(block archsimd.Uint8x16) archsimd.Uint8x16 {
	return block.PermuteOrZero(archsimd.LoadInt8x16Slice(reversed[:]))
}

func widen(block archsimd.Uint64x2) archsimd.Uint64x8 {
	return archsimd.Uint64x8{}.SetLo(archsimd.Uint64x4{}.SetLo(block))
}

func (k *key) expandPowers(hashKey archsimd.Uint8x16) {
	h := reverse(hashKey).AsUint64x2()
	low, high := h.GetElem(0), h.GetElem(1)
	carry := -(high >> 63)
	h = h.SetElem(0, low<<1^carry&1).SetElem(1, (high<<1|low>>63)^carry&modulus)
	for at, power := powers-1, h; at >= 0; at-- {
		power.AsUint8x16().Store(&k[at])
		power = reduce(multiply(widen(power), widen(h)))
	}
}

// multiply returns the low, middle and high parts of each block's product.
func multiply(a, b archsimd.Uint64x8) (low, middle, high archsimd.Uint64x8) {
	return a.CarrylessMultiplyGrouped(0, 0, b), a.CarrylessMultiplyGrouped(0, 1, b).Xor(a.CarrylessMultiplyGrouped(1, 0, b)), a.CarrylessMultiplyGrouped(1, 1, b)
}

// reduce is Montgomery reduction, a word at a time. It returns the sum of the four blocks.
func reduce(low, middle, high archsimd.Uint64x8) archsimd.Uint64x2 {
	m := archsimd.BroadcastUint64x8(modulus)
	middle = middle.Xor(low.AsUint32x16().PermuteScalarsGrouped(2, 3, 0, 1).AsUint64x8()).Xor(low.CarrylessMultiplyGrouped(0, 0, m))
	high = high.Xor(middle.AsUint32x16().PermuteScalarsGrouped(2, 3, 0, 1).AsUint64x8()).Xor(middle.CarrylessMultiplyGrouped(0, 0, m))
	half := high.GetLo().Xor(high.GetHi())
	return half.GetLo().Xor(half.GetHi())
}

func (k *key) powersFrom(at int) archsimd.Uint64x8 {
	return k.vectorFrom(at).AsUint64x8()
}

func blocksOf(b []byte) int { return int(uint(len(b)+blockBytes-1) / blockBytes) }

// absorb returns the hash once two strings, each padded to whole blocks, and perhaps a last block have followed it. They are at most sixteen blocks.
func (k *key) absorb(sum archsimd.Uint64x2, first, second []byte, last archsimd.Uint64x2, lasts int) archsimd.Uint64x2 {
	order, at := archsimd.LoadInt8x64(&reversed), powers-blocksOf(first)-blocksOf(second)-lasts
	low, middle, high := multiply(widen(sum), k.powersFrom(at))
	for b := first; len(b)+len(second) > 0; b, second = second, nil {
		for ; len(b) > vectorBytes; b, at = b[vectorBytes:], at+4 {
			l, m, h := multiply(archsimd.LoadUint8x64Slice(b).PermuteOrZeroGrouped(order).AsUint64x8(), k.powersFrom(at))
			low, middle, high = low.Xor(l), middle.Xor(m), high.Xor(h)
		}
		l, m, h := multiply(archsimd.LoadUint8x64SlicePart(b).PermuteOrZeroGrouped(order).AsUint64x8(), k.powersFrom(at))
		low, middle, high, at = low.Xor(l), middle.Xor(m), high.Xor(h), at+blocksOf(b)
	}
	l, m, h := multiply(widen(last), k.powersFrom(powers-1))
	return reduce(low.Xor(l), middle.Xor(m), high.Xor(h))
}

// hash returns GHASH of the associated data, the ciphertext and their lengths.
func (k *key) hash(data, text []byte) archsimd.Uint8x16 {
	const most = powers * blockBytes
	var sum, none archsimd.Uint64x2
	lengths := none.SetElem(0, 8*uint64(len(text))).SetElem(1, 8*uint64(len(data)))
	for blocksOf(data)+blocksOf(text) >= powers {
		ofData := min(len(data), most)
		ofText := min(len(text), most-blocksOf(data[:ofData])*blockBytes)
		sum = k.absorb(sum, data[:ofData], text[:ofText], none, 0)
		data, text = data[ofData:], text[ofText:]
	}
	return reverse(k.absorb(sum, data, text, lengths, 1).AsUint8x16())
}
