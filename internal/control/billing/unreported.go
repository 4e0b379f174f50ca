package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A prepaid phone that is switched off may have taken downlink since its last report. A hold needs an upper bound on that.
// The replicas' counts of what they have sent are none, since two legs of a call may each have missed other frames.
// So each replica also says what it has sent since that report, and those figures are added up.
// Uplink that no receiver has confirmed is bounded in the same way.

// maxUnreported is how many figures a tab keeps apart. Only a phone that moves and never reports has more.
const maxUnreported = 16

type unreported struct {
	since   session.Epoch // the phone has reported under it, and so all that it took before
	figures []figure
	merged  uint64 // bytes of the figures that there was no room for
}

type figure struct {
	epoch   session.Epoch
	replica uint64
	value   uint64
}

// NoteUnreported merges a replica's figure of either kind, unless it is of a balance that has been replaced.
func (t *Tab) NoteUnreported(n session.Count, by Source) {
	kept := &t.unreported
	if n.Kind == session.Unconfirmed {
		if kept = &t.unconfirmed; n.Receiver&session.ToPhones != 0 {
			t.noteFigureToPhones()
		}
	}
	if n.Credit != t.latest().credit {
		return
	}
	if *kept == nil {
		*kept = &unreported{}
	}
	u := *kept
	if report, _ := session.SplitUnreported(n.Bytes); report > 0 && by.Epoch > u.since {
		u.since, u.merged = by.Epoch, 0
		u.figures = slices.DeleteFunc(u.figures, func(f figure) bool { return f.epoch < u.since })
	}
	switch i := slices.IndexFunc(u.figures, func(f figure) bool { return f.epoch == by.Epoch && f.replica == n.Receiver }); {
	case i >= 0:
		raise(&u.figures[i].value, n.Bytes)
	case by.Epoch >= u.since:
		u.figures = append(u.figures, figure{by.Epoch, n.Receiver, n.Bytes})
	}
	if len(u.figures) > maxUnreported {
		_, bytes := session.SplitUnreported(u.figures[0].value)
		u.figures, u.merged = u.figures[1:], min(u.merged+bytes, MaxCount)
	}
}

func (t *Tab) noteFigureToPhones() {
	if t.phones != nil {
		t.phones.sentAtFigure = t.phones.sent.bytes()
	}
}

// dropFigures follows a new balance. Their bytes can be billed only to an earlier one.
func (t *Tab) dropFigures() {
	t.noteFigureToPhones()
	for _, u := range [...]*unreported{t.unreported, t.unconfirmed} {
		if u != nil {
			u.figures, u.merged = nil, 0
		}
	}
}

// Unreported returns the most downlink that the phone may have taken since its last report. A nil Tab has none.
func (t *Tab) Unreported() uint64 {
	if t == nil {
		return 0
	}
	return t.unreported.sum(0)
}

// Unconfirmed returns the most uplink that receivers may have taken beyond the spend that the phone last reported. A nil Tab has none.
func (t *Tab) Unconfirmed() uint64 {
	if t == nil {
		return 0
	}
	return t.unconfirmed.sum(0)
}

// sum adds up the figures whose Receiver has those bits, and all that there was no room for.
func (u *unreported) sum(bits uint64) uint64 {
	if u == nil {
		return 0
	}
	sum := u.merged
	for _, f := range u.figures {
		if _, bytes := session.SplitUnreported(f.value); f.replica&bits == bits {
			sum += bytes
		}
	}
	return sum
}

func (u *unreported) code(c *wire.Codec) {
	wire.Int(c, &u.since)
	wire.List(c, &u.figures, func(f *figure, c *wire.Codec) {
		wire.Int(c, &f.epoch)
		wire.Int(c, &f.replica)
		wire.Int(c, &f.value)
	})
	wire.Int(c, &u.merged)
}
