package admin

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"

	"baton/internal/base/wire"
)

// KeySealer protects SIM keys on their way into a backup. Only homes hold its key.
type KeySealer struct{ aead cipher.AEAD }

// NewKeySealer returns a sealer under the homes' backup key.
func NewKeySealer(backupKey [32]byte) KeySealer {
	// Neither constructor can fail with a key of this length.
	block, _ := aes.NewCipher(backupKey[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return KeySealer{aead}
}

// SealKeys makes SubscriberInfo.SealedKeys of a subscriber's IMSI, K, OPc and TopUps.
func (s KeySealer) SealKeys(sub *Subscriber) []byte {
	return s.aead.Seal(nil, nil, wire.Append(nil, (*sealed)(sub)), sub.IMSI[:])
}

// OpenKeys is the inverse of SealKeys. It needs the subscriber's IMSI, and fills in the rest.
func (s KeySealer) OpenKeys(sub *Subscriber, keys []byte) error {
	plain, err := s.aead.Open(nil, nil, keys, sub.IMSI[:])
	if err != nil || wire.Decode(plain, (*sealed)(sub)) != nil {
		return errors.New("the keys were sealed by another federation's homes, or are damaged")
	}
	return nil
}

// textsLabel is no IMSI, so neither kind of sealed data passes for the other.
var textsLabel = []byte("texts")

// SealTexts keeps a page of texts from whoever takes the backup.
func (s KeySealer) SealTexts(page *LoadTexts) []byte {
	return s.aead.Seal(nil, nil, wire.Append(nil, page), textsLabel)
}

// OpenTexts is the inverse of SealTexts.
func (s KeySealer) OpenTexts(page *LoadTexts, sealed []byte) error {
	plain, err := s.aead.Open(nil, nil, sealed, textsLabel)
	if err != nil || wire.Decode(plain, page) != nil {
		return errors.New("the texts were sealed by another federation's homes, or are damaged")
	}
	return nil
}

// sealed is the part of a subscriber that is sealed.
type sealed Subscriber

func (s *sealed) Code(c *wire.Codec) {
	c.Fixed(s.K[:])
	c.Fixed(s.OPc[:])
	if len(s.TopUps) > 0 || c.Reading() && c.More() {
		wire.List(c, &s.TopUps, (*PastTopUp).Code)
	}
}
