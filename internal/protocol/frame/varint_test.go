package frame

import (
	"encoding/binary"
	"testing"
)

func TestAVarintKeepsItsNumberAndIsAsShortAsTheUsualKind(t *testing.T) {
	for shift := range 57 {
		for _, n := range []uint64{1<<shift - 1, min(uint64(1)<<shift, maxVarint), maxVarint / 3 >> shift} {
			b := appendVarint(nil, n)
			followed := append(b[:len(b):len(b)], 0xff, 0xff)
			got, at := headOf(followed, new(head)).varint(0)
			if got != n || int(at) != len(b) || len(b) != len(binary.AppendUvarint(nil, n)) {
				t.Errorf("%#x is written as %x, and read as %#x of %d bytes", n, b, got, at)
			}
			if _, at = headOf(b[:len(b)-1], new(head)).varint(0); after(b[:len(b)-1], at) != nil {
				t.Errorf("%#x is read without its last byte", n)
			}
		}
	}
}
