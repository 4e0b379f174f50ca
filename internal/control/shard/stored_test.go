package shard

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/chunk"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
	"baton/internal/replica"
	"baton/internal/replica/store"
)

// storedBy765f78d has a README, which says how it was made.
const storedBy765f78d = "../../../test/operator/testdata/golden-765f78d"

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openStored returns a shard with no state, and what the disk of that node holds.
func openStored(t *testing.T, node string) (*Shard, replica.Saved) {
	dir := filepath.Join(t.TempDir(), "federation")
	succeed(t, os.CopyFS(dir, os.DirFS(filepath.Join(storedBy765f78d, "federation"))))
	topology, err := deploy.Load(dir)
	succeed(t, err)
	keys, err := deploy.Credentials(dir, node)
	succeed(t, err)
	owner := fmt.Sprintf("%s of federation %.4x", node, sha256.Sum256(keys.Authority.Raw))
	disk, saved, err := store.Open(vfs.Default, filepath.Join(dir, "data", node), keys.StorageKey, owner, slog.New(slog.DiscardHandler))
	succeed(t, err)
	succeed(t, disk.Close())
	return withoutReplica(Config{Self: keys.Node, Topology: topology, HomeKey: keys.HomeKey, BackupKey: keys.BackupKey}), saved
}

// withoutReplica returns a shard with no state, to which a test applies entries itself.
func withoutReplica(cfg Config) *Shard {
	cfg.Edge = void{}
	s := &Shard{cfg: cfg, ground: cfg.Topology.Is(cfg.Self.Core(), federation.Ground)}
	s.post = newPost(s)
	s.leases = serving.NewLeases(1, &s.post, s.fed, s.witness, s.cfg.Edge.SetLease)
	s.machine = s.newMachine()
	return s
}

// replay applies the entries after an index, and returns the state.
func replay(t *testing.T, s *Shard, entries []replica.Entry, after uint64) []*chunk.Chunk {
	for _, e := range entries {
		if e.Index > after && len(e.Data) > 0 {
			replicated{s}.Apply(e.Index, e.Data)
		}
	}
	succeed(t, s.machine.failure)
	return s.Snapshot()
}

// Replicas are upgraded with snapshots of different ages, so an old entry must do just what it did.
func TestAnOldLogLeadsToOneStateFromAnySnapshot(t *testing.T) {
	for _, shard := range []string{"ground-1.0", "plane-1.0"} {
		fromStart, whole := openStored(t, shard+".2")
		fromMiddle, middle := openStored(t, shard+".0")
		fromEnd, _ := openStored(t, shard+".1")
		if whole.State.Base.Index != 0 || middle.State.Base.Index == 0 {
			t.Fatalf("%s has its snapshots at %d and %d", shard, whole.State.Base.Index, middle.State.Base.Index)
		}
		want := replay(t, fromStart, whole.Entries, 0)
		end, err := os.ReadFile(filepath.Join(storedBy765f78d, shard+".snapshot"))
		succeed(t, err)
		succeed(t, replicated{fromMiddle}.Restore(middle.Chunks))
		succeed(t, replicated{fromEnd}.Restore(append(chunk.List(end), want[1:]...)))
		for name, got := range map[string][]*chunk.Chunk{
			"the middle": replay(t, fromMiddle, whole.Entries, middle.State.Base.Index),
			"the end":    fromEnd.Snapshot(),
		} {
			if !sameState(got, want) {
				t.Errorf("%s: the old snapshot from %s of the log leads to another state than the whole log does", shard, name)
			}
		}
	}
}
