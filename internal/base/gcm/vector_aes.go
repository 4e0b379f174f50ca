//go:build goexperiment.simd && amd64

package gcm

import (
	"encoding/binary"
	"math/bits"
	"simd/archsimd"
)

var (
	// These pick the first block of a vector, or the last, for all four.
	firstBlock = [16]uint32{0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3}
	lastBlock  = [16]uint32{12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15}

	// A counter is kept little-endian in the last word of its block. The tag's is 1, and the text's begin at 2.
	firstCounts = [16]uint32{3: 1, 7: 2, 11: 3, 15: 4}
	oneMore     = [16]uint32{3: 1, 7: 1, 11: 1, 15: 1}
	fourMore    = [16]uint32{3: 4, 7: 4, 11: 4, 15: 4}
	bigEndian   = inEachBlock([blockBytes]int8{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 15, 14, 13, 12})
)

func inEachBlock(order [blockBytes]int8) (all [vectorBytes]int8) {
	for i := range all {
		all[i] = order[i%blockBytes]
	}
	return all
}

// expandRounds is the key expansion of FIPS 197, section 5.2.
func (k *key) expandRounds(secret []byte, rounds int) {
	words, length, constant := make([]byte, 15*blockBytes), len(secret)/4, uint32(1)
	copy(words, secret)
	for i := length; i < 4*(rounds+1); i++ {
		w := binary.LittleEndian.Uint32(words[4*(i-1):])
		switch {
		case i%length == 0:
			w = substitute(bits.RotateLeft32(w, -8)) ^ constant
			constant = constant<<1 ^ constant>>7*0x11b
		case length == 8 && i%length == 4:
			w = substitute(w)
		}
		binary.LittleEndian.PutUint32(words[4*i:], w^binary.LittleEndian.Uint32(words[4*(i-length):]))
	}
	for i := range rounds + 1 {
		copy(k[powers+i][:], words[i*blockBytes:])
	}
}

// substitute is SubWord. With the same word in every column, a last round shifts nothing.
func substitute(w uint32) uint32 {
	return archsimd.BroadcastUint32x4(w).AsUint8x16().AESEncryptLastRound(archsimd.Uint32x4{}).AsUint32x4().GetElem(0)
}

func (k *key) round(i int) archsimd.Uint8x16 {
	return archsimd.LoadUint8x16(&k[powers+i])
}

// roundInEach returns a round key in all four blocks. It reads the vector that ends with that key.
func (k *key) roundInEach(i int, last archsimd.Uint32x16) archsimd.Uint32x16 {
	return k.vectorFrom(powers + i - 3).AsUint32x16().Permute(last)
}

func (k *key) encrypt(rounds int, block archsimd.Uint8x16) archsimd.Uint8x16 {
	block = block.Xor(k.round(0))
	for i := 1; i < rounds; i++ {
		block = block.AESEncryptOneRound(k.round(i).AsUint32x4())
	}
	return block.AESEncryptLastRound(k.round(rounds).AsUint32x4())
}

// countersOf returns a nonce's first four counter blocks.
func countersOf(nonce []byte) archsimd.Uint32x16 {
	if len(nonce) != nonceBytes {
		panic("gcm: a nonce has 12 bytes")
	}
	return archsimd.LoadUint8x64SlicePart(nonce).AsUint32x16().Permute(archsimd.LoadUint32x16(&firstBlock)).Add(archsimd.LoadUint32x16(&firstCounts))
}

func (k *key) tagMask(rounds int, counters archsimd.Uint32x16) archsimd.Uint8x16 {
	return k.encrypt(rounds, counters.AsUint8x64().PermuteOrZeroGrouped(archsimd.LoadInt8x64(&bigEndian)).GetLo().GetLo())
}

// stream encrypts or decrypts in counter mode, four vectors at a time while it has them, and then two.
func (k *key) stream(rounds int, counters archsimd.Uint32x16, out, in []byte) {
	order, step, last := archsimd.LoadInt8x64(&bigEndian), archsimd.LoadUint32x16(&fourMore), archsimd.LoadUint32x16(&lastBlock)
	counters = counters.Add(archsimd.LoadUint32x16(&oneMore))
	at := 0
	for ; at+4*vectorBytes <= len(in); at += 4 * vectorBytes {
		from, to := (*[4 * vectorBytes]byte)(in[at:]), (*[4 * vectorBytes]byte)(out[at:])
		whitening := k.roundInEach(0, last).AsUint8x64()
		a := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		b := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		c := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		d := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		for i := 1; i < rounds; i++ {
			round := k.roundInEach(i, last)
			a, b, c, d = a.AESEncryptOneRound(round), b.AESEncryptOneRound(round), c.AESEncryptOneRound(round), d.AESEncryptOneRound(round)
		}
		round := k.roundInEach(rounds, last)
		a.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64Slice(from[:])).StoreSlice(to[:])
		b.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64Slice(from[vectorBytes:])).StoreSlice(to[vectorBytes:])
		c.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64Slice(from[2*vectorBytes:])).StoreSlice(to[2*vectorBytes:])
		d.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64Slice(from[3*vectorBytes:])).StoreSlice(to[3*vectorBytes:])
	}
	for ; at < len(in); at += 2 * vectorBytes {
		whitening := k.roundInEach(0, last).AsUint8x64()
		a := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		b := counters.AsUint8x64().PermuteOrZeroGrouped(order).Xor(whitening)
		counters = counters.Add(step)
		for i := 1; i < rounds; i++ {
			round := k.roundInEach(i, last)
			a, b = a.AESEncryptOneRound(round), b.AESEncryptOneRound(round)
		}
		round := k.roundInEach(rounds, last)
		a.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64SlicePart(in[at:])).StoreSlicePart(out[at:])
		if second := at + vectorBytes; second < len(in) {
			b.AESEncryptLastRound(round).Xor(archsimd.LoadUint8x64SlicePart(in[second:])).StoreSlicePart(out[second:])
		}
	}
}
