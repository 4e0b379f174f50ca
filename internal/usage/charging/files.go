package charging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/gofrs/flock"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const fileRecords = 1_000_000

// The states of a hidden file.
const (
	part  = ".part"
	ready = ".ready"
	due   = ".due"
)

// Files delivers records as files in a directory. A file passes through three names:
//
//	.NAME.part    being written; a restart throws it away
//	.NAME.ready   whole and on disk; a restart commits the cursor again and goes on
//	NAME          the cursor is past it, so it will never be written again
//
// A restore may end the ledger before that. The file may then be the only copy, so it gets its name with no
// word from a home. An empty .NAME.due has the cursor moved after all, should that ledger's federation export here again.
//
// Whoever reads the directory may therefore take away any file with no dot in front.
// So the files cannot show a gap, and .position-LEDGER says how far the directory has come.
type Files struct {
	Consumer

	dir    string
	format Format
	lock   *flock.Flock
}

// OpenFiles claims a directory for this process.
func OpenFiles(dir string, format Format, consumer Consumer) (*Files, error) {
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
	return &Files{Consumer: consumer, dir: dir, format: format, lock: lock}, nil
}

// Close gives up the directory.
func (f *Files) Close() error { return f.lock.Unlock() }

// Deliver writes out what the ledgers hold now, and returns how many records it wrote.
func (f *Files) Deliver(ctx context.Context, src Source) (uint64, error) {
	if err := f.release(src); err != nil {
		return 0, err
	}
	return f.run(ctx, src, f, f.dir, func(r *round, home session.ShardID) (written uint64, err error) {
		at, err := r.open(ctx, home) // before any cursor moves
		if err == nil {
			at, err = f.hold(ctx, r, home, at)
		}
		if err != nil {
			return 0, err
		}
		at.Committed, err = f.recover(ctx, r, home, at)
		if err != nil {
			return 0, err
		}
		from, err := f.resume(ctx, r, home, at)
		switch {
		case err != nil:
		case !at.Known: // from now on, the ledger keeps its records for this consumer
			_, err = r.enter(ctx, home, from)
		case from > at.Committed:
			err = r.commit(ctx, home, from)
		}
		for err == nil && from < at.End {
			to := runEnd(at, from, fileRecords)
			if f.Refill && from < at.Committed { // a take-over must find a hidden file wholly before the cursor, or wholly after
				to = min(to, at.Committed)
			}
			name := fmt.Sprintf("%s_%012d-%012d.%s", src.Topology().LedgerName(home), from, to-1, f.format)
			records, failed := f.write(ctx, r, home, name, from, to)
			if failed != nil {
				return written, failed
			}
			written += records
			from, err = at.Holes.Past(to), f.publish(ctx, r, home, name, to)
		}
		return written, err
	})
}

func (f *Files) hidden(name, state string) string { return filepath.Join(f.dir, "."+name+state) }

func (f *Files) write(ctx context.Context, r *round, home session.ShardID, name string, from, to uint64) (written uint64, _ error) {
	file, err := os.OpenFile(f.hidden(name, part), os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o640)
	if err != nil {
		return 0, err
	}
	w, err := NewWriter(file, f.format)
	if err == nil {
		err = errors.Join(r.read(ctx, home, from, to, func(records []Record) error {
			written += uint64(len(records))
			return w.Write(records)
		}), w.Close())
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return written, durable.Rename(file.Name(), f.hidden(name, ready))
}

func (f *Files) publish(ctx context.Context, r *round, home session.ShardID, name string, to uint64) error {
	if err := f.pass(ctx, r, home, to); err != nil {
		return err
	}
	return f.show(name)
}

// pass moves the home's cursor, and then the directory's position.
func (f *Files) pass(ctx context.Context, r *round, home session.ShardID, to uint64) error {
	if err := r.commit(ctx, home, to); err != nil {
		return err
	}
	return writePosition(f.positionPath(r.src.Topology().LedgerName(home)), to)
}

func (f *Files) show(name string) error {
	return durable.Rename(f.hidden(name, ready), filepath.Join(f.dir, name))
}

// leftover is a hidden file that an earlier run has left.
type leftover struct {
	name, ledger, state string
	from, to            uint64 // the positions of its first record, and after its last
}

var leftoverPattern = regexp.MustCompile(`^\.((.+)_(\d{12,19})-(\d{12,19})\.\w+)(\.part|\.ready|\.due)$`)

// leftovers lists them in the order of their names, and so of their positions in each ledger.
func (f *Files) leftovers() (found []leftover, err error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		if m := leftoverPattern.FindStringSubmatch(entry.Name()); m != nil {
			first, _ := strconv.ParseUint(m[3], 10, 64) // the pattern admits only numbers that fit
			last, _ := strconv.ParseUint(m[4], 10, 64)
			found = append(found, leftover{m[1], m[2], m[5], first, last + 1})
		}
	}
	return found, err
}

