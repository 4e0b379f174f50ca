package pki

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"baton/internal/model/session"
)

const (
	certificateFile = "node.crt"
	keyFile         = "node.key"
	uriScheme       = "baton"
)

// Credentials is everything secret that one node holds.
type Credentials struct {
	Node        session.NodeID
	Serial      uint32
	Authority   *x509.Certificate
	Certificate *x509.Certificate
	Key         *ecdsa.PrivateKey // the certificate's own
	MeshKey     *ecdh.PrivateKey  // X25519, for the mesh's handshake; the certificate names its public half

	// MemberKey is shared by all nodes. It shows that a datagram comes from some
	// member, so that outsiders can cause no work. It proves no node's identity,
	// and the mesh stops believing it once any credentials have ended.
	MemberKey  [32]byte
	StorageKey [32]byte // seals this node's disk
	HomeKey    [32]byte // the SUCI private key; zero except on ground nodes
	BackupKey  [32]byte // seals backups; zero except on ground nodes

	// FormerStorageKeys open what the node wrote before its credentials were renewed.
	FormerStorageKeys [][32]byte
}

// Identity is what a certificate vouches for.
type Identity struct {
	Node    session.NodeID
	Serial  uint32
	MeshKey [32]byte
}

func (id Identity) uri() *url.URL {
	opaque := fmt.Sprintf("%d:%s", id.Node, base64.RawURLEncoding.EncodeToString(id.MeshKey[:]))
	if id.Serial > 0 {
		opaque += fmt.Sprint(":", id.Serial)
	}
	return &url.URL{Scheme: uriScheme, Opaque: opaque}
}

// Verify checks that this federation's authority issued a certificate, given in DER, to a node.
func (c *Credentials) Verify(der []byte) (Identity, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return Identity{}, err
	}
	if err := cert.CheckSignatureFrom(c.Authority); err != nil {
		return Identity{}, fmt.Errorf("the certificate is not from this federation's authority: %w", err)
	}
	if len(cert.URIs) == 1 && cert.URIs[0].Scheme == uriScheme {
		number, text, _ := strings.Cut(cert.URIs[0].Opaque, ":")
		text, serialText, _ := strings.Cut(text, ":")
		serial, serialErr := strconv.ParseUint(cmp.Or(serialText, "0"), 10, 32)
		node, nodeErr := strconv.ParseUint(number, 10, 32)
		key, keyErr := base64.RawURLEncoding.DecodeString(text)
		if nodeErr == nil && serialErr == nil && keyErr == nil && len(key) == 32 {
			return Identity{session.NodeID(node), uint32(serial), [32]byte(key)}, nil
		}
	}
	return Identity{}, errors.New("the certificate names no node")
}

func (c *Credentials) secrets(meshSecret *[32]byte) []secret {
	secrets := []secret{
		{"BATON MESH KEY", meshSecret},
		{memberLabel, &c.MemberKey},
		{"BATON STORAGE KEY", &c.StorageKey},
		{"BATON HOME KEY", &c.HomeKey},
		{"BATON BACKUP KEY", &c.BackupKey},
	}
	for i := range c.FormerStorageKeys {
		secrets = append(secrets, secret{fmt.Sprint(formerLabel, i+1), &c.FormerStorageKeys[i]})
	}
	return secrets
}

// Save writes the credentials into dir, which it creates if need be.
func (c *Credentials) Save(dir string) error {
	if err := writeKeys(filepath.Join(dir, keyFile), c.Key, c.secrets((*[32]byte)(c.MeshKey.Bytes()))); err != nil {
		return err
	}
	if err := writeCertificate(filepath.Join(dir, certificateFile), c.Certificate); err != nil {
		return err
	}
	return writeCertificate(filepath.Join(dir, authorityFile), c.Authority)
}

// Load reads what Save wrote, and checks that the files belong together.
func Load(dir string) (*Credentials, error) {
	c := &Credentials{}
	var err error
	c.Authority, err = readCertificate(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, err
	}
	certificatePath, keyPath := filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile)
	c.Certificate, err = readCertificate(certificatePath)
	if err != nil {
		return nil, err
	}
	id, err := c.Verify(c.Certificate.Raw)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, err)
	}
	c.Node, c.Serial = id.Node, id.Serial
	blocks, err := readBlocks(keyPath)
	if err != nil {
		return nil, err
	}
	for label := range blocks {
		if strings.HasPrefix(label, formerLabel) {
			c.FormerStorageKeys = append(c.FormerStorageKeys, [32]byte{})
		}
	}
	var meshSecret [32]byte
	c.Key, err = readKeys(keyPath, c.Certificate, c.secrets(&meshSecret))
	if err != nil {
		return nil, err
	}
	c.MeshKey, err = ecdh.X25519().NewPrivateKey(meshSecret[:])
	if err != nil {
		return nil, err
	}
	if [32]byte(c.MeshKey.PublicKey().Bytes()) != id.MeshKey {
		return nil, fmt.Errorf("%s: the mesh key is not the one in %s", keyPath, certificateFile)
	}
	return c, nil
}
