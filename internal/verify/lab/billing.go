package lab

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/history"
)

const (
	// billEvery is how often the export is consumed while the clock runs.
	billEvery = time.Minute
	// meterPeriod is the longest that a phone and its core together hold metered bytes unsaved, with a margin.
	meterPeriod = 15 * time.Second
	// drainPatience is how long the outboxes may stay as full as they are, or a ledger silent.
	drainPatience = 30 * time.Second
)

// billing is how far the lab, as the billing consumer, has got.
type billing struct {
	mu           sync.Mutex
	cursors      map[session.ShardID]uint64
	meteredBytes uint64 // of this host's subscribers
}

func (b *billing) standing() (meteredBytes uint64, cursors map[session.ShardID]uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	cursors = map[session.ShardID]uint64{}
	maps.Copy(cursors, b.cursors)
	return b.meteredBytes, cursors
}

// readLedgers records what is new in every ledger for this host's subscribers. One call runs at a time.
func (r *run) readLedgers(ctx context.Context) error {
	if len(r.crowds) == 0 {
		return nil
	}
	_, cursors := r.billing.standing()
	return inParallel(r.topology.GroundShards, func(shard session.ShardID) error {
		for at, end := cursors[shard], cursors[shard]+1; at < end; {
			limited, cancel := context.WithTimeout(ctx, drainPatience)
			page, err := r.api.ReadLedger(limited, shard, at, admin.MaxBatch)
			if cancel(); err != nil {
				return fmt.Errorf("reading the ledger of %s: %w", r.topology.ShardName(shard), err)
			}
			if at == cursors[shard] {
				end = page.End
			}
			if len(page.Records) == 0 {
				return nil
			}
			if err := r.recordBills(shard, page); err != nil {
				return err
			}
			at = page.First + uint64(len(page.Records))
		}
		return nil
	})
}

func (r *run) recordBills(shard session.ShardID, page admin.LedgerPage) error {
	var metered uint64
	for i, charge := range page.Records {
		// A bill for somebody without a phone goes with the first crowd, for the checker to find.
		if phone, known := r.Plan.PhoneWith(charge.Usage.IMSI); known && !r.holds(phone) || !known && !r.ownCrowd[0] {
			continue
		}
		if err := r.recorder.Bill(history.Bill{Home: shard, Position: page.First + uint64(i), Charge: charge}); err != nil {
			return err
		}
		metered += charge.Usage.UplinkBytes + charge.Usage.DownlinkBytes
	}
	r.billing.mu.Lock()
	defer r.billing.mu.Unlock()
	r.billing.meteredBytes += metered
	r.billing.cursors[shard] = page.First + uint64(len(page.Records))
	return nil
}

// consume reads the export, and on the first host lets the homes drop what every host has recorded.
func (r *run) consume(ctx context.Context) error {
	if err := r.readLedgers(ctx); err != nil || !r.first() {
		return err
	}
	cursors := r.total(ctx).Cursors
	return inParallel(r.topology.GroundShards, func(shard session.ShardID) error {
		return r.api.CommitLedger(ctx, shard, cursors[shard])
	})
}

// drain records the export until all usage has reached it, or no more does.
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
	if reader.Wait(); err != nil {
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
			records += shard.Leader.OutboxRecords
		}
	}
	return records
}