// recover finishes what an earlier run left undone in a ledger, and returns where that leaves the cursor.
func (f *Files) recover(ctx context.Context, r *round, home session.ShardID, at admin.LedgerPage) (uint64, error) {
	cursor := at.Committed
	found, err := f.leftovers()
	if err != nil {
		return 0, err
	}
	for _, l := range found {
		if l.ledger != r.src.Topology().LedgerName(home) {
			continue
		}
		if l.state == ready && at.Known && at.Committed > l.to && !f.Refill && !f.TakeOver {
			return 0, fmt.Errorf("%s was left hidden, and the consumer has since gone on somewhere else; if that place took up before record %d it has these records, so delete the file; "+
				"if not, or after a rollback, give --refill or --take-over to finish it", f.hidden(l.name, ready), l.to)
		}
		if l.state != part {
			cursor, err = max(cursor, l.to), f.pass(ctx, r, home, l.to)
		}
		if err == nil && l.state == ready {
			err = f.show(l.name)
		} else if err == nil {
			err = os.Remove(f.hidden(l.name, l.state))
		}
		if err != nil {
			return 0, fmt.Errorf("finishing %s: %w", f.hidden(l.name, l.state), err)
		}
	}
	return cursor, nil
}

// hold is round.hold. Whether or not that succeeds, it settles a whole file that was hidden at a take-over, by this store or another.
func (f *Files) hold(ctx context.Context, r *round, home session.ShardID, at admin.LedgerPage) (admin.LedgerPage, error) {
	ledger := r.src.Topology().LedgerName(home)
	path := filepath.Join(f.dir, writerPrefix+ledger)
	writer, err := readOrZero(path)
	if err != nil {
		return at, err
	}
	writer = max(writer, firstTenure)
	at, err = r.hold(ctx, home, at)
	takeOvers := r.cursor(at).TakeOvers
	if i := slices.IndexFunc(takeOvers, func(t admin.TakeOver) bool { return t.Tenure > writer }); i >= 0 {
		err = errors.Join(err, f.settle(ledger, takeOvers[i].At))
	}
	if err == nil && writer != r.tenure {
		err = writePosition(path, r.tenure)
	}
	return at, err
}

// settle shows a hidden file whose tenure left the cursor past it, and discards one whose records the next tenure got.
func (f *Files) settle(ledger string, leftAt uint64) error {
	found, err := f.leftovers()
	for _, l := range found {
		switch {
		case err != nil || l.ledger != ledger || l.state != ready:
		case leftAt == admin.UnknownPosition:
			err = fmt.Errorf("%s was left hidden too many take-overs ago; delete it if another place has its records, or else rename it %s", f.hidden(l.name, ready), l.name)
		case l.from < leftAt:
			err = writePosition(f.positionPath(ledger), l.to)
			if err == nil {
				err = f.show(l.name)
			}
		default:
			err = os.Remove(f.hidden(l.name, ready))
		}
	}
	return err
}

// release gives up what was left of ledgers that the federation does not have.
func (f *Files) release(src Source) error {
	found, err := f.leftovers()
	if err != nil {
		return err
	}
	t := src.Topology()
	for _, l := range found {
		switch {
		case slices.ContainsFunc(t.Homes, func(home session.ShardID) bool { return t.LedgerName(home) == l.ledger }):
		case l.state == part:
			err = os.Remove(f.hidden(l.name, part))
		case l.state == ready:
			err = durable.WriteFile(f.hidden(l.name, due), nil, 0o640)
			isRemoved := slices.ContainsFunc(t.RemovedLedgers(), func(r federation.RemovedLedger) bool { return t.LedgerName(r.Home.ID()) == l.ledger })
			if err == nil && isRemoved {
				err = writePosition(f.positionPath(l.ledger), l.to)
			}
			if err == nil {
				f.Note(fmt.Sprintf("Finishing %s, which an export from an earlier federation left hidden.", l.name))
				err = f.show(l.name)
			}
		}
		if err != nil {
			return fmt.Errorf("finishing %s: %w", f.hidden(l.name, l.state), err)
		}
	}
	return nil
}
