package eventstore

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

var allUp = []bool{true, true, true}

// trio is the stores of a shard. The first copies from the others.
type trio struct {
	stores [3]*Store
	asked  int
	before func() error // each request
}

func newTrio(t *testing.T, firstMaxBytes uint64) *trio {
	r := &trio{before: func() error { return nil }}
	for i, maxBytes := range []uint64{firstMaxBytes, 1 << 30, 1 << 30} {
		r.stores[i] = open(t, roomy{vfs.NewMem()}, DirName, maxBytes)
		<-r.stores[i].opened
		t.Cleanup(r.stores[i].Close)
	}
	return r
}

func (r *trio) backfill() *Backfill {
	return NewBackfill(r.stores[0], 0, 3, func(_ context.Context, replica int, q event.Copy) (any, error) {
		r.asked++
		if err := r.before(); err != nil {
			return nil, err
		}
		return r.stores[replica].Copy(&q)
	})
}

// recordHour gives a store an hour in which one subscriber has several pieces of events.
func recordHour(s *Store, hour int64) (events []event.Event) {
	touch(s, monday+hour*hourMs, monday+(hour+1)*hourMs)
	for ms := range int64(40_000) {
		events = append(events, move(1, monday+hour*hourMs+ms))
		s.Record(events[ms])
	}
	return events
}

func everything(t *testing.T, s *Store) event.Page {
	return read(t, s, event.Query{Span: event.Span{Until: monday + 9*hourMs}, IMSI: imsiOf(1), Limit: math.MaxInt})
}

func finish(t *testing.T, b *Backfill, nowMs int64) {
	t.Helper()
	if done, err := b.Step(t.Context(), nowMs, allUp); !done || err != nil || b.Copying(allUp) {
		t.Fatalf("the copy is unfinished: %v", err)
	}
}

// Bug 1452.
func TestAnEmptyStoreGetsEachEventOnceThoughItsCopyIsInterrupted(t *testing.T) {
	r, both := newTrio(t, 1<<30), event.Span{From: monday, Until: monday + 2*hourMs}
	recordHour(r.stores[1], 0)
	first, second := recordHour(r.stores[2], 0), recordHour(r.stores[2], 1)
	r.before = func() error {
		if r.asked == 2 {
			return admin.ErrUnavailable
		}
		return nil
	}
	b, oneDown := r.backfill(), []bool{true, true, false}
	for _, wantCopying := range []bool{true, false} {
		done, err := b.Step(t.Context(), both.Until, oneDown)
		if done || b.Copying(oneDown) != wantCopying || !b.Copying(allUp) || len(r.stores[0].spans()) > 0 {
			t.Fatalf("with a peer down it is done: %v, copying: %v, and claims %v: %v", done, b.Copying(oneDown), r.stores[0].spans(), err)
		}
	}
	finish(t, r.backfill(), both.Until)
	page := everything(t, r.stores[0])
	if !slices.Equal(page.Events, slices.Concat(second, first)) || len(event.Gaps(both, page.Whole)) > 0 {
		t.Errorf("it has %d of %d events, and claims %v", len(page.Events), len(first)+len(second), page.Whole)
	}
}

func TestAGapInALifeIsFilledOnceItHasEnded(t *testing.T) {
	r := newTrio(t, 1<<30)
	b := r.backfill()
	finish(t, b, monday)
	missed := recordHour(r.stores[1], 1)
	touch(r.stores[0], monday+2*hourMs, monday+3*hourMs)
	finish(t, b, monday+3*hourMs)
	if got := everything(t, r.stores[0]).Events; !slices.Equal(got, missed) {
		t.Errorf("it has %d of %d events", len(got), len(missed))
	}
}

func TestNoTimeIsClaimedFromAPeerThatLosesItsDiskInTheMiddle(t *testing.T) {
	r := newTrio(t, 1<<30)
	recordHour(r.stores[1], 0)
	r.before = func() error {
		if r.asked == 2 {
			r.stores[1] = r.stores[2]
		}
		return nil
	}
	finish(t, r.backfill(), monday+hourMs)
	if page := everything(t, r.stores[0]); len(page.Whole) > 0 || len(page.Events) == 0 {
		t.Errorf("it claims %v, with %d events", page.Whole, len(page.Events))
	}
}

func TestNoTimeIsClaimedThatThereWasNoRoomFor(t *testing.T) {
	r := newTrio(t, 2<<20) // of three hours, Pebble's estimate has only the last fit
	recordHour(r.stores[1], 0)
	recordHour(r.stores[1], 1)
	kept := recordHour(r.stores[1], 2)
	finish(t, r.backfill(), monday+3*hourMs)
	page := everything(t, r.stores[0])
	if !slices.Equal(page.Events, kept) || !slices.Equal(page.Whole, []event.Span{{From: monday + 2*hourMs, Until: monday + 3*hourMs}}) {
		t.Errorf("it claims %v, with %d events", page.Whole, len(page.Events))
	}
}

// Bug 1520. The snapshot's window may be ahead of its log, if its replica was replaying that.
func TestAReplicaThatStartsEmptyWithinAWindowGetsItsWholeUsage(t *testing.T) {
	const records = 4
	for snapshotAt := uint64(1); snapshotAt < records; snapshotAt++ {
		for summed := snapshotAt; summed <= records; summed++ {
			r := newTrio(t, 1<<30)
			bill := func(s *Store, from, until uint64) {
				for position := from; position < until; position++ {
					s.BeginEntry(monday+int64(position), position)
					s.Billed(session.CoreID(7).Shard(0), session.Usage{IMSI: imsiOf(1), Kind: session.UsageMetered, UplinkBytes: 100, SavedUnixMs: monday})
				}
			}
			bill(r.stores[1], 0, summed)
			r.stores[0].BeginEntry(monday+int64(snapshotAt-1), snapshotAt)
			r.stores[0].TakeWindow(r.stores[1].OpenWindow(func() {}))
			bill(r.stores[0], snapshotAt, records)
			if got := everything(t, r.stores[0]).Events; len(got) != 1 || got[0].Usage.UplinkBytes != 100*records {
				t.Errorf("from a snapshot at %d with %d summed, it has %+v", snapshotAt, summed, got)
			}
		}
	}
}
