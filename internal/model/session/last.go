package session

import (
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"

	"baton/internal/base/wire"
)

// MaxUnused is the most sessions that a LastSpend disclaims.
const MaxUnused = 8

// LastSpend is what a phone that attaches remembers of its earlier sessions.
type LastSpend struct {
	Session       ID // the last that it was served in, if that was prepaid
	CreditVersion Version
	Bytes, Open   uint64
	Unused        []ID // that it has asked for since, and was never served in
}

// Code implements wire.Coder.
func (s *LastSpend) Code(c *wire.Codec) {
	wire.Int(c, &s.Session)
	if s.Session != 0 {
		wire.Int(c, &s.CreditVersion)
		wire.Int(c, &s.Bytes)
		wire.Int(c, &s.Open)
	}
	wire.Ints(c, &s.Unused)
	if len(s.Unused) > MaxUnused {
		c.Fail()
	}
}

// SealedSpend is a LastSpend that only the home can read, so that nobody else can link the sessions. It is empty if that is.
type SealedSpend []byte

// Seal may be called once for a key.
func (s *LastSpend) Seal(root *RootKey) SealedSpend {
	if s.Session == 0 && len(s.Unused) == 0 {
		return nil
	}
	return root.spendCipher().Seal(nil, make([]byte, chacha20poly1305.NonceSize), wire.Append(nil, s), nil)
}

// Open returns what was sealed under that key, and otherwise nothing.
func (sealed SealedSpend) Open(root *RootKey) (s LastSpend) {
	if len(sealed) == 0 {
		return LastSpend{}
	}
	plain, err := root.spendCipher().Open(nil, make([]byte, chacha20poly1305.NonceSize), sealed, nil)
	if err != nil || wire.Decode(plain, &s) != nil {
		return LastSpend{}
	}
	return s
}

func (r *RootKey) spendCipher() cipher.AEAD {
	first, second := derive(r[:], 'l', 0, 0), derive(r[:], 'l', 0, 1)
	aead, _ := chacha20poly1305.New(append(first[:], second[:]...)) // the key has the right length
	return aead
}
