package api

import (
	"context"
	"crypto/sha256"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// signatureRoute lets a machine that has only an administrator's token make a backup that no stranger could.
func (s *server) signatureRoute(backupKey [32]byte) {
	route(s, changes, http.MethodPost, "/v1/backup-signatures", "sign-backup", "Sign the manifest of a backup, for the CLI",
		func(ctx context.Context, in *struct{ Body model.BackupDigest }) (*reply[model.BackupSignature], error) {
			if len(in.Body.SHA256) != sha256.Size {
				return nil, huma.Error422UnprocessableEntity("sha256 must be 32 bytes, in base64")
			}
			audit(ctx, in.Body)
			return &reply[model.BackupSignature]{model.BackupSignature{Signature: admin.SignBackup(backupKey, in.Body.SHA256)}}, nil
		})
}
