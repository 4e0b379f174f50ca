package admin

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"

	"baton/internal/model/session"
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

// SealKeys makes SubscriberInfo.SealedKeys.
func (s KeySealer) SealKeys(imsi session.IMSI, k, opc [16]byte) []byte {
	return s.aead.Seal(nil, nil, append(k[:], opc[:]...), imsi[:])
}

// OpenKeys is the inverse of SealKeys.
func (s KeySealer) OpenKeys(imsi session.IMSI, sealed []byte) (k, opc [16]byte, err error) {
	plain, err := s.aead.Open(nil, nil, sealed, imsi[:])
	if err != nil || len(plain) != 32 {
		return k, opc, errors.New("the keys were sealed by another federation's homes, or are damaged")
	}
	return [16]byte(plain[:16]), [16]byte(plain[16:]), nil
}
