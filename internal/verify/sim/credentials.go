package sim

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/flynn/noise"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// All worlds share their credentials.
var (
	issued     sync.Map // of *pki.Credentials, by node and serial
	identities sync.Map // of pki.Identity, by certificate
	publicKeys sync.Map // of a node's mesh key, by its private half
)

// credentialsOf depends only on the node, and not on which were asked for before.
func credentialsOf(id session.NodeID) *pki.Credentials { return renewedCredentials(id, 0) }

func renewedCredentials(id session.NodeID, serial uint32) *pki.Credentials {
	key := [2]uint32{uint32(id), serial}
	known, ok := issued.Load(key)
	if ok {
		return known.(*pki.Credentials)
	}
	var seed [32]byte
	entropy := rand.NewChaCha8(seed)
	authority, err := pki.NewAuthority(entropy)
	if err != nil {
		panic(err)
	}
	binary.BigEndian.PutUint32(seed[:], uint32(id))
	binary.BigEndian.PutUint32(seed[4:], serial)
	entropy.Seed(seed)
	c, err := authority.Reissue(id, serial)
	if err != nil {
		panic(err)
	}
	c.HomeKey = federationtest.HomeKey
	identity, err := c.Verify(c.Certificate.Raw)
	if err != nil {
		panic(err)
	}
	identities.Store(string(c.Certificate.Raw), identity)
	publicKeys.Store([32]byte(c.MeshKey.Bytes()), identity.MeshKey[:])
	issued.Store(key, c)
	return c
}

// cheapKeys is a mesh.Asymmetric that keeps no secret. The agreed key is
// the two public keys combined, and an ephemeral key is its own public half.
type cheapKeys struct{}

func (cheapKeys) DHLen() int     { return 32 }
func (cheapKeys) DHName() string { return "cheap" }

func (cheapKeys) GenerateKeypair(entropy io.Reader) (noise.DHKey, error) {
	key := make([]byte, 32)
	_, err := io.ReadFull(entropy, key)
	return noise.DHKey{Private: key, Public: key}, err
}

func (cheapKeys) DH(private, theirs []byte) ([]byte, error) {
	ours, agreed := private, make([]byte, 32)
	public, static := publicKeys.Load([32]byte(private))
	if static {
		ours = public.([]byte)
	}
	subtle.XORBytes(agreed, ours, theirs)
	return agreed, nil
}

func (cheapKeys) Verify(certificate []byte) (pki.Identity, error) {
	identity, known := identities.Load(string(certificate))
	if !known {
		return pki.Identity{}, errors.New("the certificate was never issued")
	}
	return identity.(pki.Identity), nil
}
