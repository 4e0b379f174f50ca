package operator

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/operator/api/access"
)

// startUnfinalised is start for a federation at the last release's level.
func startUnfinalised(t *testing.T, flags ...string) *site {
	s := newSite(t)
	s.ok(append([]string{"init", "--port", strconv.Itoa(freePorts(t))}, flags...)...)
	s.edit(func(f *federation.File) { f.Level = level.Previous })
	s.up()
	return s
}

// Bug 880. The file is as a run leaves it that is killed after it has saved the revision, and before any node has it.
func TestNoCommandFinishesAKilledFinaliseUnchecked(t *testing.T) {
	t.Parallel()
	s := startUnfinalised(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	operator := s.copyFiles()
	operator.edit(func(f *federation.File) { f.Revision, f.Level = 1, level.Newest })
	operator.says(2, "gateway.0.0 is not heard", "apply", "--no-start")
	operator.says(2, "gateway.0.0 is not heard", "add-plane")
	s.says(0, "still at level", "status")
	operator.says(0, "The federation is at level", "upgrade", "finalise", "--no-start", "--stopped", "gateway.0.0")
}

// Bug 881.
func TestARestoreFinalisesNoUpgradeAndUndoesNone(t *testing.T) {
	t.Parallel()
	s := startUnfinalised(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	backup, onTrial := s.backUp(), s.copyFiles()
	s.ok("upgrade", "finalise", "--stopped", "gateway.0.0")
	onTrial.says(0, "\n  \"level\": "+strconv.Itoa(int(level.Newest)), "status", "--json") // bug 1249
	s.ok("down")
	for keys, want := range map[*site]level.Level{onTrial: level.Previous, s: level.Newest} {
		next := newSite(t)
		next.ok("init", "--from-backup", backup, "--keys-from", keys.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
		if got := next.topology().Level; got != want {
			t.Errorf("a federation of level %d is restored at level %d", want, got)
		}
	}
	// Bug 501: to go back, the last release must be able to read which pools restores have used.
	notes, err := os.ReadDir(filepath.Join(s.dir, "successors"))
	must(t, err)
	if note := s.topologyOf(filepath.Join(s.dir, "successors", notes[0].Name())); note.Level != level.Previous {
		t.Errorf("the note of a successor has level %d", note.Level)
	}
}

// Bugs 921 and 2091.
func TestFinaliseNamesUnboundTokensThoughANodeIsStopped(t *testing.T) {
	t.Parallel()
	s := startUnfinalised(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	must(t, access.EditTokens(s.dir, func(tokens *access.Tokens) error {
		_, err := tokens.Add("acme", access.AMF)
		return err
	}))
	s.ok("down", "plane-1")
	for _, text := range []string{`baton token bind "acme"`, "The federation is at level", "SMPP server"} {
		s.says(1, text, "upgrade", "finalise", "--no-start", "--stopped", "gateway.0.0,plane-1.0.0")
	}
}

// Bug 980.
func TestFinaliseRefusesWhileAnEdgeIsNotHeard(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--port", strconv.Itoa(freePorts(t)), "--ground", "1", "--planes", "1", "--replicas", "1", "--gnb", "127.0.2.1")
	s.edit(func(f *federation.File) { f.Level = level.Previous })
	t.Cleanup(func() { s.ok("down") })
	s.ok("up", "ground-1", "plane-1", "--wait", "40s")
	s.says(2, "edge-1.0.0 is not heard", "upgrade", "finalise", "--no-start", "--stopped", "gateway.0.0")
}
