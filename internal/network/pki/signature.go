package pki

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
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
		return errors.New("the file is not signed by this federation's authority")
	}
	return nil
}
