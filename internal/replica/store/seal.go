package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	saltSize  = 16
	nonceSize = 12
	// sealOverhead is the salt, the nonce and the tag.
	sealOverhead = saltSize + nonceSize + 16
)

var errDamaged = errors.New("a record is damaged")

// Sealer encrypts records with AES-256-GCM, for one goroutine. Each Sealer
// derives a key of its own from a random salt and counts its nonces, so neither
// a restart nor an old disk repeats one.
type Sealer struct {
	salt  []byte
	aead  cipher.AEAD
	count uint64
}

func derive(key [32]byte, salt []byte) (cipher.AEAD, error) {
	derived, err := hkdf.Key(sha256.New, key[:], salt, "baton replica store", len(key))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// NewSealer returns a Sealer with a salt of its own.
func NewSealer(key [32]byte) (*Sealer, error) {
	s := &Sealer{salt: make([]byte, saltSize)}
	_, err := rand.Read(s.salt)
	if err == nil {
		s.aead, err = derive(key, s.salt)
	}
	return s, err
}

// Seal appends to dst a record that opens only under the same name.
func (s *Sealer) Seal(dst, name, plain []byte) []byte {
	s.count++
	dst = append(slices.Grow(dst, sealOverhead+len(plain)), s.salt...)
	dst = binary.BigEndian.AppendUint64(append(dst, 0, 0, 0, 0), s.count)
	return s.aead.Seal(dst, dst[len(dst)-nonceSize:], plain, name)
}

// Opener decrypts the records of any Sealer that had one of its keys.
type Opener struct {
	keys [][32]byte
	salt []byte // of the latest record
	aead cipher.AEAD
}

// NewOpener returns an Opener for one goroutine.
func NewOpener(keys [][32]byte) *Opener { return &Opener{keys: keys} }

// Open appends the content of record to dst.
func (o *Opener) Open(dst, name, record []byte) ([]byte, error) {
	if len(record) < sealOverhead {
		return nil, errDamaged
	}
	salt, nonce, sealed := record[:saltSize], record[saltSize:saltSize+nonceSize], record[saltSize+nonceSize:]
	if slices.Equal(salt, o.salt) {
		plain, err := o.aead.Open(dst, nonce, sealed, name)
		if err != nil {
			return nil, errDamaged
		}
		return plain, nil
	}
	for _, key := range o.keys {
		aead, err := derive(key, salt)
		if err != nil {
			return nil, err
		}
		if plain, err := aead.Open(dst, nonce, sealed, name); err == nil {
			o.salt, o.aead = slices.Clone(salt), aead
			return plain, nil
		}
	}
	return nil, errDamaged
}
