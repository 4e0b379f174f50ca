package session

import (
	"io"
	"math/rand/v2"
)

// NewRandom returns a cryptographically strong generator seeded from r. It
// panics if r fails, which crypto/rand.Reader does not.
func NewRandom(r io.Reader) *rand.ChaCha8 {
	var seed [32]byte
	if _, err := io.ReadFull(r, seed[:]); err != nil {
		panic("no randomness: " + err.Error())
	}
	return rand.NewChaCha8(seed)
}
