package gcm

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// needVectors skips a test that would compare the standard library with itself.
func needVectors(t *testing.T) {
	t.Helper()
	if kind.lines == standard.lines {
		t.Skip("it needs a processor with VAES")
	}
}

func unhex(t *testing.T, s string) []byte {
	t.Helper()
	b, err := hex.DecodeString(s)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// The cases are 1, 2, 4, 13, 14 and 16 of McGrew and Viega's specification of GCM.
func TestThePublishedVectors(t *testing.T) {
	const (
		zeros = "00000000000000000000000000000000"
		key   = "feffe9928665731c6d6a8f9467308308"
		nonce = "cafebabefacedbaddecaf888"
		plain = "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a721c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39"
		data  = "feedfacedeadbeeffeedfacedeadbeefabaddad2"
	)
	for _, c := range []struct{ key, nonce, plain, data, tag string }{
		{zeros, zeros[:24], "", "", "58e2fccefa7e3061367f1d57a4e7455a"},
		{zeros, zeros[:24], zeros, "", "ab6e47d42cec13bdf53a67b21257bddf"},
		{key, nonce, plain, data, "5bc94fbc3221a5db94fae95ae7121a47"},
		{zeros + zeros, zeros[:24], "", "", "530f8afbc74536b9a963b4f1c4cb738b"},
		{zeros + zeros, zeros[:24], zeros, "", "d0d1c8a799996bf0265b98b5d48ab919"},
		{key + key, nonce, plain, data, "76fc6ece0f4e1768cddf8853bb2d551b"},
	} {
		sealed := kind.expand(unhex(t, c.key)).Seal(nil, unhex(t, c.nonce), unhex(t, c.plain), unhex(t, c.data))
		if tag := hex.EncodeToString(sealed[len(c.plain)/2:]); tag != c.tag {
			t.Errorf("under %s the tag is %s, want %s", c.key, tag, c.tag)
		}
	}
}

// agree seals in place between guard bytes, opens in place, and opens with one bit changed.
func agree(t *testing.T, seed uint64, long bool, size, dataSize int) {
	t.Helper()
	random, all := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}), make([]byte, 32+12+dataSize+size)
	_, _ = random.Read(all) // it never fails
	key, nonce, data, plain := all[:16], all[32:44], all[44:44+dataSize], all[44+dataSize:]
	c := New([16]byte(key))
	if long {
		key, c = all[:32], New([32]byte(all))
	}
	guard := bytes.Repeat([]byte{0xa5}, 64)
	room := slices.Concat(guard, plain, make([]byte, 16), guard)
	sealed := c.Seal(room[:64], nonce, room[64:64+size], data)[64:]
	if want := slices.Concat(guard, expandStandard(key).Seal(nil, nonce, plain, data), guard); !bytes.Equal(room, want) {
		t.Fatalf("%d bytes with %d of data are sealed wrongly under a key of %d", size, dataSize, len(key))
	}
	forged := slices.Concat(nonce, data, sealed)
	forged[random.Uint64()%uint64(len(forged))] ^= 1 << (random.Uint64() % 8)
	if _, err := c.Open(nil, forged[:12], forged[12+dataSize:], forged[12:12+dataSize]); err == nil {
		t.Fatalf("a forgery of %d bytes with %d of data opens", size, dataSize)
	}
	if opened, err := c.Open(sealed[:0], nonce, sealed, data); err != nil || !bytes.Equal(opened, plain) || !bytes.HasSuffix(room, guard) {
		t.Fatalf("%d bytes with %d of data do not come back: %v", size, dataSize, err)
	}
}

func TestEveryLengthAgreesWithTheStandardLibrary(t *testing.T) {
	needVectors(t)
	for size := range 1500 {
		for _, dataSize := range []int{0, 14, 32, size % 300} {
			agree(t, uint64(size), false, size, dataSize)
			agree(t, uint64(size), true, size, dataSize)
		}
	}
	for size := range 16 {
		if _, err := New([16]byte{}).Open(nil, make([]byte, 12), make([]byte, size), nil); err == nil {
			t.Errorf("%d bytes open", size)
		}
	}
}

// fenced returns a page between two that may not be touched.
func fenced(t *testing.T) []byte {
	t.Helper()
	size := unix.Getpagesize()
	all, err := unix.Mmap(-1, 0, 3*size, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(all) })
	page := all[size : 2*size : 2*size]
	if err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return page
}

func TestNoByteOutsideAMessageIsRead(t *testing.T) {
	c, nonces, texts, datas := New([16]byte{1}), fenced(t), fenced(t), fenced(t)
	first := func(page []byte, n int) []byte { return page[:n] }
	last := func(page []byte, n int) []byte { return page[len(page)-n:] }
	for size := range 300 {
		for _, part := range []func([]byte, int) []byte{first, last} {
			nonce, data := part(nonces, 12), part(datas, size)
			sealed := c.Seal(nil, nonce, part(texts, size), data)
			if _, err := c.Open(part(texts, size)[:0], nonce, sealed, data); err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			}
		}
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	c, nonce, data := New([16]byte{1}), make([]byte, 12), make([]byte, 47)
	all := slices.Concat(nonce, data, c.Seal(nil, nonce, make([]byte, 255), data))
	for bit := range 8 * len(all) {
		forged := slices.Clone(all)
		forged[bit/8] ^= 1 << (bit % 8)
		if _, err := c.Open(nil, forged[:12], forged[12+len(data):], forged[12:12+len(data)]); err == nil {
			t.Fatalf("it opens with bit %d changed", bit)
		}
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	f.Add(uint64(1), true, uint16(5000), uint16(600)) // the counter passes one byte
	f.Add(uint64(2), false, uint16(65535), uint16(33))
	f.Fuzz(func(t *testing.T, seed uint64, long bool, size, dataSize uint16) {
		needVectors(t)
		agree(t, seed, long, int(size), int(dataSize))
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	for size, key := range map[int][]byte{90: make([]byte, 16), 1400: make([]byte, 32)} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, plain, room, opened, data := kind.expand(key), make([]byte, size), make([]byte, 0, size+16), make([]byte, 0, size), make([]byte, 32)
			for b.Loop() {
				if _, err := c.Open(opened, data[:12], c.Seal(room, data[:12], plain, data), data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
