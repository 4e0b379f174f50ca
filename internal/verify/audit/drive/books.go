package drive

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/verify/audit/record"
)

const (
	readEvery = 700 * time.Millisecond
	pageLimit = 5000
	// readsAtOnce is how many subscribers are looked up together at the end.
	readsAtOnce = 32
)

var textKinds = map[session.UsageKind]string{session.UsageText: record.SentText, session.UsageTextIn: record.ReceivedText}

// consume reads a ledger until the phones are quiet and it has no more. It
// commits one reading late, so that every entry is read twice.
func (r *run) consume(ctx context.Context, home session.ShardID, quiet *atomic.Bool) error {
	var from, stored uint64
	for {
		last, asked := quiet.Load(), r.clock()
		page, err := r.api.ReadLedger(ctx, home, from, 2*pageLimit)
		if err != nil {
			return fmt.Errorf("reading a ledger: %w", err)
		}
		r.log.Add(record.Event{Kind: record.Cursor, Since: asked, At: r.clock(), Home: home, Position: page.Committed})
		for n, c := range page.Records {
			i, known := r.numbers[c.Usage.IMSI]
			if !known {
				return fmt.Errorf("the ledger bills %v, who is no subscriber", c.Usage.IMSI)
			}
			r.log.Add(record.Event{
				Kind: record.Bill, At: r.clock(), Phone: i, Home: home, Position: page.First + uint64(n), Node: c.Served.Node(0),
				Session: c.Usage.Session, Epoch: c.Usage.Epoch, Address: c.Usage.Address, Record: c.Usage.ID, Units: c.Usage.Units,
				Up: int64(c.Usage.UplinkBytes), Down: int64(c.Usage.DownlinkBytes), Text: textKinds[c.Usage.Kind],
			})
		}
		if last && stored == page.End {
			return nil
		}
		if err := r.api.CommitLedger(ctx, home, stored); err != nil {
			return fmt.Errorf("moving a cursor: %w", err)
		}
		r.log.Add(record.Event{Kind: record.Commit, At: r.clock(), Home: home, Position: stored})
		from, stored = stored, page.First+uint64(len(page.Records))
		if !last && len(page.Records) < pageLimit && !pause(ctx, readEvery) {
			return ctx.Err()
		}
	}
}

// awaitDrain returns when the traffic is over and no node has usage on its way to a ledger, or when it is too late for that.
func (r *run) awaitDrain(ctx context.Context) {
	end := r.length() + rollCall + settle
	pause(ctx, end-r.clock())
	// Usage that passes from one node to another can slip through one round of questions.
	for clean := 0; clean < 2 && r.clock() < end+drainLimit && pause(ctx, readEvery); {
		clean++
		t := r.api.Topology()
		for _, node := range slices.DeleteFunc(t.Nodes(), t.Stateless) {
			status, err := r.api.NodeStatus(ctx, node)
			if err != nil || status.OutboxRecords+status.UnrecordedAccounts > 0 {
				clean = 0
			}
		}
	}
}

func (r *run) eachSubscriber(ctx context.Context, visit func(session.IMSI, model.SubscriberView) error) error {
	for cursor := ""; ; {
		page, err := r.api.Search(ctx, "", cursor, 1000)
		if err != nil {
			return err
		}
		for _, view := range page.Subscribers {
			imsi, err := session.ParseIMSI(view.IMSI)
			if err != nil {
				return err
			}
			if err := visit(imsi, view); err != nil {
				return err
			}
		}
		if cursor = page.Next; cursor == "" {
			return nil
		}
	}
}

// closeBooks asks the homes about every subscriber, and about their addresses.
func (r *run) closeBooks(ctx context.Context) error {
	var listed int64
	var mailboxes errgroup.Group
	mailboxes.SetLimit(readsAtOnce)
	err := r.eachSubscriber(ctx, func(imsi session.IMSI, view model.SubscriberView) error {
		listed++
		if i, hasPhone := r.numbers[imsi]; hasPhone {
			mailboxes.Go(func() error { return r.noteMailbox(ctx, i) })
			return r.noteView(i, view)
		}
		r.contest.noteView(imsi, view)
		return nil
	})
	if err := errors.Join(err, mailboxes.Wait()); err != nil {
		return err
	}
	r.office.readAll(ctx, record.Shown)
	if r.api.Topology().LayoutVersion() > 0 {
		return r.closeReshapedBooks(ctx, listed)
	}
	for _, home := range r.topology.Homes {
		for replica := range r.topology.Replicas(home) {
			status, err := r.api.NodeStatus(ctx, home.Node(replica))
			if err != nil {
				return err
			}
			var size uint32
			for _, block := range r.topology.Blocks(home) {
				size += block.Size
			}
			r.log.Add(record.Event{Kind: record.Pool, At: r.clock(), Home: home, Units: size - uint32(status.AddressesFree+status.Sessions+status.AddressesQuarantined)})
		}
	}
	return nil
}

func (r *run) noteView(i int, view model.SubscriberView) error {
	e := record.Event{Kind: record.View, At: r.clock(), Phone: i, Version: session.Version(view.Version), Barred: view.Barred, Balance: view.BalanceBytes, Bytes: int64(view.HeldBytes)}
	if s := view.Session; s != nil {
		address, err := netip.ParseAddr(s.Address)
		if err != nil {
			return err
		}
		e.Address, e.Epoch = session.AddressOf(address), session.Epoch(s.Epoch)
		if owner, err := r.api.Topology().NodeNamed(s.Owner + ".0"); err == nil { // a parked session has none
			e.Core = owner.Core()
		}
	}
	r.log.Add(e)
	return nil
}
