package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

// A restore changes a home's key.
func TestAnEpochsSecretIsTheHMACUnderTheKeyOfTheDay(t *testing.T) {
	var secrets EpochSecrets
	root := RootKey{7}
	for e, key := range [][32]byte{{}, {1}, {1}, {2}} {
		mac := hmac.New(sha256.New, key[:])
		mac.Write(append(root[:], 0, 0, 0, byte(e)))
		if secrets.Of(&key, &root, Epoch(e)) != RootKey(mac.Sum(nil)) {
			t.Errorf("epoch %d has another", e)
		}
	}
}
