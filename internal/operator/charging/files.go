package charging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"

	"baton/internal/base/durable"
	"baton/internal/model/session"
)

const fileRecords = 1_000_000

// Files delivers records as files in a directory. A file passes through three names:
//
//	.NAME.part    being written; a restart throws it away
//	.NAME.ready   whole and on disk; a restart commits the cursor again and goes on
//	NAME          the cursor is past it, so it will never be written again
//
// Whoever reads the directory may therefore take away any file with no dot in front.
// So the files cannot show a gap, and .position-LEDGER says how far the directory has come.
type Files struct {
	// TakeOver lets a directory that is new go on from where the consumer has come elsewhere.
	TakeOver bool

	dir    string
	format Format
	lock   *flock.Flock
	note   func(string)
}

// OpenFiles claims a directory for this process. It tells note of what is no error, but may be a surprise.
func OpenFiles(dir string, format Format, note func(string)) (*Files, error) {
	if _, err := NewWriter(io.Discard, format); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, ".lock"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another export is writing to %s", dir)
	}
	return &Files{dir: dir, format: format, lock: lock, note: note}, nil
}

// Close gives up the directory.
func (f *Files) Close() error { return f.lock.Unlock() }

// Deliver writes out what the ledgers hold now, and returns how many records it wrote.
func (f *Files) Deliver(ctx context.Context, src Source) (uint64, error) {
	return eachLedger(src, func(home session.ShardID) (written uint64, err error) {
		if err := f.recover(ctx, src, home); err != nil {
			return 0, err
		}
		at, err := bounds(ctx, src, home)
		if err == nil {
			err = f.resume(LedgerName(src.Topology(), home), at.Committed, at.Known)
		}
		from, end := at.Committed, at.End
		if err == nil && !at.Known { // from now on, the ledger keeps its records for this consumer
			err = src.CommitLedger(ctx, home, from)
		}
		for err == nil && from < end {
			to := min(end, from+fileRecords)
			name := fmt.Sprintf("%s_%012d-%012d.%s", LedgerName(src.Topology(), home), from, to-1, f.format)
			if err := f.write(ctx, src, home, name, from, to); err != nil {
				return written, err
			}
			written += to - from
			from, err = to, f.publish(ctx, src, home, name, to)
		}
		return written, err
	})
}

func (f *Files) positionPath(ledger string) string { return filepath.Join(f.dir, ".position-"+ledger) }

func (f *Files) setPosition(ledger string, position uint64) error {
	return durable.WriteFile(f.positionPath(ledger), fmt.Appendln(nil, position), 0o640)
}

// resume fails unless the ledger's cursor is where this directory left off.
func (f *Files) resume(ledger string, committed uint64, known bool) error {
	text, err := os.ReadFile(f.positionPath(ledger))
	if errors.Is(err, fs.ErrNotExist) {
		if known && !f.TakeOver {
			return errElsewhere
		}
		if committed > 0 {
			f.note(fmt.Sprintf("%s takes up %s at record %d; the earlier ones were exported before.", f.dir, ledger, committed))
		}
		return f.setPosition(ledger, committed)
	}
	if err != nil {
		return err
	}
	position, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	switch {
	case err != nil:
		return fmt.Errorf("%s is damaged: %w", f.positionPath(ledger), err)
	case position < committed:
		return fmt.Errorf("%s lacks its records %d to %d: another consumer took them, or the directory was rolled back; to go on without them, delete %s and give --take-over",
			f.dir, position, committed-1, f.positionPath(ledger))
	case position > committed:
		return fmt.Errorf("%s has its records up to %d, and its cursor is back at %d: if that lasts, the home has lost state", f.dir, position-1, committed)
	}
	return nil
}

func (f *Files) hidden(name, state string) string { return filepath.Join(f.dir, "."+name+state) }

func (f *Files) write(ctx context.Context, src Source, home session.ShardID, name string, from, to uint64) error {
	file, err := os.OpenFile(f.hidden(name, ".part"), os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o640)
	if err != nil {
		return err
	}
	w, err := NewWriter(file, f.format)
	if err == nil {
		err = errors.Join(read(ctx, src, home, from, to, w.Write), w.Close())
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.Rename(file.Name(), f.hidden(name, ".ready"))
}

func (f *Files) publish(ctx context.Context, src Source, home session.ShardID, name string, to uint64) error {
	if err := src.CommitLedger(ctx, home, to); err != nil {
		return err
	}
	if err := f.setPosition(LedgerName(src.Topology(), home), to); err != nil {
		return err
	}
	return durable.Rename(f.hidden(name, ".ready"), filepath.Join(f.dir, name))
}

// recover finishes what an earlier run left undone.
func (f *Files) recover(ctx context.Context, src Source, home session.ShardID) error {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return err
	}
	ledger := LedgerName(src.Topology(), home) + "_"
	for _, entry := range entries {
		rest, ours := strings.CutPrefix(entry.Name(), "."+ledger)
		if !ours {
			continue
		}
		var first, last uint64
		if rest, ready := strings.CutSuffix(rest, ".ready"); !ready {
			err = os.Remove(filepath.Join(f.dir, entry.Name()))
		} else if _, err = fmt.Sscanf(rest, "%d-%d.", &first, &last); err == nil {
			err = f.publish(ctx, src, home, ledger+rest, last+1)
		}
		if err != nil {
			return fmt.Errorf("finishing %s: %w", entry.Name(), err)
		}
	}
	return nil
}
