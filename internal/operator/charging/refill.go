package charging

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A store that is rolled back past a take-over has forgotten which tenures were its own. The records since the latest are taken to be, since the
// operator refills this place. So are those of the tenure that it remembers. Any between may be in another place, or in none, and only the operator knows.

// planRefill fails unless the operator has said what becomes of those. It comes before the store draws a tenure, which would hide what it has lost.
func (r *round) planRefill(ctx context.Context, s store, surveyed map[session.ShardID]admin.LedgerPage) error {
	t, positions := r.src.Topology(), map[string]uint64{}
	var notes []string
	for _, home := range t.GroundShards {
		at, answered := surveyed[home]
		ledger := t.LedgerName(home)
		if !answered {
			return fmt.Errorf("%s may have been rolled back past a take-over, so --refill needs every home, and %s does not answer", r.store, t.ShardName(home))
		}
		position, err := s.position(ctx, r.key(ledger))
		if err != nil {
			return err
		}
		from, to := r.doubtful(r.cursor(at), position)
		switch {
		case from >= to:
			continue
		case from > position:
			return fmt.Errorf("%s was rolled back past several take-overs: its own records %d to %d of %s lie before %d to %d, which another place may have; "+
				"give --refill with --abandon to take them all, and remove here any that are in both", r.store, position, from-1, ledger, from, to-1)
		case !r.SinceTakeOver:
			return fmt.Errorf("%s was rolled back past a take-over, and the records %d to %d of %s are from before that; "+
				"if another place has them give --refill with --since-take-over, and if none has, with --abandon", r.store, from, to-1, ledger)
		}
		positions[r.key(ledger)] = to
		notes = append(notes, fmt.Sprintf("%s goes on without the records %d to %d of %s.", r.store, from, to-1, ledger))
	}
	for _, note := range notes {
		r.Note(note)
	}
	if r.fresh && len(positions) > 0 {
		return s.start(ctx, positions)
	}
	for key, position := range positions {
		if err := s.setPosition(ctx, key, position); err != nil {
			return err
		}
	}
	return nil
}

// doubtful returns those of the records from a position on that went to neither the store's tenure nor the latest.
func (r *round) doubtful(u *admin.Cursor, position uint64) (from, to uint64) {
	if u.Latest().Tenure <= firstTenure {
		return 0, 0
	}
	if r.fresh {
		return 0, u.Latest().At
	}
	i := slices.IndexFunc(u.TakeOvers, func(t admin.TakeOver) bool { return t.Tenure > r.tenure })
	switch {
	case i < 0:
		return 0, 0
	case u.TakeOvers[i].At == admin.UnknownPosition:
		return position, u.Latest().At
	}
	return max(position, u.TakeOvers[i].At), u.Latest().At
}
