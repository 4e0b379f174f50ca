package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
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

func TestRevocationsAtTheSameTimeAllHold(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	const tokens = 8
	for i := range tokens {
		s.ok("token", "create", fmt.Sprint("leaver-", i))
	}
	var revoking sync.WaitGroup
	for i := range tokens {
		revoking.Go(func() { s.says(0, "Revoked", "token", "revoke", fmt.Sprint("leaver-", i)) })
	}
	revoking.Wait()
	if left := s.ok("token", "list"); strings.Contains(left, "leaver") {
		t.Errorf("some are left:\n%s", left)
	}
}
