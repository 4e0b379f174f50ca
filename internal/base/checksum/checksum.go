// Package checksum is the Internet checksum of RFC 1071.
package checksum

import (
	"encoding/binary"
	"math/bits"
)

// Sum adds bytes to a sum of big-endian words, and folds it.
//
// It adds little-endian words and swaps the result, which RFC 1071 section 2(B) allows. Each addition then reads straight from memory.
func Sum(b []byte, start uint64) uint16 {
	le, total := binary.LittleEndian, bits.ReverseBytes64(start)
	for ; len(b) >= 64; b = b[64:] {
		// A line has a sum of its own, so that the processor can work on several at once.
		line, carry := bits.Add64(le.Uint64(b), le.Uint64(b[8:]), 0)
		line, carry = bits.Add64(line, le.Uint64(b[16:]), carry)
		line, carry = bits.Add64(line, le.Uint64(b[24:]), carry)
		line, carry = bits.Add64(line, le.Uint64(b[32:]), carry)
		line, carry = bits.Add64(line, le.Uint64(b[40:]), carry)
		line, carry = bits.Add64(line, le.Uint64(b[48:]), carry)
		line, carry = bits.Add64(line, le.Uint64(b[56:]), carry)
		total, carry = bits.Add64(total, line, carry)
		total, _ = bits.Add64(total, 0, carry)
	}
	total = total>>32 + total&0xffffffff
	for ; len(b) >= 8; b = b[8:] {
		total += uint64(le.Uint32(b)) + uint64(le.Uint32(b[4:]))
	}
	for ; len(b) >= 2; b = b[2:] {
		total += uint64(le.Uint16(b))
	}
	if len(b) == 1 {
		total += uint64(b[0])
	}
	// A word plus itself, turned by half, has the ones' complement sum of its halves in the upper one.
	half := uint32((total + bits.RotateLeft64(total, 32)) >> 32)
	return bits.ReverseBytes16(uint16((half + bits.RotateLeft32(half, 16)) >> 16))
}
