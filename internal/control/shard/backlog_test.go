package shard

import (
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/model/session"
	"baton/internal/replica"
)

// shelving is a disk that notes the chunks which it may take out of memory.
type shelving struct {
	replica.Disk
	given []*chunk.Chunk
}

func (d *shelving) Shelve(c *chunk.Chunk) { d.given = append(d.given, c) }

// Bug 219.
func TestAHomeGivesItsDiskEachFullPageAlsoAfterASnapshotHasReplacedItsState(t *testing.T) {
	home := newWorld(t, 1, oneOnGround).nodes[0]
	disk := &shelving{Disk: home.cfg.Disk}
	home.cfg.Disk = disk
	for full := range 2 {
		ledger := &home.machine.ledger
		for len(ledger.Pages()) < full+2 {
			ledger.Add(0, home.id.Shard(), &session.Usage{Kind: session.UsageMetered})
		}
		if len(disk.given) != full+1 || disk.given[full] != ledger.Pages()[full] {
			t.Fatalf("%d pages are full, and the disk was given %d chunks", full+1, len(disk.given))
		}
		succeed(t, replicated{home.Shard}.Restore(home.Snapshot()))
	}
}
