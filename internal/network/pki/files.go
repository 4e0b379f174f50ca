package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"baton/internal/base/durable"
)

// format is the version of a key file. It is a header of each block that is Baton's own.
const format = "1"

const (
	certificateLabel = "CERTIFICATE"
	privateKeyLabel  = "PRIVATE KEY"
	memberLabel      = "BATON MEMBER KEY"
	formerLabel      = "BATON FORMER STORAGE KEY " // and its number
)

// secret is one 32-byte block of a key file.
type secret struct {
	label string
	value *[32]byte
}

func writeCertificate(path string, cert *x509.Certificate) error {
	return replace(path, pem.EncodeToMemory(&pem.Block{Type: certificateLabel, Bytes: cert.Raw}))
}

func writeKeys(path string, key *ecdsa.PrivateKey, secrets []secret) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: privateKeyLabel, Bytes: der})
	for _, s := range secrets {
		block := &pem.Block{Type: s.label, Headers: map[string]string{"Format": format}, Bytes: s.value[:]}
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return replace(path, text)
}

// replace writes a file that only its owner can read, all at once or not at all.
func replace(path string, text []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// readBlocks returns the PEM blocks of a file by label.
func readBlocks(path string) (map[string]pem.Block, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks := map[string]pem.Block{}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks[block.Type] = *block
	}
	return blocks, nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	blocks, err := readBlocks(path)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(blocks[certificateLabel].Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s holds no certificate in PEM: %w", path, err)
	}
	return cert, nil
}

// readKeys fills in the secrets and returns the private key, which must be that of cert.
func readKeys(path string, cert *x509.Certificate, secrets []secret) (*ecdsa.PrivateKey, error) {
	blocks, err := readBlocks(path)
	if err != nil {
		return nil, err
	}
	for _, s := range secrets {
		block, found := blocks[s.label]
		if got := block.Headers["Format"]; found && got != format {
			return nil, fmt.Errorf("%s: key file format %q is unknown; this build reads format %s", path, got, format)
		}
		if len(block.Bytes) != len(s.value) {
			return nil, fmt.Errorf("%s: the block %s is missing or damaged", path, s.label)
		}
		copy(s.value[:], block.Bytes)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(blocks[privateKeyLabel].Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s holds no private key in PEM: %w", path, err)
	}
	key, ok := parsed.(*ecdsa.PrivateKey)
	if !ok || !key.PublicKey.Equal(cert.PublicKey) {
		return nil, fmt.Errorf("%s: the private key does not belong to the certificate beside it", path)
	}
	return key, nil
}
