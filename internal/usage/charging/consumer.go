package charging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A store, which is a directory or a database, has a position in each ledger, and belongs to one consumer.
//
// Only a consumer's first round, or a take-over, chooses where a store begins. In any other ledger it begins at 0, so
// it gets each record or names it, whatever the homes know. A store with no position is refused if a home lists its consumer.
// A store whose positions are all of other federations is refused until it takes over, since a restore forgets any move since its backup.
// A store that begins after `billing forget` undoes that at each home, before it has a position there. One that has a position has been forgotten itself.
//
// A ledger drops what the consumers that it lists have passed. So that a gap is rare, each round has it list
// those of the other ledgers before it moves a cursor there. spec/consumers.pml and forgetting.pml are the models.

// surveyLimit is how long a silent home delays the others' records.
const surveyLimit = 2 * time.Second

// Consumer is who a store belongs to, and what it may do about records that it lacks. Those
// permissions end with the first round that succeeds, since they were not meant for a later loss.
type Consumer struct {
	Name string // as the Source has it; empty for the default
	// TakeOver lets a store with no position in a ledger go on from where the consumer has come elsewhere,
	// and one that has records which the home has lost go on after the hole. It binds a store to a restored federation.
	TakeOver bool
	// Refill has a store that is behind its cursor take those records again, if the home still keeps them. With TakeOver it takes what is left of them.
	Refill bool
	// Since tells a Refill when the consumer moved to this store, if another may have had it before: see refill.go.
	Since string
	// Force has a TakeOver go on from the cursor, whatever lies before that. It has a Refill take all that is kept, or all of that since Since.
	Force bool

	// Note is told of what is no error, but may be a surprise.
	Note func(string)
}

// abandons reports whether a store is to take the records that an earlier one was in the midst of, or with Refill all of its records.
func (c *Consumer) abandons() bool { return c.Force && c.Since == "" }

func (c *Consumer) name() string { return cmp.Or(c.Name, admin.DefaultConsumer) }

// key names a position in a store. Earlier releases had only the default consumer.
func (c *Consumer) key(ledger string) string {
	if c.name() == admin.DefaultConsumer {
		return ledger
	}
	return ledger + "@" + c.Name
}

// store is where a consumer keeps its positions.
type store interface {
	// keys lists the positions.
	keys(ctx context.Context) ([]string, error)
	// start gives a store that has no position these: all of them, or none.
	start(ctx context.Context, positions map[string]uint64) error
	// position returns one, or zero. setPosition only raises it.
	position(ctx context.Context, key string) (uint64, error)
	setPosition(ctx context.Context, key string, position uint64) error
	// tenure returns what setTenure has raised it to, or zero.
	tenure(ctx context.Context, whose holder) (uint64, error)
	setTenure(ctx context.Context, whose holder, tenure uint64) error
}

// round is one pass of a store over the ledgers.
type round struct {
	*Consumer
	src   Source
	store string              // what messages call it
	only  *federation.Partner // whose records it takes, or nil for all

	keys      []string        // of the store's positions, before any delivery
	fresh     bool            // the store had no position
	unbound   bool            // it had some, and all in the ledgers of other federations
	began     bool            // and has been given its first ones
	alive     bool            // where it has no position, a `billing forget` was meant for an earlier store
	forgotten bool            // in a ledger where it has a position
	listed    map[string]bool // the consumers of the ledgers that answered the survey

	tenure, latest uint64 // the store's, and the highest that it knows of: see tenure.go
}

// run calls deliver for every ledger.
func (c *Consumer) run(ctx context.Context, src Source, s store, called string, deliver func(*round, session.ShardID) (uint64, error)) (uint64, error) {
	keys, err := s.keys(ctx)
	if err != nil {
		return 0, err
	}
	for _, key := range keys {
		_, owner, _ := strings.Cut(key, "@")
		owner = cmp.Or(owner, admin.DefaultConsumer)
		if owner != c.name() {
			return 0, fmt.Errorf("%s has the records of the consumer %s, and would leave %s without them; give --consumer %[2]s", called, owner, c.name())
		}
	}
	r := &round{Consumer: c, src: src, store: called, keys: keys, fresh: len(keys) == 0, listed: map[string]bool{}}
	r.only, err = c.partner(src.Topology())
	if err != nil {
		return 0, err
	}
	c.TakeOver = c.TakeOver || c.Force
	surveyed := r.survey(ctx)
	if err := r.learnTenure(ctx, s, surveyed); err != nil {
		return 0, err
	}
	r.unbound = !r.fresh && !slices.ContainsFunc(src.Topology().Homes, r.hasPosition)
	if r.unbound && !c.TakeOver && !c.Refill && r.latest == r.tenure { // one that knows of a later place is told of that
		return 0, fmt.Errorf("%s has only the records of another federation, as after a restore, which does not know where billing had moved since its backup; "+
			"if this is the place for the consumer %s now, run this once with --take-over", called, c.name())
	}
	if r.fresh && !r.listed[c.name()] {
		if err := r.start(ctx, s, surveyed); err != nil {
			return 0, err
		}
	}
	r.alive = r.fresh && c.Refill || r.outlivesForgetting(surveyed)
	r.forgotten = r.wasForgotten(surveyed)
	records, err := eachLedger(src, func(home session.ShardID) (uint64, error) { return deliver(r, home) })
	if err == nil || !r.fresh { // a new store that has been refused must get no position
		err = errors.Join(err, r.checkRemoved(ctx, s))
	}
	if err == nil {
		*c = Consumer{Name: c.Name, Note: c.Note}
	}
	return records, err
}

