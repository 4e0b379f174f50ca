package operator

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"baton/internal/model/federation"
)

// The file is as a run leaves it that is killed just after it has saved the revision.
func TestApplyFinishesTheMoveOfAnAPI(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	api := onPort(freePorts(t)).API
	s.edit(func(f *federation.File) {
		f.Revision++
		f.Cores[0].Shards[0].Nodes[1].API = api
	})
	s.says(0, "is in force", "apply", "--wait", "20s")
	s.allIsWell()
}

func TestDownStopsNodesWhoseAddressTheMachineHasLost(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.signal("ground-1.0.0", syscall.SIGSTOP) // or it would read the file, and stop by itself
	was := s.topology().Cores[0].Shards[0].Nodes[0]
	undo := s.edit(func(f *federation.File) {
		f.Cores[0].Shards[0].Nodes[0] = federation.Node{Address: netip.MustParseAddrPort("192.0.2.1:17000"), API: was.API}
	})
	defer undo()
	s.says(0, "Stopped 1 nodes", "down")
}

func TestANodeWhoseStarterIsKilledAtOnceCanBeStopped(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.ok("down")
	// This is all that `baton up` does before it writes the pid.
	pidFile, err := os.Create(filepath.Join(s.dir, "run", "ground-1.0.0.pid"))
	must(t, err)
	must(t, syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX))
	node := s.command("node", "--name", "ground-1.0.0", "--pid-file-fd", "3")
	node.ExtraFiles = []*os.File{pidFile}
	must(t, errors.Join(node.Start(), pidFile.Close()))
	defer func() { _, _ = node.Process.Kill(), node.Wait() }()
	s.allIsWell()
	s.says(0, "Stopped 1 nodes", "down")
}

func TestApplyMovesANodeOntoAnAddressThatAnotherLeaves(t *testing.T) {
	t.Parallel()
	s, free := start(t, "--ground", "1", "--planes", "0"), onPort(freePorts(t))
	shift := func(last func([]federation.Node) federation.Node) string {
		return s.wish(func(f *federation.File) {
			nodes := f.Cores[0].Shards[0].Nodes
			nodes[0], nodes[1], nodes[2] = nodes[1], nodes[2], last(nodes)
		})
	}
	s.says(2, "nodes would swap addresses", "apply", "--check", shift(func(nodes []federation.Node) federation.Node { return nodes[0] }))
	s.says(0, "Revision 3 is in force", "apply", "--wait", "60s", shift(func([]federation.Node) federation.Node { return free }))
	s.allIsWell()
}
