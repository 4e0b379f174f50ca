package charging

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A store, which is a directory or a database, has a position in each ledger, and belongs to one consumer.
// A ledger drops what the consumers that it knows of have passed. So each round first tells every
// ledger of the consumers that have begun at another, and only then moves a cursor.

// surveyLimit is how long a silent home delays the others' records.
const surveyLimit = 2 * time.Second

// Consumer is who a store belongs to, and what it may do about records that it lacks. TakeOver
// and Refill end with the first round that succeeds, since they were not meant for a later loss.
type Consumer struct {
	Name string // as the Source has it; empty for the default
	// TakeOver lets a store with no position in a ledger go on from where the consumer has come elsewhere.
	TakeOver bool
	// Refill has a store that is behind its cursor take those records again, if the home still keeps them.
	Refill bool
	// Note is told of what is no error, but may be a surprise.
	Note func(string)
}

func (c *Consumer) name() string { return cmp.Or(c.Name, admin.DefaultConsumer) }

// key names a position in a store. Earlier releases had only the default consumer.
func (c *Consumer) key(ledger string) string {
	if c.name() == admin.DefaultConsumer {
		return ledger
	}
	return ledger + "@" + c.Name
}

// round is one pass of a store over the ledgers.
type round struct {
	*Consumer
	src   Source
	store string // what messages call it

	fresh bool // the store had no position
	older bool // it has one in another federation's ledger, such as the one before a restore

	mu    sync.Mutex
	begun map[string]bool // the consumers that some ledger has had a cursor from
}

// run calls deliver for every ledger, for a store that has positions under those keys.
func (c *Consumer) run(ctx context.Context, src Source, store string, keys []string, deliver func(*round, session.ShardID) (uint64, error)) (uint64, error) {
	r, t := &round{Consumer: c, src: src, store: store, fresh: len(keys) == 0, begun: map[string]bool{}}, src.Topology()
	for _, key := range keys {
		ledger, owner, _ := strings.Cut(key, "@")
		if owner = cmp.Or(owner, admin.DefaultConsumer); owner != c.name() {
			return 0, fmt.Errorf("%s has the records of the consumer %s, and would leave %s without them; give --consumer %[2]s", store, owner, c.name())
		}
		r.older = r.older || !slices.ContainsFunc(t.GroundShards, func(home session.ShardID) bool { return t.LedgerName(home) == ledger })
	}
	r.survey(ctx)
	records, err := eachLedger(src, func(home session.ShardID) (uint64, error) { return deliver(r, home) })
	if err == nil {
		c.TakeOver, c.Refill = false, false
	}
	return records, err
}

// survey learns the consumers. A store that is new, or takes over, also has the ledgers keep their records for it, before it has a position in any.
func (r *round) survey(ctx context.Context) {
	_, _ = eachLedger(r.src, func(home session.ShardID) (uint64, error) { // a home that fails here gets a longer try, and is named, in the round itself
		ctx, cancel := context.WithTimeout(ctx, surveyLimit)
		defer cancel()
		at, err := bounds(ctx, r.src, home)
		r.mu.Lock()
		for _, cursor := range at.Cursors {
			r.begun[cursor.Consumer] = r.begun[cursor.Consumer] || !cursor.Reserved
		}
		r.mu.Unlock()
		if err == nil && (r.fresh || r.TakeOver) && !lists(at, r.name()) {
			err = r.src.ReserveLedger(ctx, home, r.name())
		}
		return 0, err
	})
}

func lists(at admin.LedgerPage, consumer string) bool {
	return slices.ContainsFunc(at.Cursors, func(c admin.Cursor) bool { return c.Consumer == consumer })
}

// open returns a ledger's bounds, once it keeps its records for the other consumers.
func (r *round) open(ctx context.Context, home session.ShardID) (admin.LedgerPage, error) {
	at, err := bounds(ctx, r.src, home)
	for _, other := range slices.Sorted(maps.Keys(r.begun)) {
		if err == nil && r.begun[other] && other != r.name() && !lists(at, other) {
			err = r.src.ReserveLedger(ctx, home, other)
		}
	}
	return at, err
}

// begin returns the first position for a ledger that the store has none in.
func (r *round) begin(ledger string, at admin.LedgerPage) (uint64, error) {
	missed := at.Committed > 0 && (r.older || !r.fresh && !lists(at, r.name()))
	switch {
	case r.Refill && (at.Known || missed):
		return 0, nil
	case r.TakeOver:
	case at.Known:
		lacks := "has no position in it"
		if at.Committed > 0 {
			lacks = fmt.Sprintf("lacks its records 0 to %d", at.Committed-1)
		}
		return 0, fmt.Errorf("%s %s: either it was rolled back, or this consumer's records have so far gone somewhere else, which would never get those taken here; "+
			"give --refill after a rollback, --consumer NAME to get a copy of each record, or --take-over to go on here instead", r.store, lacks)
	case missed:
		return 0, fmt.Errorf("%s lacks its records 0 to %d, which the home dropped before it knew of this consumer; "+
			"give --refill to take them if it still can, or --take-over to go on without them", r.store, at.Committed-1)
	}
	if at.Committed > 0 {
		r.Note(fmt.Sprintf("%s takes up %s at record %d; the earlier ones were exported before.", r.store, ledger, at.Committed))
	}
	return at.Committed, nil
}

// checkGap fails if the store is behind the home's cursor, unless it is to be refilled and can be. entry is where it keeps that position.
func (r *round) checkGap(ctx context.Context, home session.ShardID, position uint64, at admin.LedgerPage, entry string) error {
	if position >= at.Committed {
		return nil
	}
	kept, err := r.src.RereadLedger(ctx, home, position, 1)
	remedy := "if no other place has them, give --refill to take them again"
	switch {
	case err != nil:
		return err
	case kept.First != position:
		remedy = fmt.Sprintf("the home keeps only those from %d on", kept.First)
	case r.Refill:
		return nil
	}
	return fmt.Errorf("%s lacks its records %d to %d: they went somewhere else, or %s was rolled back; %s; to go on without them, delete %s and give --take-over",
		r.store, position, at.Committed-1, r.store, remedy, entry)
}

// read calls each with exactly the records from one position up to another.
func (r *round) read(ctx context.Context, home session.ShardID, from, to uint64, each func([]Record) error) error {
	readPage := r.src.ReadLedger
	if r.Refill {
		readPage = r.src.RereadLedger
	}
	for from < to {
		page, err := readPage(ctx, home, from, int(min(to-from, pageRecords)))
		if err != nil {
			return err
		}
		if page.First != from || len(page.Records) == 0 {
			return fmt.Errorf("it no longer has the records from %d on, but starts at %d: another process has moved this consumer's cursor", from, page.First)
		}
		if err := each(Records(r.src.Topology(), home, page)); err != nil {
			return err
		}
		from += uint64(len(page.Records))
	}
	return nil
}