// survey learns the consumers, and returns the bounds of each ledger that answers.
func (r *round) survey(ctx context.Context) map[session.ShardID]admin.LedgerPage {
	var mu sync.Mutex
	surveyed := map[session.ShardID]admin.LedgerPage{}
	r.briefly(ctx, func(ctx context.Context, home session.ShardID) error {
		at, err := bounds(ctx, r.src, home)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		surveyed[home] = at
		for _, cursor := range at.Cursors {
			r.listed[cursor.Consumer] = true
		}
		return nil
	})
	return surveyed
}

// briefly tries every home. One that fails here gets a longer try, and is named, in the round itself.
func (r *round) briefly(ctx context.Context, try func(context.Context, session.ShardID) error) {
	_, _ = eachLedger(r.src, func(home session.ShardID) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, surveyLimit)
		defer cancel()
		return 0, try(ctx, home)
	})
}

// start gives a new store its position in each surveyed ledger. It first undoes a `billing forget` there, and passes over a home that fails in that.
func (r *round) start(ctx context.Context, s store, surveyed map[session.ShardID]admin.LedgerPage) error {
	var mu sync.Mutex
	positions := map[string]uint64{}
	r.briefly(ctx, func(ctx context.Context, home session.ShardID) error {
		at, answered := surveyed[home]
		if !answered {
			return nil
		}
		if at.Forgotten {
			if err := r.src.ReviveConsumer(ctx, home); err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		ledger := r.src.Topology().LedgerName(home)
		positions[r.key(ledger)] = r.takeUp(ledger, at.Committed)
		return nil
	})
	for _, removed := range r.src.Topology().RemovedLedgers() {
		if len(positions) > 0 {
			positions[r.key(r.src.Topology().LedgerName(removed.Home.ID()))] = removed.End
		}
	}
	r.keys, r.began = slices.Sorted(maps.Keys(positions)), true
	return s.start(ctx, positions)
}

func (r *round) hasPosition(home session.ShardID) bool {
	return slices.Contains(r.keys, r.key(r.src.Topology().LedgerName(home)))
}

// outlivesForgetting reports whether the store has begun in this federation, and no ledger that it is in says that it has since been forgotten.
func (r *round) outlivesForgetting(surveyed map[session.ShardID]admin.LedgerPage) bool {
	return r.began || slices.ContainsFunc(r.src.Topology().Homes, r.hasPosition) && !r.wasForgotten(surveyed)
}

func (r *round) wasForgotten(surveyed map[session.ShardID]admin.LedgerPage) bool {
	return !r.began && slices.ContainsFunc(r.src.Topology().Homes, func(home session.ShardID) bool { return r.hasPosition(home) && surveyed[home].Forgotten })
}

// look returns a ledger's bounds. It undoes a `billing forget` for a take-over, and at a home that the store's first round has missed.
func (r *round) look(ctx context.Context, home session.ShardID) (admin.LedgerPage, error) {
	at, err := bounds(ctx, r.src, home)
	switch {
	case err == nil && r.forgotten && !r.TakeOver && !r.hasPosition(home): // a new home may not have heard
	case err != nil || !at.Forgotten:
		return at, err
	case r.TakeOver || r.alive && !r.hasPosition(home):
		return at, r.src.ReviveConsumer(ctx, home)
	case r.fresh && !r.began: // begin refuses it
		return at, nil
	}
	return at, errors.New("this consumer has been forgotten; to begin it again give --take-over")
}

func lists(at admin.LedgerPage, consumer string) bool {
	return slices.ContainsFunc(at.Cursors, func(c admin.Cursor) bool { return c.Consumer == consumer })
}

// open returns a ledger's bounds, once it lists the consumers of the others, unless those would leave this one no room.
func (r *round) open(ctx context.Context, home session.ShardID) (admin.LedgerPage, error) {
	at, err := r.look(ctx, home)
	lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(r.listed)), func(consumer string) bool { return lists(at, consumer) })
	after := len(at.Cursors) + len(lacking)
	if !lists(at, r.name()) && !r.listed[r.name()] {
		after++
	}
	if err != nil || len(lacking) == 0 || after > admin.MaxConsumers {
		return at, err
	}
	for _, consumer := range lacking {
		if err := r.src.ReserveLedger(ctx, home, consumer); err != nil {
			return at, err
		}
	}
	return bounds(ctx, r.src, home)
}

