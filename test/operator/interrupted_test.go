package operator

import (
	"net/netip"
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
