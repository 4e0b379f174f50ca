package home

import (
	"math"
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/billing"
)

// A phone's last counts may find no core to serve it: it has detached, or its subscriber has been deleted. It then seals
// them under a key of its last session, and any core relays them. The home keeps that key for as long as the session's tab.

// lateEpoch is that of the billing.Source of such counts.
const lateEpoch = math.MaxUint32

// LateKey returns the key of a session's late reports and the number of the last that was taken, or nil.
func (bk *books) LateKey(id session.ID) *billing.Late {
	t, l := bk.tabs.Peek(id), bk.sessions.Get(id)
	switch {
	case t != nil && t.Late != nil:
		return t.Late
	case l != nil && bk.upgraded:
		return &billing.Late{Key: l.root.ReportKey()}
	}
	return nil
}

// LateReport applies counts that were sealed under a session's key. It returns the receipts among them that are for other homes.
func (bk *books) LateReport(id session.ID, report uint32, counts []session.Count) (foreign []session.Count) {
	late := bk.LateKey(id)
	if late == nil {
		return nil
	}
	own := bk.tab(id)
	if own == nil { // the archive has failed, and the replica halts
		return nil
	}
	own.Late, late.Report = late, max(late.Report, report)
	// The phone's own word needs no warrant.
	phone := billing.Source{Ownership: billing.Ownership{Epoch: lateEpoch}, Owner: true, UnixMs: bk.date(0)}
	for _, n := range counts {
		t := bk.tab(n.Session)
		epoch, isLastWord := n.IsLastWord()
		switch {
		case isLastWord && n.Session == id && bk.AtLevel(level.V5):
			bk.takeLastWord(own, n, epoch)
		case n.Kind.OfIMS() && !own.HasIMSCountsOfEdge() && !bk.sessions.Get(id).isRelayed(): // a phone must not choose its rating group
			bk.refused++
		case n.Kind == session.Receipt && bk.directory.isForeign(n.Session):
			foreign = append(foreign, n)
		case n.Kind == session.Receipt && t != nil:
			bk.merge(t, n, billing.Source{UnixMs: phone.UnixMs})
		case t != nil && t.Row == own.Row && n.Session <= id && (n.Kind.OfPhone() || n.Kind == session.Remembered):
			bk.merge(t, n, phone)
		default:
			bk.refused++
		}
	}
	return foreign
}

// MayLack reports whether some counts may add to a bill. Of a receipt for another home it cannot tell.
func (bk *books) MayLack(counts []session.Count) bool {
	return slices.ContainsFunc(counts, func(n session.Count) bool {
		if bk.directory.isForeign(n.Session) {
			return n.Kind == session.Receipt
		}
		t := bk.tabs.Peek(n.Session)
		return t != nil && t.Lacks(n)
	})
}

// Heard returns the greatest reading of a receipt, or what a question asks of a session's spend, if it is for the subscriber who has the session that asks.
func (bk *books) Heard(asker session.ID, n session.Count) uint64 {
	l, t := bk.sessions.Get(asker), bk.tabs.Peek(n.Session)
	if l == nil || t == nil || Row(t.Row) != l.row {
		return 0
	}
	switch n.Kind {
	case session.Billed:
		return t.Billed(n.Credit)
	case session.SpentBeyond:
		return t.SpentBeyond(session.Epoch(n.Receiver), n.Bytes)
	}
	return t.Heard(n)
}
