package charging

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A store that is left behind by a take-over need not lack any record, so its position does not show that. Each store therefore has a
// tenure, which goes with its cursors, and a home refuses one below the highest that it has seen of that consumer. A store that takes over
// draws a higher one, and has a home log it before it reads where to go on. spec/tenures.pml is the model.
//
// A directory hides a file until its cursor has moved. A database cannot hide a commit, so it has the home log a round before each. It may finish
// that in spite of a take-over, and the new store takes nothing until it has. spec/rounds.pml is the model.

// firstTenure is that of a store which has never taken over. Zero is for the operator's own consumers, which are not judged.
const firstTenure = 1

// holder says whose tenure a store keeps, and is the name that it keeps it under.
type holder string

const (
	itself    holder = "take-over"
	successor holder = "taken-over"
)

// cursor returns the consumer's own, or the zero Cursor.
func (c *Consumer) cursor(at admin.LedgerPage) *admin.Cursor {
	if i := slices.IndexFunc(at.Cursors, func(u admin.Cursor) bool { return u.Consumer == c.name() }); i >= 0 {
		return &at.Cursors[i]
	}
	return &admin.Cursor{}
}

// learnTenure reads the store's tenure. It draws a new one for a store that takes over, that follows a forgotten one, or whose rollback has lost its own.
// A store that learns of a higher one keeps that, since a restore may make the homes forget it.
func (r *round) learnTenure(ctx context.Context, s store, surveyed map[session.ShardID]admin.LedgerPage) error {
	own, err := s.tenure(ctx, itself)
	if err != nil {
		return err
	}
	noted, err := s.tenure(ctx, successor)
	if err != nil {
		return err
	}
	r.tenure = max(own, firstTenure)
	r.latest = max(r.tenure, noted)
	follows := false
	for _, at := range surveyed {
		r.latest, follows = max(r.latest, r.cursor(at).Latest().Tenure), follows || at.Forgotten && r.fresh && !r.listed[r.name()]
	}
	if r.Refill && !r.abandons() && r.latest > firstTenure && (r.fresh || r.latest > r.tenure) {
		if err := r.planRefill(ctx, s, surveyed); err != nil {
			return err
		}
	}
	switch overtaken := r.latest > r.tenure; {
	case r.TakeOver || follows || r.Refill && overtaken:
		// The clock puts it above those that only a silent home knows of, or that a restore or a forgetting has dropped.
		r.tenure = max(r.latest+1, uint64(max(time.Now().UnixMicro(), 0)))
		return s.setTenure(ctx, itself, r.tenure)
	case overtaken && r.latest > noted && !r.fresh:
		return s.setTenure(ctx, successor, r.latest)
	}
	return nil
}

// hold returns a ledger's bounds once no earlier store can move the cursor, and fails if a later one has taken over at any home.
func (r *round) hold(ctx context.Context, home session.ShardID, at admin.LedgerPage) (admin.LedgerPage, error) {
	const remedy = "stop this job, or give --take-over to move the consumer back to %s, or --refill if that was rolled back"
	switch latest := r.cursor(at).Latest(); {
	case latest.Tenure > r.tenure:
		return at, fmt.Errorf("another place took over this consumer at record %d, and gets each from there on; "+remedy, latest.At, r.store)
	case r.latest > r.tenure:
		return at, fmt.Errorf("another place took over this consumer; "+remedy, r.store)
	case at.Known && r.tenure > max(latest.Tenure, firstTenure): // or else its first cursor does this
		return r.enter(ctx, home, 0)
	}
	return at, r.checkRound(at)
}

// enter commits a cursor that may be this tenure's first, and returns the bounds that the earlier ones have left.
func (r *round) enter(ctx context.Context, home session.ShardID, position uint64) (at admin.LedgerPage, err error) {
	err = r.commit(ctx, home, position)
	if err == nil {
		at, err = bounds(ctx, r.src, home)
	}
	if err != nil {
		return at, err
	}
	return at, r.checkRound(at)
}

// checkRound fails while an earlier store may have records that the cursor has not passed.
func (r *round) checkRound(at admin.LedgerPage) error {
	u := r.cursor(at)
	if !u.InRound() || u.Round.Tenure >= r.tenure || r.abandons() || r.Refill {
		return nil
	}
	return fmt.Errorf("the database that this consumer is leaving was storing the records %d to %d, and may have them; let its `billing load` finish, or run that once more, "+
		"and then this again; if it will never run again and lacks them, give --take-over --force", u.Position, u.Round.To-1)
}

func (r *round) commit(ctx context.Context, home session.ShardID, position uint64) error {
	return r.src.MoveCursor(ctx, home, position, r.tenure)
}
