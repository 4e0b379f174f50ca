package shard

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

var histories = flag.String("histories", "testdata/histories-*", "directories of logs that earlier releases wrote")

// oldLog is a shard's whole log. The README beside the files says how they were recorded.
type oldLog struct {
	Federation []byte
	Node       uint32
	HomeKey    [32]byte
	Steps      []struct {
		Index  uint64
		Entry  []byte
		Digest []byte // of the snapshot that the release took after this entry, if it took one
	}
}

func eachHistory(t *testing.T, check func(*testing.T, *oldLog, *Shard)) {
	paths, err := filepath.Glob(filepath.Join(*histories, "*.gz"))
	if succeed(t, err); len(paths) == 0 {
		t.Fatal("there are no histories")
	}
	for _, path := range paths {
		t.Run(filepath.Join(filepath.Base(filepath.Dir(path)), filepath.Base(path)), func(t *testing.T) {
			t.Parallel()
			stored, err := os.ReadFile(path)
			succeed(t, err)
			plain, err := gzip.NewReader(bytes.NewReader(stored))
			succeed(t, err)
			var h oldLog
			succeed(t, gob.NewDecoder(plain).Decode(&h))
			topology, err := federation.Parse(path, h.Federation)
			succeed(t, err)
			check(t, &h, withoutReplica(Config{Self: session.NodeID(h.Node), Topology: topology, HomeKey: h.HomeKey}))
		})
	}
}

func TestAnOldHistoryLeadsToItsReleasesSnapshots(t *testing.T) {
	for name, restarts := range map[string]bool{"from the start": false, "from each snapshot": true} {
		t.Run(name, func(t *testing.T) {
			eachHistory(t, func(t *testing.T, h *oldLog, s *Shard) {
				for _, step := range h.Steps {
					replicated{s}.Apply(step.Index, step.Entry)
					if succeed(t, s.machine.failure); step.Digest == nil {
						continue
					}
					state := contents(s.Snapshot())
					if sum := sha256.Sum256(bytes.Join(state, nil)); !bytes.HasPrefix(sum[:], step.Digest) {
						t.Fatalf("after entry %d the state is not what the release made of it; is a change of rules or formats not gated on a level?", step.Index)
					}
					if restarts {
						succeed(t, replicated{s}.Restore(chunk.List(state...)))
					}
				}
			})
		})
	}
}

// A node may have been killed anywhere, and its siblings have snapshots of other ages.
func TestAnOldHistoryIsUpgradedAlikeWhereverItEnds(t *testing.T) {
	eachHistory(t, func(t *testing.T, h *oldLog, s *Shard) {
		upgraded := func(s *Shard) []*chunk.Chunk {
			replicated{s}.Apply(1<<40, entryOf())
			succeed(t, s.machine.failure)
			return s.Snapshot()
		}
		var state []*chunk.Chunk
		sibling := withoutReplica(s.cfg)
		for _, step := range h.Steps {
			replicated{s}.Apply(step.Index, step.Entry)
			if step.Digest == nil {
				continue
			}
			succeed(t, replicated{sibling}.Restore(s.Snapshot()))
			state = upgraded(sibling)
			if succeed(t, replicated{sibling}.Restore(state)); contents(state)[0][0] != byte(level.Newest) || !sameState(state, sibling.Snapshot()) {
				t.Fatalf("upgraded after entry %d, its snapshot does not open whole", step.Index)
			}
		}
		if !sameState(upgraded(s), state) {
			t.Error("a replica that has the log and one that has the snapshot differ after the upgrade")
		}
	})
}

func contents(snapshot []*chunk.Chunk) [][]byte {
	all, _ := chunk.Contents(snapshot) // they are in memory
	return all
}

func sameState(a, b []*chunk.Chunk) bool {
	return bytes.Equal(bytes.Join(contents(a), nil), bytes.Join(contents(b), nil))
}
