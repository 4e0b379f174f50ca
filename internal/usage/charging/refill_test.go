package charging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func (v view) refusesRefill(text, dir string, as Consumer) {
	v.t.Helper()
	as.Refill = true
	for range 2 { // a refusal leaves nothing that lets the next try pass
		if got, err := v.export(dir, as); got != 0 || err == nil || !strings.Contains(err.Error(), text) {
			v.t.Fatalf("it got %d records and %v, in place of %q", got, err, text)
		}
	}
}

// anyTime names the take-over, if there was only one.
const anyTime = "2"

func tookOverAt(t *testing.T, store string) string {
	tenure, err := readPosition(filepath.Join(store, "."+string(itself)))
	must(t, err)
	return time.UnixMicro(int64(tenure)).UTC().Format(sinceLayout)
}

func copyOf(t *testing.T, dir string) string {
	copied := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// moved returns homes whose first has given its records 0 and 1 to one store, and 2 and 3 to one that took over.
func moved(t *testing.T) (all view, first string) {
	h, first, next := newHomes(t), t.TempDir(), t.TempDir()
	all = view{h, "default", 0, 0}
	h.bill(h.one, 2)
	all.delivers(2, first, Consumer{})
	h.bill(h.one, 2)
	all.delivers(2, next, Consumer{TakeOver: true})
	return all, first
}

// Bug 367.
func TestARefillTakesNoRecordOfTheStoreBeforeItUnasked(t *testing.T) {
	all, _ := moved(t)
	emptied := t.TempDir()
	all.refusesRefill("the records 0 to 1", emptied, Consumer{})
	all.refusesRefill("the records 0 to 1", emptied, Consumer{TakeOver: true})
	view{all.homes, "default", all.one, 0}.refusesRefill("needs every home", emptied, Consumer{Since: anyTime})
	all.delivers(4, emptied, Consumer{Refill: true, Force: true})
}

func TestARefillSinceATakeOverMayBeKilledAtAnyStep(t *testing.T) {
	for step := 2; step < 40; step++ {
		all, _ := moved(t)
		emptied, since := t.TempDir(), Consumer{Refill: true, Since: anyTime}
		_, _ = view{all.homes, "default", 0, step}.export(emptied, since) // it is killed
		_, err := all.export(emptied, since)
		must(t, err)
		hasPositions(t, emptied, 2, 3)
	}
}

func TestAStoreThatCameBackIsNotRefilledWithWhatItMissed(t *testing.T) {
	all, first := moved(t)
	collect(t, first)
	copied, earlier := copyOf(t, first), copyOf(t, first)
	position := positionPrefix + all.topology.LedgerName(all.one)
	must(t, writePosition(filepath.Join(earlier, position), 1))
	must(t, os.Remove(filepath.Join(first, position)))
	all.bill(all.one, 2)
	all.delivers(2, first, Consumer{TakeOver: true})

	all.refusesRefill("its own records 1 to 1", earlier, Consumer{Since: tookOverAt(t, first)})
	all.refusesRefill("the records 2 to 3", copied, Consumer{})
	all.delivers(2, copied, Consumer{Refill: true, Since: tookOverAt(t, first)})
	hasPositions(t, copied, 4, 5)
}

// Bug 382. The first refill has drawn a tenure of its own. Only the second home still has the take-over that moved the consumer.
func TestASecondRefillSkipsNoneOfTheStoresOwnRecords(t *testing.T) {
	h := newHomes(t)
	all, since := view{h, "default", 0, 0}, Consumer{Refill: true, Since: anyTime}
	h.bill(h.one, 2)
	all.delivers(2, t.TempDir(), Consumer{})
	h.bill(h.two, 3)
	next := t.TempDir()
	all.delivers(3, next, Consumer{TakeOver: true})
	all.delivers(3, t.TempDir(), since)

	emptied := t.TempDir()
	movedAt := tookOverAt(t, next)
	all.refusesRefill("--refill --since "+movedAt+"   leaves out the records 0 to 1", emptied, since)
	all.refusesRefill("Say when", emptied, Consumer{Since: "1999"})
	all.refusesRefill("Say when", emptied, Consumer{Since: movedAt[:2]}) // which fits the refill too
	all.delivers(3, emptied, Consumer{Refill: true, Since: movedAt})
	all.delivers(3, t.TempDir(), Consumer{Refill: true, Since: movedAt})
}

func TestAStoreThatWasLeftGoesOnWithoutWhatItMissedOnlyIfForced(t *testing.T) {
	all, first := moved(t)
	collect(t, first)
	all.bill(all.one, 2)
	if got, err := all.export(first, Consumer{TakeOver: true}); got != 0 || err == nil || !strings.Contains(err.Error(), "lacks its records 2 to 3") {
		t.Fatalf("it got %d records and %v", got, err)
	}
	all.delivers(2, first, Consumer{TakeOver: true, Force: true})
	all.delivers(0, first, Consumer{})
	hasPositions(t, first, 4, 5)
}

// Bug 215.
func TestAStoreThatLosesManyRecordsCanBeRefilled(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	all := view{h, "own", 0, 0}
	all.delivers(0, dir, Consumer{})
	h.bill(h.one, overKept)
	h.pass(h.one) // as the store did, before it was rolled back to its first round
	all.refuses("lacks its records 0 to 269999", dir)
	all.delivers(overKept, dir, Consumer{Refill: true})
}

// Bug 352. The backup is older than the consumer, and another has run since the restore.
func TestAStoreOfAnotherFederationGetsEveryRecordOnceItTakesOver(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	must(t, writePosition(filepath.Join(dir, positionPrefix+"ground-1.0_5"), 57))
	h.bill(h.one, 3)
	h.pass(h.one)
	all := view{h, "default", 0, 0}
	all.refuses("run this once with --take-over", dir)
	all.delivers(3, dir, Consumer{TakeOver: true})
	all.delivers(0, dir, Consumer{})
}

// Bug 500. A store that was left looks the same as one that was rolled back past a take-over of its own.
func TestAStoreThatWasLeftIsNotRefilledWithItsSuccessorsRecordsUnasked(t *testing.T) {
	all, first := moved(t)
	all.refuses("another place took over", first)
	all.refusesRefill("the records 2 to 3", first, Consumer{})
	hasPositions(t, first, 0, 1)
}
