package store

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/chunk"
	"baton/internal/replica"
)

// Bug 1445. The entry stands for one with a deleted subscriber's keys.
func TestAnEntryLeavesTheDiskOnceASnapshotHasReplacedIt(t *testing.T) {
	const entryBytes = 300_000
	dir, at := t.TempDir(), replica.Position{Index: 1, Term: 1}
	s, _, err := Open(vfs.Default, dir, key, owner, nil)
	must(t, err)
	mustWrite(t, s,
		replica.Write{ID: 1, State: replica.State{Term: 1, Last: 1}, Entries: []replica.Entry{{Position: at, Data: make([]byte, entryBytes)}}},
		replica.Write{ID: 2, Snapshot: &replica.Snapshot{Position: at, Chunks: chunk.List([]byte("state"))}},
		replica.Write{ID: 3, State: replica.State{Term: 1, Base: at, Last: 1}},
		replica.Write{ID: 4, Snapshot: &replica.Snapshot{Position: replica.Position{Index: 2, Term: 1}, Chunks: chunk.List([]byte("state"))}},
	)
	closeStore(t, s)
	left := 0 // a sealed entry has few zeros, and a preallocated file nothing else
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(filepath.Join(dir, name))
		left += len(contents) - bytes.Count(contents, []byte{0})
		return err
	}))
	if left > entryBytes/2 {
		t.Errorf("%d bytes are left", left)
	}
}
