package checksum

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
)

func TestEveryLengthAgreesWithTheRFC(t *testing.T) {
	random := make([]byte, 1500)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // it never fails
	for _, text := range [][]byte{random, make([]byte, 300), bytes.Repeat([]byte{0xff}, 300)} {
		for _, start := range []uint64{0, 1, 0xffff, 0x123456789abc, math.MaxUint64} {
			plain := start>>32 + start&0xffffffff
			for i, b := range text {
				plain += uint64(b) << (8 - 8*(i%2))
				for plain > 0xffff {
					plain = plain>>16 + plain&0xffff
				}
				if got := Sum(text[:i+1], start); uint64(got) != plain {
					t.Fatalf("%d bytes from %#x sum to %#x, want %#x", i+1, start, got, plain)
				}
			}
		}
	}
}

func BenchmarkSum(b *testing.B) {
	packet := make([]byte, 1280)
	for b.Loop() {
		Sum(packet, 0)
	}
}
