package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/replica"
)

func TestAFlippedBitLosesNoWriteInSilence(t *testing.T) {
	t.Chdir(t.TempDir())
	s, _ := open(t, vfs.Default)
	state := replica.State{Term: 1, Incarnations: replica.Incarnations{1: 3}}
	for range 20 {
		state.Last++
		entry := replica.Entry{Position: replica.Position{Index: state.Last, Term: 1}, Data: make([]byte, 100)}
		mustWrite(t, s, replica.Write{ID: state.Last, State: state, Entries: []replica.Entry{entry}})
	}
	closeStore(t, s)
	logs, err := filepath.Glob(dir + "/log/*.log")
	must(t, err)
	newest := logs[len(logs)-1]
	whole, err := os.ReadFile(newest)
	must(t, err)
	for _, at := range []int{len(whole) / 10, len(whole) / 2, len(whole) - 50} {
		whole[at] ^= 4
		must(t, os.WriteFile(newest, whole, 0o600))
		if _, saved, err := Open(vfs.Default, dir, key, owner, nil); err == nil {
			t.Fatalf("with byte %d of %d damaged it opens, and has %d entries of %d", at, len(whole), saved.State.Last, state.Last)
		}
		whole[at] ^= 4
	}
	must(t, os.WriteFile(newest, whole, 0o600))
	s, saved := open(t, vfs.Default)
	if closeStore(t, s); saved.State != state {
		t.Errorf("the refusals have changed the disk, from %+v to %+v", state, saved.State)
	}
}
