package radio

import (
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"

	"baton/internal/base/gcm"
	"baton/internal/model/session"
)

// Cipher protects records under one epoch's key.
//
// Packets are sealed with AES-128-GCM, which is the quicker once its key has been expanded. But an expanded key is twice
// the size of a session, and most phones send only signals, seconds apart. Those are sealed with ChaCha20-Poly1305, which has nothing to expand.
type Cipher struct {
	Key     session.Key
	Packets PacketCipher // may be nil until there is a packet
}

// PacketCipher is an expanded key.
type PacketCipher = cipher.AEAD

// NewCipher expands a key.
func NewCipher(k session.Key) Cipher { return Cipher{k, gcm.New([16]byte(k))} }

// PrefetchCipher starts bringing an expanded key, which may be nil, into the cache.
func PrefetchCipher(c PacketCipher) { gcm.Prefetch(c) }

// For readies c for a kind of record, and returns it.
func (c *Cipher) For(kind Kind) Cipher {
	if kind != KindSignal && c.Packets == nil {
		*c = NewCipher(c.Key)
	}
	return *c
}

func (c *Cipher) aead(kind Kind, s *scratch) cipher.AEAD {
	if kind != KindSignal {
		return c.For(kind).Packets
	}
	s.key = c.Key.SignalKey()
	aead, _ := chacha20poly1305.New(s.key[:]) // it cannot fail with a key of this length
	return aead
}
