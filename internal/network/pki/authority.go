// Package pki is a federation's certificate authority and the credentials that
// it issues. A certificate binds one node to its keys, so a node can act only
// as itself. Certificates do not expire, because wall clocks decide nothing.
package pki

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/url"
	"path/filepath"
	"time"

	"baton/internal/model/session"
)

// The files of an authority's directory. A node's directory has authorityFile too.
const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
)

// Authority issues a federation's credentials.
type Authority struct {
	Certificate *x509.Certificate

	key       *ecdsa.PrivateKey
	memberKey [32]byte
	rand      io.Reader
}

// NewAuthority creates an authority. Everything that it issues is a function of what rand yields.
func NewAuthority(rand io.Reader) (*Authority, error) {
	a := &Authority{rand: rand}
	var err error
	a.key, err = newSigningKey(rand)
	if err != nil {
		return nil, err
	}
	if err := fill(rand, a.memberKey[:]); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Baton federation"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	a.Certificate, err = a.sign(template, template, &a.key.PublicKey)
	if err != nil {
		return nil, err
	}
	return a, nil
}

// Issue makes a node's first credentials.
func (a *Authority) Issue(node session.NodeID) (*Credentials, error) { return a.Reissue(node, 0) }

// Reissue makes credentials with a serial, by which the federation file tells them from the node's earlier ones.
func (a *Authority) Reissue(node session.NodeID, serial uint32) (*Credentials, error) {
	if node.Core() == 0 {
		return nil, fmt.Errorf("cannot issue credentials to node %v: cores count from 1", node)
	}
	c := &Credentials{Node: node, Serial: serial, Authority: a.Certificate, MemberKey: a.memberKey}
	var err error
	c.Key, err = newSigningKey(a.rand)
	if err != nil {
		return nil, err
	}
	var meshSecret [32]byte
	if err := errors.Join(fill(a.rand, meshSecret[:]), fill(a.rand, c.StorageKey[:])); err != nil {
		return nil, err
	}
	c.MeshKey, err = ecdh.X25519().NewPrivateKey(meshSecret[:])
	if err != nil {
		return nil, err
	}
	c.Certificate, err = a.sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: node.String()},
		URIs:     []*url.URL{Identity{node, serial, [32]byte(c.MeshKey.PublicKey().Bytes())}.uri()},
		KeyUsage: x509.KeyUsageDigitalSignature,
	}, a.Certificate, &c.Key.PublicKey)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Occasion is why a node gets a storage key.
type Occasion string

// These are part of the keys, so they must never change.
const (
	Joining  Occasion = "joining"   // it is added to a federation
	Renewal  Occasion = "renewal"   // its serial rises
	KeysLost Occasion = "keys lost" // its serial stays
)

// StorageKey returns a node's key for an occasion. Every copy of the authority returns the same, so none needs to know what another has issued.
func (a *Authority) StorageKey(node session.NodeID, serial uint32, on Occasion) ([32]byte, error) {
	secret, err := a.key.Bytes()
	if err != nil {
		return [32]byte{}, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("baton storage key %d %d %s", node, serial, on), 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}

func (a *Authority) sign(template, parent *x509.Certificate, subject *ecdsa.PublicKey) (*x509.Certificate, error) {
	var serial [16]byte
	if err := fill(a.rand, serial[:]); err != nil {
		return nil, err
	}
	template.SerialNumber = new(big.Int).SetBytes(serial[:])
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // "no expiry", RFC 5280 clause 4.1.2.5
	// With no source of randomness, ECDSA signs deterministically (RFC 6979).
	der, err := x509.CreateCertificate(nil, template, parent, subject, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// newSigningKey draws the key itself, because ecdsa.GenerateKey ignores its reader.
func newSigningKey(rand io.Reader) (key *ecdsa.PrivateKey, err error) {
	var scalar [32]byte
	for range 4 { // one draw in 2^32 is out of range
		if err := fill(rand, scalar[:]); err != nil {
			return nil, err
		}
		key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
		if err == nil {
			return key, nil
		}
	}
	return nil, fmt.Errorf("make a key: %w", err)
}

func fill(rand io.Reader, secret []byte) error {
	if _, err := io.ReadFull(rand, secret); err != nil {
		return fmt.Errorf("read random bytes: %w", err)
	}
	return nil
}

// Save writes the authority into dir, which it creates if need be.
func (a *Authority) Save(dir string) error {
	if err := writeKeys(filepath.Join(dir, authorityKeyFile), a.key, a.secrets()); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(dir, authorityFile), a.Certificate)
}

func (a *Authority) secrets() []secret { return []secret{{memberLabel, &a.memberKey}} }

// LoadAuthority reads what Save wrote. The authority then issues from the system's randomness.
func LoadAuthority(dir string) (*Authority, error) {
	a := &Authority{rand: cryptorand.Reader}
	var err error
	a.Certificate, err = readCertificate(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, err
	}
	a.key, err = readKeys(filepath.Join(dir, authorityKeyFile), a.Certificate, a.secrets())
	if err != nil {
		return nil, err
	}
	return a, nil
}
