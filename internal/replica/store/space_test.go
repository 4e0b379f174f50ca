package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"baton/internal/replica"
)

func TestOpensOnADiskThatADeadSnapshotHasFilled(t *testing.T) {
	// The first was being written. The log never came to name the second, and has left the third behind.
	for _, index := range []uint64{0, 1 << 40, 1} {
		mem, state := filled(t)
		dead := (&Store{fs: mem, dir: dir}).snapshotPath(index)
		file, err := mem.Create(dead, vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, file.Close())
		full := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			_, err := mem.Stat(dead)
			if err == nil && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
				return syscall.ENOSPC
			}
			return nil
		}))

		_, _, err = Open(full, dir, key, "another node", nil)
		_, statErr := mem.Stat(dead)
		if err == nil || errors.Is(err, syscall.ENOSPC) || statErr != nil {
			t.Fatalf("snapshot %d: a stranger got %v, and left %v", index, err, statErr)
		}
		s, saved := open(t, full)
		if saved.State != state {
			t.Errorf("snapshot %d: the store has %+v in place of %+v", index, saved.State, state)
		}
		closeStore(t, s)
	}
}

func TestVotersAreStored(t *testing.T) {
	mem := vfs.NewMem()
	s, _ := open(t, mem)
	entry := replica.Entry{Position: replica.Position{Index: 1, Term: 1}, Voters: 0b101}
	mustWrite(t, s, replica.Write{ID: 1, State: replica.State{Term: 1, Last: 1}, Entries: []replica.Entry{entry}})
	closeStore(t, s)
	s, saved := open(t, mem)
	if len(saved.Entries) != 1 || saved.Entries[0].Voters != entry.Voters || len(saved.Entries[0].Data) > 0 {
		t.Errorf("read back %+v", saved.Entries)
	}
	closeStore(t, s)
}
