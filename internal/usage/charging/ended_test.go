package charging

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// takeOver exports, with a take-over if the directory asks for one.
func takeOver(t *testing.T, dir string, l *ledger) {
	err := deliver(t, dir, JSONLines, l)
	if err != nil && strings.Contains(err.Error(), "another federation") {
		files, err := OpenFiles(dir, JSONLines, Consumer{TakeOver: true, Note: func(string) {}})
		must(t, err)
		_, err = files.Deliver(t.Context(), l)
		must(t, errors.Join(err, files.Close()))
		return
	}
	must(t, err)
}

// Whatever step an export dies at, a record that the home has dropped must come to light though that ledger is never seen again.
func TestARestoreLeavesNoRecordInAHiddenFile(t *testing.T) {
	for crashAt, crashed := 1, true; crashed; crashAt++ {
		old, restored, dir := newLedger(t, 4), newLedger(t, 0), t.TempDir()
		restored.topology.Generation++
		old.stepsLeft = crashAt
		crashed = errors.Is(deliver(t, dir, JSONLines, old), errCrash)
		takeOver(t, dir, restored)
		got := bytes.Count(bytes.Join(collect(t, dir), nil), []byte("\n"))
		if uint64(got) < old.committed {
			t.Fatalf("after a crash at step %d the home has dropped %d records, and the files have %d", crashAt, old.committed, got)
		}

		// Two federations may take turns in one directory.
		old.stepsLeft, old.end = 0, 6
		takeOver(t, dir, old)
		got += bytes.Count(bytes.Join(collect(t, dir), nil), []byte("\n"))
		if left, _ := filepath.Glob(filepath.Join(dir, ".ground*")); got != 6 || len(left) > 0 {
			t.Fatalf("after a crash at step %d, 6 records became %d, and %q is left", crashAt, got, left)
		}
	}
}

func TestTakingOverDoesNotExcuseALaterLoss(t *testing.T) {
	l, dir := newLedger(t, 5), t.TempDir()
	l.committed, l.known = 3, true
	var notes []string
	files, err := OpenFiles(dir, CSV, Consumer{Note: func(note string) { notes = append(notes, note) }})
	must(t, err)
	defer func() { must(t, files.Close()) }()
	refused := func(last int) {
		t.Helper()
		if _, err := files.Deliver(t.Context(), l); err == nil || !strings.Contains(err.Error(), fmt.Sprint("lacks its records 0 to ", last)) {
			t.Fatalf("got %v", err)
		}
	}
	refused(2)
	files.TakeOver = true
	if n, err := files.Deliver(t.Context(), l); n != 2 || err != nil || len(notes) != 1 {
		t.Fatalf("%d records, %v, and the notes %q", n, err, notes)
	}
	must(t, os.Remove(files.positionPath("ground-1.0_7")))
	refused(4)
}
