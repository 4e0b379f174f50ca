package operator

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/operator/api/access"
)

func TestAStaleListOfTokensIsNotEditedWhileTheNodesAreDown(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	path := filepath.Join(s.dir, access.TokensFile)
	s.ok("token", "create", "leaver")
	stale := read(t, path)
	s.ok("token", "revoke", "admin") // the command's own
	s.ok("down")
	must(t, os.WriteFile(path, []byte(stale), 0o644))
	s.says(2, "tokens.yaml is out of date", "token", "revoke", "leaver")
}
