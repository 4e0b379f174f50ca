package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
)

// fileLabel precedes what is signed, so that a file's signature is no certificate's.
const fileLabel = "Baton federation file\x00"

// SignFile vouches for the text of a federation file, or of its tokens. Neither reads as the other.
func (a *Authority) SignFile(text string) ([]byte, error) {
	digest := sha256.Sum256([]byte(fileLabel + text))
	return ecdsa.SignASN1(a.rand, a.key, digest[:])
}

// VerifyFile fails unless this federation's authority gave that signature to the text.
func (c *Credentials) VerifyFile(text string, signature []byte) error {
	if c.Authority.CheckSignature(x509.ECDSAWithSHA256, []byte(fileLabel+text), signature) != nil {
		return errNotSigned
	}
	return nil
}

var errNotSigned = errors.New("the file is not signed by this federation's authority")

// PublicKey is an authority's key for those who have no credentials: a P-256 point, uncompressed, in hex.
type PublicKey string

// PublicKey returns the authority's.
func (a *Authority) PublicKey() PublicKey {
	point, _ := a.key.PublicKey.Bytes() // the key is on its curve
	return PublicKey(hex.EncodeToString(point))
}

// VerifyFile is as Credentials.VerifyFile.
func (k PublicKey) VerifyFile(text string, signature []byte) error {
	point, _ := hex.DecodeString(string(k)) // what is left of bad hex does not parse
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	digest := sha256.Sum256([]byte(fileLabel + text))
	if err != nil || !ecdsa.VerifyASN1(key, digest[:], signature) {
		return errNotSigned
	}
	return nil
}
