package home

import (
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// This file is the home's part of a count's way to the bill. Package usage has the whole way. In the file's order:
//
//  1. The home checks that the sender may speak for the session.
//  2. It finds the session's tab, which keeps the greatest reading of each count. Only a rise above that is billed,
//     so a count may come late, twice and by any road. A phone that no core serves enters here, by late.go.
//  3. The rise comes off the subscriber's credit at once (charge.go), and joins the session's next record.
//  4. A beat moves the records that are due into the ledger.
//
// How long a tab is kept is in barrier.go, and what is held back for counts that are still to come, in hold.go.

// DatedCounts applies an entry of a serving shard's counts stream.
func (bk *books) DatedCounts(from session.ShardID, c *peer.DatedCounts) {
	bk.countsOf(from, &c.Counts, c.UnixMs)
}

// Counts applies counts that have no date.
func (bk *books) Counts(from session.ShardID, c *peer.Counts) { bk.countsOf(from, c, 0) }

// countsOf bills the counts of one reading that a serving shard has saved, as far as that shard may speak for their sessions.
func (bk *books) countsOf(from session.ShardID, c *peer.Counts, unixMs int64) {
	bk.openBooks()
	c = bk.directory.forwardCounts(from, c, unixMs)
	by := billing.Source{Ownership: billing.Ownership{Shard: from, Epoch: c.Epoch}, UnixMs: bk.date(unixMs)}
	bk.noteCounted(from, unixMs)
	row, warranted := bk.warrantedFor(from, c)
	if warranted {
		l := bk.sessions.owned(from, c.Ref)
		by.Owner = l != nil
		if by.Owner && !l.unheard.empty() && slices.ContainsFunc(c.Counts, fromReport) {
			l.unheard.stated(l.epoch)
		}
		bk.noteSpend(row, c.ID, c.Spent, by)
	}
	for _, n := range c.Counts {
		t := bk.tab(n.Session)
		switch {
		case t != nil && n.Kind == session.Receipt: // the receiver may be at any core
			bk.merge(t, n, billing.Source{UnixMs: by.UnixMs})
		case t != nil && n.Kind == session.KeptReceipt && bk.mayHaveAnchored(from, t.Address):
			bk.mergeGateway(t, n, t.Ownership.Epoch, by.UnixMs)
		case warranted && n.Kind == session.Spent:
			bk.oldSpendCount(row, n, by)
		case t != nil && warranted && Row(t.Row) == row && n.Session <= c.ID: // a phone also reports its earlier sessions
			if n.Session == c.ID && by.Epoch > t.Ownership.Epoch {
				t.Ownership = by.Ownership
			}
			bk.merge(t, n, by)
		default:
			bk.refused++
		}
	}
	if warranted {
		bk.judgeDenial(row)
		bk.noteEpoch(row, c)
		bk.holds.holdOpenBytes(row, c.ID)
	}
	if by.Owner {
		bk.holds.noteStated(bk.subscribers.at(row), c)
		bk.profiles.correct(row, c.Spent)
	}
}

// mayHaveAnchored reports whether a shard's kept counts of an address are believed. Once subscribers have changed homes,
// a count may come by way of another home, any time after its anchor has given the address up.
func (bk *books) mayHaveAnchored(shard session.ShardID, a session.Address) bool {
	return slices.Contains(bk.addresses.anchorsOf(a), shard) || bk.HasRehomed() && bk.IsGround(shard.Core())
}

// fromReport reports whether a count can only have come in a phone's report, which states its spend too.
func fromReport(n session.Count) bool {
	return n.Kind == session.Received || n.Kind == session.TakenByPhones
}

// Receipts applies a gateway's counts.
func (bk *books) Receipts(m *peer.Receipts) { bk.LateReceipts(&peer.LateReceipts{Receipts: *m}) }

// LateReceipts applies counts that may have ages.
func (bk *books) LateReceipts(m *peer.LateReceipts) { bk.ReceiptsOf(m.Latest.Gateway(), m) }

// ReceiptsOf applies the counts that a gateway node has made, which come from itself or from its sibling.
func (bk *books) ReceiptsOf(node session.NodeID, m *peer.LateReceipts) {
	ages := m.AgesS
	bk.directory.forwardReceipts(node, m)
	bk.tabs.Hear(m.Latest, m.Number, bk.minute)
	for part := range slices.Chunk(m.Uplinks, table.BatchSize) {
		for _, u := range part {
			bk.tabs.Want(u.Session(bk.self))
		}
		bk.prefetchTabs()
		for _, u := range part {
			unixMs := bk.date(0)
			if len(ages) > 0 {
				unixMs, ages = bk.date(unixMs-1000*int64(ages[0])), ages[1:]
			}
			t := bk.tabOfUplink(u)
			if t == nil {
				continue
			}
			to := frame.GatewayIncarnation(node, m.Latest.Life()-u.Before)
			n := session.Count{Account: session.Account{Credit: u.Credit}, Receiver: uint64(to), Bytes: u.Bytes}
			if n.Credit&session.IMSPart != 0 {
				n.Kind = session.IMSReceipt
				bk.merge(t, n, billing.Source{})
			} else {
				bk.mergeGateway(t, n, u.Epoch, unixMs)
				bk.tabs.NoteGatewaysWord(t, n)
			}
		}
	}
}

// date returns the date for bytes that somebody has dated so, or not at all. None lies in the future.
func (en *env) date(unixMs int64) int64 {
	if unixMs <= 0 {
		return en.unixMs
	}
	return min(unixMs, en.unixMs)
}

// warrantedFor reports whether a shard may speak for the session that some counts name, and returns its subscriber.
func (bk *books) warrantedFor(from session.ShardID, c *peer.Counts) (Row, bool) {
	row, warranted := bk.warranted(from, c.Ref, c.IMSI, c.Warrant)
	if !warranted {
		return row, false
	}
	// A warrant covers only a mix of the session and the IMSI, which another pair can share.
	t := bk.tab(c.ID)
	return row, t != nil && Row(t.Row) == row
}

// warranted reports whether the home gave a shard the subscriber to serve under that epoch.
func (bk *books) warranted(from session.ShardID, r session.Ref, imsi session.IMSI, w session.Warrant) (Row, bool) {
	row, known := bk.subscribers.rowOf(imsi)
	if known && bk.HasRehomed() { // an IMSI may then have a row for each realm
		if t := bk.tab(r.ID); t != nil && bk.subscribers.at(Row(t.Row)).imsi == imsi {
			row = Row(t.Row)
		}
	}
	return row, known && w == session.NewWarrant(&bk.key, r.ID, imsi, r.Epoch, from)
}

// tab returns the tab of a session, or nil if it was never issued or is forgotten.
// A live session gets its tab when it first needs one, so that an idle one costs nothing. Only a log entry may call it.
func (bk *books) tab(id session.ID) *billing.Tab {
	t := bk.tabs.Fetch(id, bk.minute)
	if t != nil || !bk.booksOpen {
		return t
	}
	l := bk.sessions.Get(id)
	if l == nil {
		return nil
	}
	t = &billing.Tab{Session: id, Row: uint32(l.row), Address: l.address, Ownership: l.ownership()}
	bk.tabs.Open(t)
	t.OpenAccount(bk.subscribers.at(l.row).terms(), 0, bk.minute, bk.barriers.safeMinute())
	return t
}

// tabOfUplink returns the tab that a gateway's count is for, or nil.
func (bk *books) tabOfUplink(u peer.Uplink) *billing.Tab {
	t := bk.tab(u.Session(bk.self))
	switch {
	case t == nil && bk.directory.Elsewhere(u.Session(bk.self)) != 0:
	case t == nil:
		bk.refused++
	case u.Epoch > t.Ownership.Epoch:
		bk.followOwner(t, u.Epoch)
	}
	return t
}

// followOwner has a tab name the shard that holds an epoch, if that is the session's owner or its grantee.
func (bk *books) followOwner(t *billing.Tab, e session.Epoch) {
	l := bk.sessions.Get(t.Session)
	switch {
	case l == nil || l.owner == 0:
	case e == l.epoch:
		t.Ownership = l.ownership()
	case e == l.grant.Epoch:
		t.Ownership = billing.Ownership{Shard: l.grant.Target, Epoch: e}
	case e == l.spare.Epoch:
		t.Ownership = billing.Ownership{Shard: l.spare.Target, Epoch: e}
	}
}

// merge puts a count that a phone or its replicas have made on a tab. Some kinds bill nothing, and only bound what the phone may have taken.
func (bk *books) merge(t *billing.Tab, n session.Count, by billing.Source) {
	if n.IsOverdue() && bk.AtLevel(level.V6) {
		t.NoteOverdue(n, by.UnixMs)
		return
	}
	if n.Kind.OfIMS() && bk.AtLevel(level.V6) {
		bk.tabs.MergeIMS(t, n, bk.spanOf(t, n, by))
		return
	}
	rises := n.Kind == session.Receipt && n.Bytes > t.Heard(n)
	if part, earlier, some := bk.beforeSilence(t, n, by); some {
		if t.Terms(n.Credit).Rated {
			bk.mergeDated(t, part, earlier)
		} else { // its date chooses its credit, so it is charged whole: see old_dates.go
			by = earlier
		}
	}
	bk.mergeDated(t, n, by)
	if rises {
		t.NoteReceipt(n, by.UnixMs)
	}
}

func (bk *books) mergeDated(t *billing.Tab, n session.Count, by billing.Source) {
	doubt := bk.undatedIn(t, n)
	n, by = bk.readEarlier(n, bk.spanOf(t, n, by))
	switch n.Kind {
	case session.SentDown:
		bk.noteSent(t, n, by)
		return
	case session.Unreported, session.Unconfirmed:
		bk.noteFigure(t, n, by)
		return
	case session.Remembered:
		bk.oldSpendCount(Row(t.Row), n, by)
		return
	}
	sub, under := bk.subscribers.at(Row(t.Row)), by.Epoch
	if bk.upgraded && n.Kind == session.Receipt && t.Session == sub.latest { // its phone learns of those from the receiver
		under = sub.epoch
	}
	if t.ReceiptsFull() {
		sent, billed := t.ToPhones()
		defer sub.noteToPhones(t, sent, billed)
	}
	bk.bill(t, under, func(charge billing.Charger) bool {
		return bk.tabs.Merge(t, n, by, func(credit session.Version, bytes uint64, carriedUnixMs int64) {
			if bk.AtLevel(level.V5) {
				t.NoteRise(n.Kind, carriedUnixMs)
			}
			if t.Terms(credit).Rated {
				charge(credit, bytes, carriedUnixMs)
			} else {
				bk.chargeByDate(sub, doubt, n.Kind, credit, bytes, carriedUnixMs, charge)
			}
			if n.Kind == session.Received && !sub.prepaid && bk.AtLevel(level.V6) {
				t.ForgetUnreported()
			}
			if by.Shard != 0 && !bk.old {
				bk.noteArrears(sub, bytes, by)
			}
			if n.Kind == session.Received && credit == sub.terms().Version && bk.upgraded {
				sub.noteReceived(bytes)
			}
		})
	})
}

// mergeGateway puts a gateway node's count on a tab.
func (bk *books) mergeGateway(t *billing.Tab, n session.Count, under session.Epoch, unixMs int64) {
	bk.bill(t, under, func(charge billing.Charger) bool { return bk.tabs.AddGateway(t, n, unixMs, charge) })
}

// bill has add put a count that was made under an epoch on a tab, and follows that with the balance and the owner.
func (bk *books) bill(t *billing.Tab, under session.Epoch, add func(billing.Charger) bool) {
	sub := bk.subscribers.at(Row(t.Row))
	before := sub.standing()
	taken := add(func(credit session.Version, bytes uint64, carriedUnixMs int64) {
		terms := t.Terms(credit)
		bk.charge(Row(t.Row), session.Account{Session: t.Session, Credit: terms.Balance}, bytes, momentOf(terms, carriedUnixMs))
	})
	if !taken {
		bk.refused++
		return
	}
	bk.profiles.tellOwner(sub, before, under)
}

// Beat records that a leader has seen billing.BeatEvery pass.
type Beat struct{}

// Code implements wire.Coder.
func (*Beat) Code(*wire.Codec) {}

// Beat adds the records that are due to the ledger, and forgets what no count can come for any more.
func (bk *books) Beat(ledger *billing.Ledger, unixMs int64) {
	bk.openBooks()
	bk.tabs.Beat(bk.recorder(ledger, unixMs))
	bk.holds.beatHolds()
	bk.holds.oldBeatHolds()
	bk.tabs.Tidy(bk.retention(), ledger)
}

// RecordEnded adds to the ledger what a log entry has billed to ended sessions. Call it after each.
func (bk *books) RecordEnded(ledger *billing.Ledger, unixMs int64) {
	bk.tabs.RecordEnded(bk.recorder(ledger, unixMs))
}

func (bk *books) recorder(ledger *billing.Ledger, unixMs int64) billing.Recorder {
	imsiOf := func(row uint32) session.IMSI { return bk.subscribers.at(Row(row)).imsi }
	return billing.Recorder{Ledger: ledger, IMSIOf: imsiOf, UnixMs: unixMs}
}
