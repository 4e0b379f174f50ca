package charging

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Source is the federation's ledgers, as the API's client gives them.
type Source interface {
	Topology() *federation.Topology
	ReadLedger(ctx context.Context, home session.ShardID, from uint64, limit int) (admin.LedgerPage, error)
	RereadLedger(ctx context.Context, home session.ShardID, from uint64, limit int) (admin.LedgerPage, error)
	ReserveLedger(ctx context.Context, home session.ShardID, consumer string) error
	ReviveConsumer(ctx context.Context, home session.ShardID) error
	MoveCursor(ctx context.Context, home session.ShardID, position, tenure uint64) error
	BeginRound(ctx context.Context, home session.ShardID, to, tenure uint64) error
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
	failures := make([]error, len(src.Topology().Homes))
	for i, home := range src.Topology().Homes {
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

// Peek calls each with the records that a ledger holds now, and leaves its
// cursor alone. It passes over any that the consumer takes meanwhile.
func Peek(ctx context.Context, src Source, home session.ShardID, each func(admin.LedgerPage) error) error {
	at, err := bounds(ctx, src, home)
	if err != nil {
		return err
	}
	return peekFrom(ctx, src, home, at.Committed, at.End, each)
}

// PeekUnexported is Peek from the first record that any consumer of a subscriber's records has yet to take.
func PeekUnexported(ctx context.Context, src Source, home session.ShardID, imsi session.IMSI, each func(admin.LedgerPage) error) error {
	at, err := bounds(ctx, src, home)
	if err != nil {
		return err
	}
	first := at.End
	if !admin.KeepsAll(at.Cursors) { // the carrier's own consumer is yet to come
		first = at.Committed
	}
	for _, cursor := range at.Cursors {
		name, isPartner := strings.CutPrefix(cursor.Consumer, admin.PartnerPrefix)
		if partner := src.Topology().PartnerNamed(name); !isPartner || partner != nil && partner.Has(imsi.String()) {
			first = min(first, cursor.Position)
		}
	}
	return peekFrom(ctx, src, home, first, at.End, each)
}

// Waiting returns how many records the ledgers keep for each consumer. A ledger that has yet to hear of one owes it all that it keeps.
func Waiting(ctx context.Context, src Source) (map[string]uint64, error) {
	var kept uint64
	records, keptWhereListed := map[string]uint64{}, map[string]uint64{}
	for _, home := range src.Topology().Homes {
		page, err := src.RereadLedger(ctx, home, 0, 1)
		if err != nil {
			return nil, err
		}
		from := func(position uint64) uint64 { return page.Holes.Count(page.End) - page.Holes.Count(position) }
		kept += from(page.First)
		for _, cursor := range page.Cursors {
			records[cursor.Consumer] += from(cursor.Position)
			keptWhereListed[cursor.Consumer] += from(page.First)
		}
	}
	for name := range records {
		records[name] += kept - keptWhereListed[name]
	}
	return records, nil
}

func peekFrom(ctx context.Context, src Source, home session.ShardID, first, end uint64, each func(admin.LedgerPage) error) error {
	read := func(from uint64) (admin.LedgerPage, error) { return src.ReadLedger(ctx, home, from, pageRecords) }
	return fanout.Pages(first, end, read, func(page admin.LedgerPage) (uint64, error) {
		if len(page.Records) == 0 {
			return 0, nil
		}
		return page.First + uint64(len(page.Records)), each(page)
	})
}
