package model

// BackupDigest asks for a backup to be signed.
type BackupDigest struct {
	SHA256 []byte `json:"sha256" doc:"Of the backup's manifest"`
}

// BackupSignature answers BackupDigest.
type BackupSignature struct {
	Signature []byte `json:"signature"`
}
