package charging

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Source is the federation's ledgers, as the API's client gives them.
type Source interface {
	Topology() *federation.Topology
	ReadLedger(ctx context.Context, home session.ShardID, from uint64, limit int) (admin.LedgerPage, error)
	CommitLedger(ctx context.Context, home session.ShardID, position uint64) error
}

const (
	pageRecords   = 5000
	ledgersAtOnce = 8
)

// eachLedger runs deliver for every home shard, and adds up what it returns.
// A home that is out of reach does not hold up the others.
func eachLedger(src Source, deliver func(home session.ShardID) (records uint64, err error)) (uint64, error) {
	var total atomic.Uint64
	var group errgroup.Group
	group.SetLimit(ledgersAtOnce)
	failures := make([]error, len(src.Topology().GroundShards))
	for i, home := range src.Topology().GroundShards {
		group.Go(func() error {
			n, err := deliver(home)
			total.Add(n)
			if err != nil {
				failures[i] = fmt.Errorf("the ledger of %s: %w", src.Topology().ShardName(home), err)
			}
			return nil
		})
	}
	err := group.Wait()
	return total.Load(), errors.Join(err, errors.Join(failures...))
}

// bounds returns a page that says where the consumer's cursor is, and where the ledger ends.
func bounds(ctx context.Context, src Source, home session.ShardID) (admin.LedgerPage, error) {
	return src.ReadLedger(ctx, home, 0, 1)
}

// Newcomer says what a directory or a database does with a ledger that it has no position in.
type Newcomer struct {
	// TakeOver lets it go on from where the consumer has come elsewhere. It ends with the first
	// round that succeeds, since a position that is missing after that has been lost.
	TakeOver bool
	// Note is told of what is no error, but may be a surprise.
	Note func(string)
}

// begin refuses a ledger whose consumer has run before. Either the place has lost what it got,
// or it is named by mistake, and would take records that another would then lack for good.
func (n *Newcomer) begin(place, ledger string, at admin.LedgerPage) error {
	if at.Known && !n.TakeOver {
		lacks := "has no position in it"
		if at.Committed > 0 {
			lacks = fmt.Sprintf("lacks its records 0 to %d", at.Committed-1)
		}
		return fmt.Errorf("%s %s: either it was rolled back, or this consumer's records have so far gone somewhere else, which would never get those taken here; "+
			"give --consumer NAME to get a copy of each, or --take-over to go on here instead", place, lacks)
	}
	if at.Committed > 0 {
		n.Note(fmt.Sprintf("%s takes up %s at record %d; the earlier ones were exported before.", place, ledger, at.Committed))
	}
	return nil
}

// round is eachLedger for a consumer.
func (n *Newcomer) round(src Source, deliver func(home session.ShardID) (records uint64, err error)) (uint64, error) {
	records, err := eachLedger(src, deliver)
	n.TakeOver = n.TakeOver && err != nil
	return records, err
}

// read calls each with exactly the records from one position up to another.
func read(ctx context.Context, src Source, home session.ShardID, from, to uint64, each func([]Record) error) error {
	for from < to {
		page, err := src.ReadLedger(ctx, home, from, int(min(to-from, pageRecords)))
		if err != nil {
			return err
		}
		if page.First != from || len(page.Records) == 0 {
			return fmt.Errorf("it no longer has the records from %d on, but starts at %d: another process has moved this consumer's cursor", from, page.First)
		}
		if err := each(Records(src.Topology(), home, page)); err != nil {
			return err
		}
		from += uint64(len(page.Records))
	}
	return nil
}

// Peek calls each with the records that a ledger holds now, and leaves its
// cursor alone. It passes over any that the consumer takes meanwhile.
func Peek(ctx context.Context, src Source, home session.ShardID, each func(admin.LedgerPage) error) error {
	at, err := bounds(ctx, src, home)
	for from := at.Committed; err == nil && from < at.End; {
		var page admin.LedgerPage
		if page, err = src.ReadLedger(ctx, home, from, pageRecords); err != nil || len(page.Records) == 0 {
			break
		}
		from, err = page.First+uint64(len(page.Records)), each(page)
	}
	return err
}
