package charging

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/session"
)

// Bug 320.
func TestATakeOverStopsTheOldStoreThoughItLacksNoRecord(t *testing.T) {
	h, old, next := newHomes(t), t.TempDir(), t.TempDir()
	all := view{h, "default", 0, 0}
	all.delivers(0, old, Consumer{})
	all.delivers(0, next, Consumer{TakeOver: true})
	h.bill(h.one, 3)
	all.refuses("another place took over this consumer at record 0", old)
	all.delivers(3, next, Consumer{})

	must(t, os.Remove(filepath.Join(old, positionPrefix+h.topology.LedgerName(h.one))))
	all.delivers(0, old, Consumer{TakeOver: true})
	h.bill(h.one, 2)
	all.refuses("another place took over this consumer at record 3", next)
	all.delivers(2, old, Consumer{})
}

func TestAForgottenStoreStaysStoppedOnceANewOneHasBegun(t *testing.T) {
	h, old := forgotten(t)
	finance, next := view{h, "finance", 0, 0}, t.TempDir()
	finance.delivers(0, next, Consumer{})
	h.bill(h.one, 3)
	finance.refuses("another place took over", old)
	finance.delivers(3, next, Consumer{})
}

func TestAStoreThatIsRolledBackToBeforeItsTakeOverCanBeRefilled(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	all := view{h, "default", 0, 0}
	all.delivers(0, dir, Consumer{})
	copied := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	h.bill(h.one, 3)
	all.delivers(3, dir, Consumer{TakeOver: true})
	all.refuses("--refill if that was rolled back", copied)
	all.delivers(3, copied, Consumer{Refill: true})
}

// overtaken has something happen just before a cursor of the first home moves.
type overtaken struct {
	*view
	meanwhile func()
}

func (o overtaken) MoveCursor(ctx context.Context, shard session.ShardID, position, tenure uint64) error {
	o.meanwhile()
	return o.view.MoveCursor(ctx, shard, position, tenure)
}

func TestATakeOverInTheMidstOfARoundDoublesNoRecord(t *testing.T) {
	h, old, next := newHomes(t), t.TempDir(), t.TempDir()
	all := view{h, "default", 0, 0}
	all.delivers(0, old, Consumer{})
	h.bill(h.one, 2)
	files, err := OpenFiles(old, JSONLines, Consumer{})
	must(t, err)
	if _, err := files.Deliver(t.Context(), overtaken{&all, func() { _, _ = all.export(next, Consumer{TakeOver: true}) }}); err == nil {
		t.Error("the old store's round succeeds")
	}
	must(t, files.Close())
	all.refuses("another place took over", old)
	hasPositions(t, old)
	hasPositions(t, next, 0, 1)
}

func TestTheOldPlaceAndTheNewHaveEachRecordOnceWhereverTheOldWasKilled(t *testing.T) {
	for step := 2; step < 12; step++ {
		h, old, next := newHomes(t), t.TempDir(), t.TempDir()
		all := view{h, "default", 0, 0}
		all.delivers(0, old, Consumer{})
		h.bill(h.one, 2)
		if _, err := (view{h, "default", h.two, step}).export(old, Consumer{}); !errors.Is(err, errCrash) {
			t.Fatal(err)
		}
		taken, err := all.export(next, Consumer{TakeOver: true})
		must(t, err)
		all.refuses("another place took over", old)
		has, hasNot := old, next
		if taken > 0 {
			has, hasNot = next, old
		}
		hasPositions(t, has, 0, 1)
		hasPositions(t, hasNot)
	}
}
