package eventstore

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/history/event"
	"baton/internal/protocol/admin"
)

const (
	// marginMs widens a gap, since a sighting is dated before it arrives.
	marginMs = 60_000
	// piecePatience bounds the wait for one piece. The copy from that peer then starts again.
	piecePatience = 10 * time.Second
)

// Fetch carries a request to a replica of the same shard, and returns its answer.
type Fetch func(ctx context.Context, replica int, q event.Copy) (any, error)

// Backfill fills the gaps in a store's spans from the other replicas, since histories are in no snapshot. spec/backfill.pml models it.
//
// Invariant: the store claims a gap's time only once every peer has given what it has of it. So the spans are
// all that is saved of the work, and a restart takes up whatever was unfinished.
type Backfill struct {
	store *Store
	self  int
	fetch Fetch

	horizon atomic.Int64   // the gaps before this time are being filled; zero before the first Step
	copied  []atomic.Int64 // by replica, the horizon up to which it has given its events
	earned  []event.Span   // what those replicas had whole
}

// NewBackfill returns the Backfill of one of a shard's replicas.
func NewBackfill(s *Store, self, replicas int, fetch Fetch) *Backfill {
	return &Backfill{store: s, self: self, fetch: fetch, copied: make([]atomic.Int64, replicas)}
}

// Copying reports whether one of the replicas that are up may have events that the store has yet to get. Any goroutine may call it.
func (b *Backfill) Copying(up []bool) bool {
	for replica, isUp := range up {
		if isUp && b.awaits(replica) {
			return true
		}
	}
	return false
}

func (b *Backfill) awaits(replica int) bool {
	return replica != b.self && replica < len(b.copied) && b.copied[replica].Load() < max(b.horizon.Load(), 1)
}

// Step copies from the replicas that are up, and reports whether none is left. The replica must have caught up with its log.
func (b *Backfill) Step(ctx context.Context, nowMs int64, up []bool) (done bool, err error) {
	if err := b.store.await(ctx, b.store.opened); err != nil {
		return false, err
	}
	b.horizon.CompareAndSwap(0, nowMs)
	whole := b.store.spans()
	if len(whole) > 0 { // a span that begins ends a gap
		b.horizon.Store(max(b.horizon.Load(), min(whole[len(whole)-1].From, nowMs)))
	}
	b.store.beginCopy(nowMs)
	done = true
	for replica := range b.copied {
		if b.awaits(replica) && replica < len(up) && up[replica] {
			owed := event.Span{From: max(nowMs-event.Kept.Milliseconds(), b.copied[replica].Load()), Until: b.horizon.Load()}
			err = errors.Join(err, b.copyFrom(ctx, replica, owed, whole))
		}
		done = done && !b.awaits(replica)
	}
	if done {
		b.store.claim(b.earned)
		b.earned = nil
	}
	return done, err
}

// copyFrom puts on the disk what a replica has of those parts of a span that are not whole here.
func (b *Backfill) copyFrom(ctx context.Context, replica int, owed event.Span, whole []event.Span) error {
	var q event.Copy
	offered := event.Gaps(owed, whole)
	for _, gap := range offered {
		q.Spans = append(q.Spans, gap.Widened(marginMs))
	}
	for more := len(q.Spans) > 0; more; more = len(q.From.Key) > 0 {
		piece, err := b.next(ctx, replica, q)
		if err == nil {
			err = b.store.absorb(ctx, &piece)
		}
		if err != nil {
			return err
		}
		// The peer may delete events between two pieces, or lose its disk.
		offered = event.Gaps(owed, slices.Concat(event.Gaps(owed, offered), event.Gaps(owed, piece.Whole)))
		q.From = piece.Next
	}
	if err := b.store.sync(ctx); err != nil {
		return err
	}
	b.earned = append(b.earned, offered...)
	b.copied[replica].Store(owed.Until)
	return nil
}

// next returns an empty last piece for a replica that keeps no histories, or whose store has failed.
func (b *Backfill) next(ctx context.Context, replica int, q event.Copy) (event.Piece, error) {
	ctx, cancel := context.WithTimeout(ctx, piecePatience)
	defer cancel()
	answer, err := b.fetch(ctx, replica, q)
	if _, refused := errors.AsType[admin.Refusal](err); refused {
		err = nil
	}
	piece, _ := answer.(event.Piece)
	return piece, err
}
