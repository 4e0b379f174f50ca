package deploy

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/base/durable"
	"baton/internal/network/pki"
	"baton/internal/operator/api/access"
)

// HomeKeys are the secrets that outlive a federation: every SIM holds the
// public half of Home, and every backup is sealed with Backup.
type HomeKeys struct {
	Home, Backup [32]byte
	phones       *pki.Authority // nil unless InheritPhones has found one
}

// NewHomeKeys returns fresh keys.
func NewHomeKeys() (k HomeKeys) {
	// crypto/rand.Read never returns an error.
	_, _ = rand.Read(k.Home[:])
	_, _ = rand.Read(k.Backup[:])
	return k
}

// LoadHomeKeys reads the keys from a federation's directory.
func LoadHomeKeys(dir string) (k HomeKeys, err error) {
	for path, key := range k.files(dir) {
		text, err := os.ReadFile(path)
		if err != nil {
			return k, err
		}
		raw, err := hex.DecodeString(strings.TrimSpace(string(text)))
		if err != nil || len(raw) != len(key) {
			return k, fmt.Errorf("%s must hold 64 hex digits", path)
		}
		copy(key[:], raw)
	}
	return k, nil
}

// InheritPhones adds the PhoneAuthority of a forerunner's directory to the keys of its successor, if the directory has it.
func (k *HomeKeys) InheritPhones(dir string) (err error) {
	if !exists(phoneAuthorityDir(dir)) && !exists(authorityDir(dir)) {
		return nil
	}
	k.phones, err = PhoneAuthority(dir)
	if err != nil {
		return fmt.Errorf("%w; mend it, or set its folder aside and give each phone the new file", err)
	}
	return nil
}

// PhoneAuthority loads the authority that signs the public file. A restored federation keeps its forerunner's, which
// the phones trust, for that alone: no node takes a certificate or any other document from it.
func PhoneAuthority(dir string) (*pki.Authority, error) {
	if exists(phoneAuthorityDir(dir)) {
		return pki.LoadAuthority(phoneAuthorityDir(dir))
	}
	return Authority(dir)
}

func phoneAuthorityDir(dir string) string {
	return filepath.Join(dir, access.SecretsDir, "phone-authority")
}

func (k *HomeKeys) save(dir string) (err error) {
	if k.phones != nil {
		err = k.phones.Save(phoneAuthorityDir(dir))
	}
	for path, key := range k.files(dir) {
		err = errors.Join(err, writeSecret(path, []byte(hex.EncodeToString(key[:])+"\n")))
	}
	return err
}

func (k *HomeKeys) files(dir string) map[string]*[32]byte {
	return map[string]*[32]byte{
		filepath.Join(dir, access.SecretsDir, "home.key"):   &k.Home,
		filepath.Join(dir, access.SecretsDir, "backup.key"): &k.Backup,
	}
}

func writeSecret(path string, content []byte) error {
	return durable.WriteFile(path, content, 0o600)
}
