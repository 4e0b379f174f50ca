// Package gcm is the AES-GCM of the mesh and the radio. On an x86 processor with VAES it is this package's assembly, and elsewhere
// the standard library's. The two say the same on the wire. FIPS mode keeps to the standard library. See journal/vector-gcm.md.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"

	"baton/internal/base/memory"
)

// New expands a key of 16 or 32 bytes, for nonces of 12. A message may be sealed or opened in place, but its two forms may not overlap otherwise.
// What a failed Open leaves in its place is not defined.
func New[K [16]byte | [32]byte](key K) cipher.AEAD {
	var room [32]byte
	for i := range len(key) {
		room[i] = key[i]
	}
	return kind.expand(room[:len(key)])
}

// Prefetch starts bringing in the parts of an expanded 16-byte key, which may be nil, that a message as short as voice needs.
func Prefetch(c cipher.AEAD) { memory.PrefetchBehind(&c, kind.lines) }

// implementation is a way to expand keys, and a bit for each of those cache lines.
type implementation struct {
	expand func(key []byte) cipher.AEAD
	lines  uint64
}

// standard reads its round keys, its sizes and the last of its table. That is only a hint, which costs time if a release of Go moves them.
var standard = implementation{expandStandard, 1<<0 | 1<<1 | 1<<2 | 1<<7 | 1<<11}

// expandStandard cannot fail with a key of either length: the program does not start under fips140=only.
func expandStandard(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
}
