package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
)

func TestUpgradeRefusesWhatWouldDropCallsOrCouldNotRun(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	other := filepath.Join(t.TempDir(), "baton")
	s.says(0, "Restarted 0 ", "upgrade")
	s.says(2, "is not a baton binary", "upgrade", "--to", "/bin/true")
	must(t, os.WriteFile(other, []byte(read(t, binary)), 0o700))
	s.says(2, "its shard has fewer than three nodes", "upgrade", "--to", other)
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--even-if-calls-drop")
	s.says(0, "Nothing to change", "upgrade", "finalise")
}

func TestAnEdgeIsUpgradedUnderCallsOnlyIfTheirGNBRetainsThem(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	other := filepath.Join(t.TempDir(), "baton")
	must(t, os.WriteFile(other, []byte(read(t, binary)), 0o700))
	a := s.air()
	g := a.tower(1)
	c := a.calls(4, g)
	c.talk()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +4 +4 +4\n`)
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--wait", "20s", "edge-2")
	eventually(t, func() error {
		if out, _, _ := s.run("status", "--json"); !strings.Contains(out, `"calls": 4`) {
			return errors.New("the core has yet to hear of the calls")
		}
		return nil
	})
	s.says(2, "4 calls at gNB 1 would drop", "upgrade", "--to", other, "--wait", "100ms", "edge-1")

	a.loop.Do(func() { g.Retains = true })
	s.ok("apply", s.wish(func(f *federation.File) {
		for _, core := range f.Cores {
			if core.Edge != nil {
				core.Edge.GNBs[0].Retains = true
			}
		}
	}))
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--wait", "20s", "edge-1")
	a.await("the gNB learns of the restart", func() bool { return g.ended != nil })
	a.connect(g)
	c.talk()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +4 +4 +4\n`)
	if !strings.Contains(s.edgeMetrics(0), "\nbaton_edge_service_requests_total 0\n") {
		t.Error("a UE has had to connect again")
	}
	c.checkSessionsKept()
	c.awaitExactBills()
}
