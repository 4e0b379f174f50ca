package text

import (
	"crypto/cipher"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A phone of 0.7.0 that no core serves sends a Sealed in clear, and a core of that release logged it and answered Carried.
// Cores now ignore one, but their logs and streams may still have some.

// Stowed is Handed for a phone that no core serves.
type Stowed struct {
	Sealed  Sealed
	Radio   session.Endpoint
	UnixMs  int64
	Carrier uint8
}

// Code implements wire.Coder.
func (m *Stowed) Code(c *wire.Codec) {
	m.Sealed.Code(c)
	wire.Int(c, &m.Radio)
	wire.Int(c, &m.UnixMs)
	wire.Int(c, &m.Carrier)
}

// Sealed is a part that only the home can read, under the report key of the phone's last session.
type Sealed struct {
	Session session.ID
	ID      ID
	Bytes   string
}

// Code implements wire.Coder.
func (m *Sealed) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	m.ID.Code(c)
	c.String(&m.Bytes)
}

// cipherFor returns the cipher and the nonce of a part. An ID names one content, so it can be the nonce.
func cipherFor(key session.Key, id ID) (cipher.AEAD, []byte) {
	derived := key.SignalKey()
	aead, _ := chacha20poly1305.New(derived[:]) // it cannot fail with a key of this length
	return aead, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, id.Run), id.Number)
}

// Seal protects a part.
func Seal(id session.ID, key session.Key, p *Part) *Sealed {
	aead, nonce := cipherFor(key, p.ID)
	return &Sealed{id, p.ID, string(aead.Seal(nil, nonce, wire.Append(nil, p), nil))}
}

// Open returns the part, and whether it was sealed under that key.
func (m *Sealed) Open(key session.Key) (p Part, ok bool) {
	aead, nonce := cipherFor(key, m.ID)
	plain, err := aead.Open(nil, nonce, []byte(m.Bytes), nil)
	ok = err == nil && wire.Decode(plain, &p) == nil
	return p, ok
}

// Carried says that a core has logged a Sealed. It shares no key with the phone, so nothing proves this.
type Carried struct{ ID ID }

// Code implements wire.Coder.
func (m *Carried) Code(c *wire.Codec) { m.ID.Code(c) }
