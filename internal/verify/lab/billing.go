package lab

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	// billEvery is how often the export is consumed while the clock runs.
	billEvery = time.Minute
	// meterPeriod is the longest that a phone and its core together hold metered bytes unsaved, with a margin.
	meterPeriod = 15 * time.Second
	// drainPatience is how long the outboxes may stay as full as they are, or a ledger silent.
	drainPatience = 30 * time.Second
)

// ledger is a home shard's part of the billing export, and how far this host has read it.
type ledger struct {
	shard  session.ShardID
	cursor uint64
}

// takeLedgers gives this host its share of the ledgers that the federation has now.
func (r *run) takeLedgers() {
	t := r.api.Topology()
	r.ledgers = slices.DeleteFunc(r.ledgers, func(l *ledger) bool { return !t.IsHome(l.shard) })
	for i, shard := range r.topology.GroundShards {
		taken := slices.ContainsFunc(r.ledgers, func(l *ledger) bool { return l.shard == shard })
		if r.crowdHosts[i%len(r.crowdHosts)] == r.HostIndex && t.IsHome(shard) && !taken {
			r.ledgers = append(r.ledgers, &ledger{shard: shard})
		}
	}
}

// readLedgers passes on what is new in this host's ledgers. One call runs at a time.
func (r *run) readLedgers(ctx context.Context) error {
	r.takeLedgers()
	return inParallel(r.ledgers, func(l *ledger) error {
		// It stops at the end that it first hears of, since a busy ledger has no other.
		for end := uint64(math.MaxUint64); l.cursor < end; {
			pageEnd, err := r.readPage(ctx, l)
			if err != nil {
				return fmt.Errorf("reading the ledger of %s: %w", r.topology.ShardName(l.shard), err)
			}
			end = min(end, pageEnd)
		}
		return nil
	})
}

// readPage passes on one page, and returns where the ledger ends.
func (r *run) readPage(ctx context.Context, l *ledger) (end uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, drainPatience)
	defer cancel()
	page, err := r.api.ReadLedger(ctx, l.shard, l.cursor, admin.MaxBatch)
	switch {
	case err != nil:
		return 0, err
	case len(page.Records) == 0:
		return l.cursor, nil
	case page.First < l.cursor:
		return 0, fmt.Errorf("asked for position %d, it went back to %d", l.cursor, page.First)
	}
	if err := r.postBills(ctx, l.shard, page); err != nil {
		return 0, err
	}
	l.cursor = page.First + uint64(len(page.Records))
	return page.End, nil
}

// consume reads this host's ledgers, and lets their homes drop what has been recorded.
func (r *run) consume(ctx context.Context) error {
	if err := r.readLedgers(ctx); err != nil {
		return err
	}
	return inParallel(r.ledgers, func(l *ledger) error { return r.api.CommitLedger(ctx, l.shard, l.cursor) })
}

// drain passes the ledgers' records on to the checker, until all usage has reached the ledgers or no more does.
func (r *run) drain(ctx context.Context) error {
	reading, stop := context.WithCancel(ctx)
	var reader sync.WaitGroup
	// Errors here come back in the last reading, if they last.
	reader.Go(func() {
		for sleep(reading, 200*time.Millisecond) == nil {
			_ = r.readLedgers(reading)
		}
	})
	err := r.phase(ctx, "drained", func() error { return r.awaitOutboxes(ctx) })
	stop()
	reader.Wait()
	if err != nil {
		return err
	}
	// A home that never came back is a failure of the federation, and the checker says what it cost.
	if err := r.readLedgers(ctx); err != nil && ctx.Err() == nil {
		r.fail(err)
	}
	return context.Cause(ctx)
}

// awaitOutboxes waits until the meters have been saved and every outbox is empty.
// Usage that never comes is the checker's to report, so running out of patience is no error.
func (r *run) awaitOutboxes(ctx context.Context) error {
	quiet := mono.Now()
	for least, fell, said := -1, quiet, quiet; ; {
		s, now := r.total(ctx), mono.Now()
		saved := s.MeteredBytes == s.DeliveredBytes || now.Sub(quiet) > meterPeriod
		waiting := r.outboxRecords(ctx)
		if !saved || least < 0 || waiting < least {
			least, fell = waiting, now
		}
		switch {
		case saved && waiting == 0:
			return nil
		case now.Sub(fell) > drainPatience:
			r.say("usage has stopped draining, with %d records in outboxes", waiting)
			return nil
		case now.Sub(said) > 4*time.Second:
			said = now
			r.say("  %d of %d bytes billed, %d records in outboxes", s.MeteredBytes, s.DeliveredBytes, waiting)
		}
		if err := sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

// outboxRecords counts the records that wait in all shards. A shard that does not answer counts as one.
func (r *run) outboxRecords(ctx context.Context) (records int) {
	ctx, cancel := context.WithTimeout(ctx, drainPatience)
	defer cancel()
	status, err := r.api.Status(ctx)
	if err != nil {
		return len(r.topology.Cores)
	}
	for _, shard := range status.Shards {
		if shard.Leader == nil {
			records++
		} else {
			records += shard.Leader.OutboxRecords + shard.Leader.UnrecordedAccounts
		}
	}
	return records
}
