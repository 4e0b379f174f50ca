package charging

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"baton/internal/base/durable"
	"baton/internal/model/session"
)

// checkRemoved fails if the store lacks records of a ledger that has been removed. Every consumer had those, so it has lost them.
// A store that has begun or taken over since never had them, and is given a position at that ledger's end.
func (r *round) checkRemoved(ctx context.Context, s store) error {
	var lacks []error
	for _, removed := range r.src.Topology().RemovedLedgers() {
		ledger := r.src.Topology().LedgerName(removed.Home.ID())
		position, err := s.position(ctx, r.key(ledger))
		switch {
		case err != nil || position >= removed.End:
		case r.Force || r.TakeOver && !r.Refill && (r.fresh || r.unbound):
			r.Note(fmt.Sprintf("%s goes on without the records %d to %d of %s, which has been removed.", r.store, position, removed.End-1, ledger))
			err = s.setPosition(ctx, r.key(ledger), removed.End)
		default:
			err = fmt.Errorf("%s lacks the records %d to %d of %s, which has been removed; "+
				"add them from %s in the directory that `baton apply --remove` was run in, and then give --take-over --force", r.store, position, removed.End-1, ledger, copyName(ledger))
		}
		lacks = append(lacks, err)
	}
	return errors.Join(lacks...)
}

func copyName(ledger string) string { return filepath.Join("removed-ledgers", ledger+".jsonl.gz") }

// CopyLedger writes all the records that a ledger keeps to a file in a federation's directory, and returns its path.
// They are what a refill could have read, had the home not been removed.
func CopyLedger(ctx context.Context, src Source, home session.ShardID, dir string) (string, error) {
	path := filepath.Join(dir, copyName(src.Topology().LedgerName(home)))
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", err
	}
	return path, durable.Write(path, 0o600, func(file io.Writer) error {
		packed := gzip.NewWriter(file)
		out, err := NewWriter(packed, JSONLines)
		if err != nil {
			return err
		}
		return errors.Join(writeKept(ctx, src, home, out), out.Close(), packed.Close())
	})
}

func writeKept(ctx context.Context, src Source, home session.ShardID, out Writer) error {
	for from := uint64(0); ; {
		page, err := src.RereadLedger(ctx, home, from, pageRecords)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if err := out.Write(Records(src.Topology(), home, page)); err != nil {
			return err
		}
		from = page.First + uint64(len(page.Records))
	}
}
