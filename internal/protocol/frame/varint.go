package frame

import (
	"encoding/binary"
	"math/bits"
)

// Every hop reads and writes several numbers for each frame, so they are coded to need no loop. A varint is 1 to 8
// bytes, little-endian. Its lowest set bit says how many, and the number follows that bit. It is as short as a varint of Protocol Buffers.

// maxVarint is the greatest number that a varint holds.
const maxVarint = 1<<56 - 1

var le = binary.LittleEndian

// appendVarint may write to seven bytes beyond what it appends. A greater number than maxVarint counts as that.
func appendVarint(b []byte, n uint64) []byte {
	if n < 1<<7 {
		return append(b, byte(n<<1|1))
	}
	return appendLongVarint(b, min(n, maxVarint))
}

func appendLongVarint(b []byte, n uint64) []byte {
	more := uint(bits.Len64(n|1)-1) * 37 >> 8 // bytes after the first: a division by seven
	return le.AppendUint64(b, (n<<1|1)<<(more&7))[:uint(len(b))+1+more]
}

// headBytes is the most that the fields of an origin take, or those of a packet.
const headBytes = 32

// head is the start of some bytes, in which a word can be read at any place without a check of bounds.
type head [headBytes + 8]byte

// headOf uses spare, which is zeros, if b is too short.
func headOf(b []byte, spare *head) *head {
	if len(b) >= len(spare) {
		return (*head)(b)
	}
	copy(spare[:], b)
	return spare
}

var lowBytes = [...]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// varint returns the number at a place, and the place after it. The caller checks the last such place with after.
func (h *head) varint(at uint) (n uint64, next uint) {
	w := le.Uint64(h[at%headBytes:])
	length := uint(bits.TrailingZeros64(w|0x80))%8 + 1
	return w & lowBytes[length] >> length, at + length
}

// after returns what follows the fields of b's head. That is nil if they went beyond it or its head.
func after(b []byte, at uint) []byte {
	if at > min(uint(len(b)), headBytes) {
		return nil
	}
	return b[at:]
}
