package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A prepaid phone that is switched off may have taken downlink since its last report. A hold needs an upper bound on that.
// The replicas' counts of what they have sent are none, since two legs of a call may each have missed other frames.
// So each replica also says what it has sent since that report, and those figures are added up.
// Uplink that no receiver has confirmed is bounded in the same way. spec/figures.pml is the model.

// maxUnreported is how many figures a tab keeps apart. Only a phone that moves and never reports has more.
const maxUnreported = 16

// A phone's report covers all that came before it. So the figure of a replica that has missed a later report matters only if that replica went on carrying.

// Missed is how many of the phone's latest reports a replica may have missed, and still have carried packets after them.
type Missed uint32

const (
	// NoneMissed is for a phone that has detached, and so sent and took nothing after its last report.
	NoneMissed Missed = 0
	// FewMissed is for any other. A phone leaves a replica that does not hear it long before.
	FewMissed Missed = 8
)

type unreported struct {
	since   session.Epoch // the phone has reported under it, and so all that it took before
	figures []figure
	merged  uint64 // bytes of the figures that there was no room for
	// roseUnixMs, from level 6, dates the figure with which their sum last rose from zero.
	roseUnixMs int64
}

type figure struct {
	epoch   session.Epoch
	replica uint64
	value   uint64
}

// early reports whether the figure is of what a replica carried before its first report. One that restarts has such a figure beside its old one.
func (f figure) early() bool {
	report, _ := session.SplitUnreported(f.value)
	return report == 0
}

// NoteUnreported merges a replica's figure of either kind, unless it is of a balance that has been replaced.
func (t *Tab) NoteUnreported(n session.Count, by Source) {
	kept := &t.unreported
	if n.Kind == session.Unconfirmed {
		kept = &t.unconfirmed
		if n.Receiver&session.ToPhones != 0 {
			t.noteFigureToPhones()
		}
	}
	if n.Credit != t.latest().balance() {
		return
	}
	t.kept.note(n, by.Epoch)
	if *kept == nil {
		*kept = &unreported{}
	}
	u := *kept
	report, _ := session.SplitUnreported(n.Bytes)
	if report > 0 && by.Epoch > u.since {
		u.since, u.merged = by.Epoch, 0
		u.figures = slices.DeleteFunc(u.figures, func(f figure) bool { return f.epoch < u.since })
	}
	if by.Epoch >= u.since {
		u.merge(figure{by.Epoch, n.Receiver, n.Bytes})
	}
}

func (u *unreported) merge(next figure) {
	sameReplica := func(f figure) bool { return f.epoch == next.epoch && f.replica == next.replica }
	i := slices.IndexFunc(u.figures, func(f figure) bool { return sameReplica(f) && f.early() == next.early() })
	if i < 0 {
		i, u.figures = len(u.figures), append(u.figures, figure{epoch: next.epoch, replica: next.replica})
	}
	before, _ := session.SplitUnreported(u.figures[i].value)
	raise(&u.figures[i].value, next.value)
	if report, _ := session.SplitUnreported(next.value); report > before {
		u.figures = slices.DeleteFunc(u.figures, func(f figure) bool { return sameReplica(f) && f.early() })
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
	t.kept, t.epochs = nil, nil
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
	return t.unreported.sum(0, FewMissed)
}

// DateUnreported follows the figure with which Unreported has risen from zero.
func (t *Tab) DateUnreported(unixMs int64) { t.unreported.roseUnixMs = unixMs }

// UnreportedPart returns the reading up to which a count may have bytes from before its receiver fell silent, and the date of the first
// word of those. That is zero if there are none.
func (t *Tab) UnreportedPart(n session.Count) (part session.Count, unixMs int64) {
	switch a := t.account(n.Credit); {
	case a == nil:
	case n.Kind == session.Received && t.Unreported() > 0:
		n.Bytes, unixMs = min(n.Bytes, a.received(n.Receiver)+t.Unreported()), t.unreported.roseUnixMs
	case n.Kind == session.Receipt && t.phones.overdueFrom(n.Receiver) >= 0:
		o := t.phones.overdue[t.phones.overdueFrom(n.Receiver)]
		n.Bytes, unixMs = min(n.Bytes, t.Heard(n)+o.bytes), o.unixMs
	}
	return n, unixMs
}

// ForgetUnreported follows a postpaid phone's report. Its replicas give no figure of zero.
func (t *Tab) ForgetUnreported() { t.unreported = nil }

// Unconfirmed returns the most uplink that receivers may have taken beyond the spend that the phone last reported. A nil Tab has none.
func (t *Tab) Unconfirmed(missed Missed) uint64 {
	if t == nil {
		return 0
	}
	return t.unconfirmed.sum(0, missed)
}

// overtaken reports whether a figure is further behind another's report than that. One of a replica that has had no report never is.
func (u *unreported) overtaken(f figure, missed Missed) bool {
	report, _ := session.SplitUnreported(f.value)
	return report > 0 && slices.ContainsFunc(u.figures, func(other figure) bool {
		later, _ := session.SplitUnreported(other.value)
		return later > report && Missed(later-report) > missed
	})
}

// Conclude takes it that an epoch's edge has had its session.LastWord. A nil Tab has nothing to conclude.
func (t *Tab) Conclude(e session.Epoch) {
	if t != nil {
		t.NoteUnreported(session.LastWord(session.Account{Session: t.Session, Credit: t.latest().balance()}, e), Source{Ownership: Ownership{Epoch: e}})
	}
}

// concluded reports whether an epoch's edge has had its session.LastWord, which is kept as a figure of that epoch.
func (u *unreported) concluded(e session.Epoch) bool {
	word := session.LastWord(session.Account{}, e)
	return slices.ContainsFunc(u.figures, func(f figure) bool { return f.replica == word.Receiver })
}

// sum adds up the figures that are neither overtaken nor concluded, and whose Receiver has those bits, and all that there was no room for.
func (u *unreported) sum(bits uint64, missed Missed) uint64 {
	if u == nil {
		return 0
	}
	sum := u.merged
	for _, f := range u.figures {
		if _, bytes := session.SplitUnreported(f.value); f.replica&bits == bits && !u.overtaken(f, missed) && !u.concluded(f.epoch) {
			sum += bytes
		}
	}
	return sum
}

// under is sum for the figures of one epoch.
func (u *unreported) under(e session.Epoch, missed Missed) (sum uint64) {
	for i := 0; u != nil && i < len(u.figures) && !u.concluded(e); i++ {
		if _, bytes := session.SplitUnreported(u.figures[i].value); u.figures[i].epoch == e && !u.overtaken(u.figures[i], missed) {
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
	if c.Since(6) {
		wire.Int(c, &u.roseUnixMs)
	}
}
