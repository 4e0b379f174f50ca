package charging

import (
	"context"
	"errors"
	"fmt"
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
			err = fmt.Errorf("%s lacks the records %d to %d of %s, which has been removed, so nothing can fetch them again; "+
				"take them from a backup or from another consumer, and then give --take-over --force", r.store, position, removed.End-1, ledger)
		}
		lacks = append(lacks, err)
	}
	return errors.Join(lacks...)
}
