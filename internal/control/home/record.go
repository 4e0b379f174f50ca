package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// arrearsMinutes is how long the operator is told of a shard that has billed notable arrears.
const arrearsMinutes = 24 * 60

// Bill applies an entry of a serving shard's usage stream.
func (bk *books) Bill(from session.ShardID, b *peer.Bill) (warranted, repeat bool) {
	if bk.directory.forwardBill(from, b) {
		return true, false
	}
	row, warranted := bk.Charge(from, b)
	if warranted && b.Kind == session.UsageEmergency {
		bk.assignments.registerEmergency(from, &b.Usage)
		return true, false
	}
	return warranted, warranted && !bk.ledger.Add(uint32(row), from, &b.Usage)
}

// Charge checks that a shard had the right to bill a record, and returns the subscriber's row. A saved record is billed
// however late it comes. Only the first release put bytes in records, and an outbox may still hold those.
func (bk *books) Charge(from session.ShardID, b *peer.Bill) (Row, bool) {
	ref := session.Ref{ID: b.Session, Epoch: b.Epoch}
	row, warranted := bk.warranted(from, ref, b.IMSI, b.Warrant)
	by := billing.Source{Ownership: billing.Ownership{Shard: from, Epoch: b.Epoch}, Owner: bk.sessions.owned(from, ref) != nil}
	switch {
	case warranted && bk.old:
		return row, bk.oldChargeRecord(row, b, by.Owner)
	case !warranted || max(b.UplinkBytes, b.DownlinkBytes) > billing.MaxCount || !bk.mayHaveHad(row, b.Session):
		return 0, false
	}
	sub, bytes := bk.subscribers.at(row), b.UplinkBytes+b.DownlinkBytes
	bk.noteArrears(sub, max(bytes, billing.RecordWeight), by)
	if before := sub.standing(); b.Kind == session.UsageMetered {
		bk.charge(row, session.Account{Session: b.Session, Credit: b.CreditVersion}, bytes, balance.Moment{UnixMs: bk.date(b.SavedUnixMs)})
		bk.profiles.tellOwner(sub, before, b.Epoch)
	}
	return row, true
}

// mayHaveHad reports whether a session is a subscriber's, or is forgotten and may have been.
func (bk *books) mayHaveHad(row Row, id session.ID) bool {
	if l := bk.sessions.Get(id); l != nil {
		return l.row == row
	}
	if t := bk.tabs.Peek(id); t != nil {
		return Row(t.Row) == row
	}
	return (id.Home() == bk.self || bk.HasRehomed()) && id <= bk.subscribers.at(row).latest
}

// noteArrears follows the billing of some bytes on a core's word.
func (bk *books) noteArrears(sub *subscriber, bytes uint64, by billing.Source) {
	sub.arrears.Note(bytes, by.Owner)
	if !by.Owner && sub.arrears.Notable() {
		bk.inArrears = inArrears{by.Shard, sub.imsi, bk.minute}
	}
}

// inArrears is the last shard to bill a great deal to a subscriber that it no longer served.
type inArrears struct {
	shard  session.ShardID
	imsi   session.IMSI
	minute uint64
}

// InArrears returns the last shard to bill a great deal to a subscriber that it no longer served, and that subscriber. They are zero if there has been none lately.
func (bk *books) InArrears() (session.ShardID, session.IMSI) {
	last := &bk.inArrears
	if bk.minute > last.minute+arrearsMinutes {
		return 0, session.IMSI{}
	}
	return last.shard, last.imsi
}
