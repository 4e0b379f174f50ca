package admin

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
)

// SignBackup returns the homes' word that an administrator of theirs took the backup whose manifest has this digest.
// Sealing proves nothing of the kind, since it needs only a public key.
func SignBackup(backupKey [32]byte, digest []byte) []byte {
	key, _ := hkdf.Key(sha256.New, backupKey[:], nil, "baton backup signature", sha256.Size) // it fails only for a length beyond 255 blocks
	mac := hmac.New(sha256.New, key)
	mac.Write(digest)
	return mac.Sum(nil)
}
