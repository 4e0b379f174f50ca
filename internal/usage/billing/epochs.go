package billing

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// An edge that has gone on from a snapshot asks what its silent source may have spent: see phone/slice.go. The source's core knows,
// so no other need be heard. A tab's own figures give way to the target's first report, so a prepaid UE's are also kept by epoch.

// keptEpochs is as many as a home remembers the owners of.
const keptEpochs = 4

// epochSpend is the greatest spend that was reported under an epoch, and its replicas' figures of what came after that.
type epochSpend struct {
	epoch            session.Epoch
	spent            uint64
	downlink, uplink unreported
}

func (t *Tab) findEpoch(e session.Epoch) (int, bool) {
	return slices.BinarySearchFunc(t.epochs, e, func(s epochSpend, e session.Epoch) int { return cmp.Compare(s.epoch, e) })
}

// NoteEpoch takes a reading that was made under an epoch.
func (t *Tab) NoteEpoch(e session.Epoch, spent session.Spend, counts []session.Count) {
	i, found := t.findEpoch(e)
	if !found {
		t.epochs = slices.Insert(t.epochs, i, epochSpend{epoch: e})
	}
	s, balance := &t.epochs[i], session.Account{Session: t.Session, Credit: t.latest().balance()}
	raise(&s.spent, spent.Under(balance.Credit))
	for _, n := range counts {
		switch {
		case n.Account != balance:
		case n.Kind == session.Unreported:
			s.downlink.merge(figure{e, n.Receiver, n.Bytes})
		case n.Kind == session.Unconfirmed:
			s.uplink.merge(figure{e, n.Receiver, n.Bytes})
		}
	}
	t.epochs = slices.Delete(t.epochs, 0, max(len(t.epochs)-keptEpochs, 0))
}

// RemembersEpoch is false if readings under an epoch may have been forgotten.
func (t *Tab) RemembersEpoch(e session.Epoch) bool {
	return len(t.epochs) < keptEpochs || t.epochs[0].epoch <= e
}

// SpentBeyond returns the most that was spent under an epoch, beyond a spend that its phone once had.
func (t *Tab) SpentBeyond(e session.Epoch, spent uint64) uint64 {
	i, found := t.findEpoch(e)
	if !found {
		return 0
	}
	s := &t.epochs[i]
	return s.spent - min(s.spent, spent) + s.downlink.sum(0, anyMissed) + s.uplink.sum(0, anyMissed)
}

// UnreportedBetween reports whether a phone may have taken downlink that it has not reported, from one epoch on and before another.
func (t *Tab) UnreportedBetween(from, before session.Epoch) bool {
	return slices.ContainsFunc(t.epochs, func(s epochSpend) bool {
		return from <= s.epoch && s.epoch < before && s.downlink.sum(0, anyMissed) > 0
	})
}

// UnreportedUnder returns the most downlink that the phone may have taken under one epoch, and that no report covers. A nil Tab has none.
func (t *Tab) UnreportedUnder(e session.Epoch) uint64 {
	if t == nil {
		return 0
	}
	bytes := t.unreported.under(e, FewMissed)
	if t.kept != nil {
		bytes = max(bytes, t.kept.downlink.under(e, anyMissed))
	}
	return bytes
}

// ReservedFor returns how much of an earlier epoch's last downlink the phone may have been keeping a slice for. Its reports call that
// open. A nil Tab has none.
func (t *Tab) ReservedFor(e session.Epoch) uint64 {
	if t == nil || t.unreported == nil || e >= t.unreported.since {
		return 0
	}
	_, open := t.KeptFigures()
	open = max(open, t.Unconfirmed(FewMissed))
	switch i, found := t.findEpoch(e); {
	case found:
		return min(open, t.epochs[i].downlink.sum(0, anyMissed))
	case t.RemembersEpoch(e):
		return 0
	}
	return open
}

func (s *epochSpend) code(c *wire.Codec) {
	wire.Int(c, &s.epoch)
	wire.Int(c, &s.spent)
	s.downlink.code(c)
	s.uplink.code(c)
}
