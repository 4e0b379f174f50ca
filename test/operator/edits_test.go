package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

// goesBy waits until a node's file has that text, or lacks it.
func (s *site) goesBy(name, text string, has bool) {
	s.t.Helper()
	id, err := s.topology().NodeNamed(name)
	must(s.t, err)
	api := s.client()
	eventually(s.t, func() error {
		file, err := api.NodeFile(s.t.Context(), id)
		if err == nil && strings.Contains(file, text) != has {
			return fmt.Errorf("whether %s has %q is not %v", name, text, has)
		}
		return err
	})
}

// Bug 299.
func TestNoStartAdoptsAnEditThatRunningNodesRefuse(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.edit(func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Retire = true })
	const refusal = "has an edit that is not in force"
	s.says(2, refusal, "restart")
	s.ok("down", "ground-1.0.2")
	s.says(2, refusal, "up")
	stop := s.supervise("ground-1.0.2")
	s.goesBy("ground-1.0.2", "retire: true", false)
	s.reports(refusal)

	stop()
	s.ok("down")
	s.says(2, refusal, "up")

	// With every node stopped it can be published all the same, and then reaches a machine whose file lacks it. Bug 340.
	other := s.copyFiles()
	other.edit(func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Retire = false })
	s.says(0, "Wrote revision 1", "apply", "--at-once")
	disk := filepath.Join(t.TempDir(), "disk")
	must(t, os.Rename(deploy.DataDir(s.dir, "ground-1.0.0"), disk))
	other.supervise("ground-1.0.0", "--data", disk)
	s.env = []string{"BATON_TOKEN=none"}
	s.ok("up", "ground-1.0.1", "ground-1.0.2", "--wait", "40s")
	s.goesBy("ground-1.0.2", "retire: true", true)
	s.env = nil
	s.says(0, "Revision 1 is in force", "apply", "--no-start")
	s.goesBy("ground-1.0.0", "retire: true", true)
}

// Bug 299.
func TestNoShardFollowsAMoveUntilItIsPublished(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	moved := onPort(freePorts(t)).Address
	s.edit(func(f *federation.File) { f.Cores[1].Shards[0].Nodes[0].Address = moved })
	s.reports("ground-1.0.0 and 1 more: it keeps the last good federation file: it has an edit that is not in force")
	s.ok("down")
	s.supervise("ground-1.0.0")
	s.reports("ground-1.0.0: it keeps the last good federation file")
	s.goesBy("ground-1.0.0", moved.String(), false)
	s.ok("apply", "--at-once")
	s.goesBy("ground-1.0.0", moved.String(), true)
	s.ok("up", "plane-1", "--wait", "40s")
	s.allIsWell()
}
