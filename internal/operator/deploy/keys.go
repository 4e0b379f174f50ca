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
	"baton/internal/operator/api/access"
)

// HomeKeys are the secrets that outlive a federation: every SIM holds the
// public half of Home, and every backup is sealed with Backup.
type HomeKeys struct{ Home, Backup [32]byte }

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

func (k *HomeKeys) save(dir string) (err error) {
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
