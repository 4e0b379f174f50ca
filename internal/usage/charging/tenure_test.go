package charging

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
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
	all.refusesRefill("the records 0 to 2", copied, Consumer{})
	_, asked := all.export(copied, Consumer{Refill: true})
	since := regexp.MustCompile(`--refill --since (\S+)`).FindStringSubmatch(asked.Error())[1]
	all.delivers(3, copied, Consumer{Refill: true, Since: since})
	hasPositions(t, copied, 0, 1, 2)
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

// killedWithAFile returns a directory whose export died with the first home's two records hidden, before or after it had moved the cursor.
func killedWithAFile(t *testing.T, moved bool) (h *homes, dir string) {
	h, dir = newHomes(t), t.TempDir()
	all := view{h, "default", 0, 0}
	all.delivers(0, dir, Consumer{})
	h.bill(h.one, 2)
	files, err := OpenFiles(dir, JSONLines, Consumer{})
	must(t, err)
	if _, err := files.Deliver(t.Context(), dying{&all}); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	if must(t, files.Close()); moved {
		must(t, all.MoveCursor(t.Context(), h.one, 2, firstTenure))
	}
	return h, dir
}

// Bug 336.
func TestAHiddenFileIsSettledByTheTakeOverThatFollowedIt(t *testing.T) {
	for _, moved := range []bool{false, true} {
		for _, movesBack := range []bool{false, true} {
			h, old := killedWithAFile(t, moved)
			all, next := view{h, "default", 0, 0}, t.TempDir()
			for range 3 {
				_, err := all.export(next, Consumer{TakeOver: true})
				must(t, err)
			}
			if movesBack { // at the second try
				view{h, "default", h.one, 0}.delivers(0, old, Consumer{TakeOver: true})
			}
			_, _ = all.export(old, Consumer{TakeOver: movesBack}) // it is refused, or has a gap
			has, hasNot := next, old
			if moved {
				has, hasNot = old, next
			}
			hasPositions(t, has, 0, 1)
			hasPositions(t, hasNot)
		}
	}
}

func TestAStoreThatTakesOverFromItselfLosesNoHiddenFile(t *testing.T) {
	for _, moved := range []bool{false, true} {
		for step := 2; step < 20; step++ {
			h, dir := killedWithAFile(t, moved)
			_, _ = view{h, "default", h.two, step}.export(dir, Consumer{TakeOver: true}) // it is killed
			_, err := view{h, "default", 0, 0}.export(dir, Consumer{})
			must(t, err)
			hasPositions(t, dir, 0, 1)
		}
	}
}

func TestAHiddenFileOfLongAgoIsNamed(t *testing.T) {
	h, old := killedWithAFile(t, false)
	all, next := view{h, "default", 0, 0}, t.TempDir()
	for range 40 {
		h.bill(h.one, 1)
		_, err := all.export(next, Consumer{TakeOver: true})
		must(t, err)
	}
	all.refuses("too many take-overs ago", old)
	hasPositions(t, old)
}

// Bug 337.
func TestAStoreThatWasLeftIsRefusedByHomesThatDoNotKnowOfIt(t *testing.T) {
	h, old := newHomes(t), t.TempDir()
	all := view{h, "default", 0, 0}
	all.delivers(0, old, Consumer{})
	view{h, "default", h.two, 0}.delivers(0, t.TempDir(), Consumer{TakeOver: true})
	h.bill(h.two, 3)
	all.refuses("another place took over", old)

	restored := newHomes(t)
	restored.topology.Generation++
	restored.bill(restored.one, 3)
	view{restored, "default", 0, 0}.refuses("another place took over", old)
	view{restored, "default", 0, 0}.delivers(3, old, Consumer{TakeOver: true})
}

// Bug 350.
func TestARefillThatTakesOverMayBeKilledAtAnyStep(t *testing.T) {
	for step := 2; step < 30; step++ {
		h, dir, both := newHomes(t), t.TempDir(), Consumer{Refill: true, TakeOver: true}
		all := view{h, "own", 0, 0}
		all.delivers(0, dir, Consumer{})
		h.bill(h.one, 1)
		h.pass(h.one) // as the store did, before it was rolled back
		h.bill(h.one, 1)
		_, _ = view{h, "own", h.two, step}.export(dir, both) // it is killed
		_, err := all.export(dir, both)
		must(t, err)
		hasPositions(t, dir, 0, 1)
	}
}

// Bug 351. A database takes over from a directory that has a hidden file, and is taken over from in the midst of its first round.
func TestARoundThatEndsAfterATakeOverIsInNoOtherStore(t *testing.T) {
	const database = firstTenure + 1
	h, old := killedWithAFile(t, false)
	all, next, ctx := view{h, "default", 0, 0}, t.TempDir(), t.Context()
	must(t, all.BeginRound(ctx, h.one, 2, database))
	h.bill(h.one, 1)
	for range 2 {
		if got, err := all.export(next, Consumer{TakeOver: true}); got != 0 || err == nil {
			t.Fatalf("it takes %d records, and %v", got, err)
		}
	}
	if all.BeginRound(ctx, h.one, 3, database) == nil || all.MoveCursor(ctx, h.one, 3, database) == nil || all.MoveCursor(ctx, h.one, 2, firstTenure) == nil {
		t.Fatal("the home takes more than the end of that round")
	}
	must(t, all.MoveCursor(ctx, h.one, 2, database))
	all.delivers(1, next, Consumer{TakeOver: true})
	all.refuses("another place took over this consumer at record 2", old)
	hasPositions(t, old)
}

// A restored home has no cursor, so the new store's first one is what stops the old.
func TestAStoresFirstCursorFindsARoundThatHasJustBegun(t *testing.T) {
	h, next := newHomes(t), t.TempDir()
	all := view{h, "default", h.two, 0}
	must(t, all.ReserveLedger(t.Context(), h.one, "default"))
	h.bill(h.one, 2)
	files, err := OpenFiles(next, JSONLines, Consumer{TakeOver: true})
	must(t, err)
	got, _ := files.Deliver(t.Context(), overtaken{&all, func() {
		_ = all.MoveCursor(t.Context(), h.one, 0, firstTenure)
		_ = all.BeginRound(t.Context(), h.one, 2, firstTenure)
	}})
	if must(t, files.Close()); got != 0 {
		t.Errorf("it takes %d records of the old store's round", got)
	}
}
