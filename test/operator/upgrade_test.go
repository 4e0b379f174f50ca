package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/verify/previous"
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

func TestAnEdgeIsUpgradedUnderCalls(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	other := filepath.Join(t.TempDir(), "baton")
	must(t, os.WriteFile(other, []byte(read(t, binary)), 0o700))
	a := s.air()
	g := a.tower(1)
	c := a.calls(4, g)
	c.talk()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +4 +4 +4 +\d+%\n`)
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--wait", "20s", "edge-1")
	c.talk()
	s.requireUnseen(a, g)
	c.checkSessionsKept()
	c.awaitExactBills()
}

// Each release goes on from the other's records: in place, and as its mirror.
func TestAnEdgeOfTheLastReleaseGoesForwardAndBackUnderCalls(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"alone": nil, "a pair": {"--mirror"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, s := previous.Binary(t), newSite(t)
			s.program = old
			a := startWithEdgesOf(s, 1, 1, flags...).air()
			g := a.tower(1)
			c := a.calls(4, g)
			s.program = ""
			for _, to := range []string{binary, old, binary} {
				c.talk()
				s.says(0, fmt.Sprintf("Restarted %d ", 1+len(flags)), "upgrade", "--to", to, "--wait", "20s", "edge-1")
			}
			c.talk()
			if len(flags) > 0 {
				s.paired()
			}
			s.requireUnseen(a, g)
			c.checkSessionsKept()
			c.awaitExactBills()
		})
	}
}

// Bug 4082. That is what an upgrade leaves if it is killed between an edge's end and its start.
func TestAnUpgradeStartsTheEdgeThatAnEarlierRunHasStopped(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	s.kill("edge-1.0.0")
	s.says(0, "Restarted 0 ", "upgrade")
	a := s.air()
	a.calls(1, a.tower(1)).talk()
}
