package operator

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
)

func TestCommandsSayWhatToDoNext(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	operator, moved := s.copyFiles(), onPort(freePorts(t))
	wish := s.wish(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2] = moved })
	for range 2 {
		operator.says(1, "baton bundle ground-1.0.2", "apply", "--no-start", "--wait", "1s", wish)
	}
	operator.says(0, "Next: baton up plane-1 --dir "+operator.dir, "add-plane", "--dir", operator.dir)
}

// Bug 332.
func TestARepairWaitsForNoRetirementAndNoRevokedNode(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "4", "--planes", "1", "--no-orbit")
	lost := s.nodesAt("site-1")
	s.ok("down", "plane-1")
	s.edit(func(f *federation.File) { f.Cores[4].Retire = true })
	s.says(1, "has not taken the file", "credentials", "revoke", "--no-start", lost[0])
	s.kill(lost[1:]...)
	s.statusShows("site-1 is lost")
	s.says(0, "`baton credentials renew "+lost[0]+"` starts it there", "repair", "site-1", "--wait", "30s")
}

func TestTokenCommandsSayWhereAndWhenToRunThem(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	operator, machine := s.copyFiles(), s.copyFiles()
	must(t, os.RemoveAll(filepath.Join(machine.dir, "secrets")))
	machine.says(2, "this needs the secrets folder", "token", "create", "desk")
	s.ok("down", "ground-1.0.2")
	for range 2 {
		operator.says(1, "ground-1.0.2, at 127.0.0.1", "token", "revoke", "monitor")
	}
	s.ok("up", "--wait", "40s")
	operator.says(2, "every node now knows that", "token", "revoke", "monitor")
	operator.allIsWell()
}

func TestARestartWithoutSecretsSaysWhereATokenGoes(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	secrets := filepath.Join(s.dir, "secrets")
	must(t, os.Rename(secrets, secrets+".away"))
	s.says(2, "put a `reader` token in $BATON_TOKEN", "restart")
	must(t, os.Rename(secrets+".away", secrets))
}

// Bug 850.
func TestStatusSaysWhatAStoppedShardWaitsFor(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.kill("ground-1.0.1", "ground-1.0.2")
	s.statusShows("ground-1.0.2 gives no status")
	s.statusShows("ground-1.0.0 runs, and ")
}
