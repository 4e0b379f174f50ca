package radio

import (
	"crypto/aes"
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"

	"baton/internal/base/memory"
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
func NewCipher(k session.Key) Cipher {
	// Neither constructor can fail with a key of this length.
	block, _ := aes.NewCipher(k[:])
	packets, _ := cipher.NewGCM(block)
	return Cipher{k, packets}
}

// usedOfCipher is the five cache lines, of twelve, that Go's AES-GCM reads for a record as short as voice: the round
// keys, the sizes, and the last of its table. It is only a hint, which costs time if a release of Go moves them.
var usedOfCipher = []memory.Span{{From: 0, Bytes: 184}, {From: 488, Bytes: 16}, {From: 728, Bytes: 32}}

// PrefetchCipher starts bringing an expanded key, which may be nil, into the cache.
func PrefetchCipher(c PacketCipher) { memory.PrefetchBehind(c, usedOfCipher...) }

// For readies c for a kind of record, and returns it.
func (c *Cipher) For(kind Kind) Cipher {
	if kind != KindSignal && c.Packets == nil {
		*c = NewCipher(c.Key)
	}
	return *c
}

// seal encrypts body in place, and appends the tag in the room behind it.
func (c *Cipher) seal(kind Kind, body []byte, s *scratch) {
	c.aead(kind, s).Seal(body[:0], s.nonce[:], body, s.data[:])
}

func (c *Cipher) open(kind Kind, into, sealed []byte, s *scratch) (body []byte, err error) {
	return c.aead(kind, s).Open(into, s.nonce[:], sealed, s.data[:])
}

func (c *Cipher) aead(kind Kind, s *scratch) cipher.AEAD {
	if kind != KindSignal {
		return c.For(kind).Packets
	}
	s.key = c.Key.SignalKey()
	aead, _ := chacha20poly1305.New(s.key[:]) // it cannot fail with a key of this length
	return aead
}
