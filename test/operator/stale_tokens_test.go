package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

// Bug 331. The nodes' machine never gets the list with the revocation.
func TestANodeThatACommandStartsEmptyRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	secret := strings.TrimSpace(s.ok("token", "create", "former", "--role", "admin"))
	operator := s.copyFiles()
	operator.ok("token", "revoke", "former")
	refuses := func(node string) {
		t.Helper()
		d := s.desk(node)
		d.token = secret
		d.gets(401, "", "GET", "/v1/plans", "")
	}
	s.ok("replace", "ground-1.0.1")
	refuses("ground-1.0.1")

	// A repair has moved this one, which has just been started with an empty disk.
	s.ok("down", "ground-1.0.2")
	must(t, os.RemoveAll(deploy.DataDir(s.dir, "ground-1.0.2")))
	repaired := operator.topology().Clone()
	repaired.Revision++
	n := &repaired.Cores[0].Shards[0].Nodes[2]
	n.MovedFrom = &federation.Node{Address: onPort(freePorts(t)).Address, Site: "lost"}
	for _, dir := range []string{s.dir, operator.dir} {
		must(t, repaired.Save(filepath.Join(dir, federation.FileName)))
	}
	s.ok("up", "--wait", "40s")
	operator.says(0, "1 nodes are ready at other sites", "repair", "lost", "--no-start")
	refuses("ground-1.0.2")
}

// Bug 331. Each machine's node may have the same loopback address for its API.
func TestOneNodeDoesNotAnswerForAnother(t *testing.T) {
	t.Parallel()
	operator := start(t, "--ground", "1", "--planes", "0").copyFiles()
	operator.edit(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2].API = f.Cores[0].Shards[0].Nodes[0].API })
	operator.says(1, "ground-1.0.2, at 127.0.0.1", "token", "revoke", "monitor")
}