func (r *round) takeUp(ledger string, position uint64) uint64 {
	if position > 0 {
		r.Note(fmt.Sprintf("%s takes up %s at record %d; the earlier ones were exported before.", r.store, ledger, position))
	}
	return position
}

// begin returns the first position for a ledger that the store has none in, and fails unless it can go on from there.
func (r *round) begin(ctx context.Context, home session.ShardID, at admin.LedgerPage) (uint64, error) {
	elsewhere := r.listed[r.name()] || lists(at, r.name())
	switch {
	case r.unbound && !r.Refill && !at.Known: // the backup is older than the consumer, which is owed all that is kept
		kept, err := r.src.RereadLedger(ctx, home, 0, 1)
		return r.takeUp(r.src.Topology().LedgerName(home), kept.First), err
	case r.TakeOver && !r.Refill || r.fresh && !elsewhere:
		return r.takeUp(r.src.Topology().LedgerName(home), at.Committed), nil
	case r.fresh && !r.Refill:
		lacks := "has no position in it"
		if at.Committed > 0 {
			lacks = fmt.Sprintf("lacks its records 0 to %d", at.Committed-1)
		}
		return 0, fmt.Errorf("%s %s: either it was rolled back, or this consumer's records have so far gone somewhere else, which would never get those taken here; "+
			"give --refill after a rollback, --consumer NAME to get a copy of each record, or --take-over to go on here instead", r.store, lacks)
	}
	return r.goOn(ctx, home, 0, at)
}

// goOn returns the position of the next record for a store that has come to that one, and fails unless it may take that.
func (r *round) goOn(ctx context.Context, home session.ShardID, position uint64, at admin.LedgerPage) (uint64, error) {
	if hole := at.Holes.Next(position); hole.From < position && !r.TakeOver {
		return 0, fmt.Errorf("%s has its records %d to %d, which the home has lost, and it may bill their usage again under new ids; "+
			"check those subscribers' bills, and give --take-over to go on", r.store, hole.From, position-1)
	}
	position = at.Holes.Past(position)
	if position < at.Committed && (r.Force || r.Refill && r.TakeOver) {
		next, err := r.nextAfterGap(ctx, home, position, at)
		if err != nil {
			return 0, err
		}
		if next > position {
			r.Note(fmt.Sprintf("%s goes on without the records %d to %d of %s.", r.store, position, next-1, r.src.Topology().LedgerName(home)))
		}
		position = next
	}
	return position, r.checkGap(ctx, home, position, at)
}

// nextAfterGap returns where a store that is behind its cursor goes on, if it is forced to.
func (r *round) nextAfterGap(ctx context.Context, home session.ShardID, position uint64, at admin.LedgerPage) (uint64, error) {
	if at.Known && !r.Refill {
		return at.Committed, nil
	}
	kept, err := r.src.RereadLedger(ctx, home, position, 1)
	return kept.First, err
}

// checkGap fails if the store is behind the home's cursor, unless the home still has those records, and either they
// have gone to no store of this consumer or this one is to be refilled.
func (r *round) checkGap(ctx context.Context, home session.ShardID, position uint64, at admin.LedgerPage) error {
	if position >= at.Committed {
		return nil
	}
	kept, err := r.src.RereadLedger(ctx, home, position, 1)
	remedy := "if no other place has them, give --refill to take them again"
	switch {
	case err != nil:
		return err
	case kept.First == position && (r.Refill || !at.Known):
		return nil
	case !at.Known:
		return errors.Join(fmt.Errorf("%s lacks its records %d to %d, which the home dropped while it did not know of this consumer; to go on without them, give --take-over --force",
			r.store, position, kept.First-1), r.src.ReserveLedger(ctx, home, r.name())) // so that it drops no more
	case kept.First != position:
		remedy = fmt.Sprintf("the home keeps only those from %d on, which --refill --force takes again", kept.First)
	}
	return fmt.Errorf("%s lacks its records %d to %d: they went somewhere else, or %s was rolled back; %s; to go on without them, give --take-over --force",
		r.store, position, at.Committed-1, r.store, remedy)
}

// runEnd returns where a run of at most so many records from a position on ends.
func runEnd(at admin.LedgerPage, from, most uint64) uint64 {
	return min(at.End, from+most, at.Holes.Next(from).From)
}

// read calls each with exactly the consumer's records from one position up to another.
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
		if err := each(r.own(Records(r.src.Topology(), home, page))); err != nil {
			return err
		}
		from += uint64(len(page.Records))
	}
	return nil
}
