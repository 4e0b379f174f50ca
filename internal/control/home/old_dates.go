package home

import (
	"math"
	"time"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// These are the rules for counts that name no rating version: all below level 6, and those of a phone of release 0.7.0.
//
// A phone's count is dated by the core that first saves it. That may be long after its bytes were carried, if the phone was out of
// cover or its last core is cut off. The home then knows only that they came after the count's last rise. The subscriber has the
// benefit of that doubt: a month or a bundle that has ended since then pays for them, as far as it can. So does the grace of a plan that slows.

// undated is how many bytes of a count's rise may be from any time since another.
type undated struct {
	bytes       uint64
	sinceUnixMs int64
}

// undatedIn precedes the merging of a count.
func (bk *books) undatedIn(t *billing.Tab, n session.Count) undated {
	switch {
	case !bk.AtLevel(level.V5):
	case n.Kind == session.Received && t.RoseUnixMs(n.Kind) != 0:
		return undated{t.Unreported(), t.RoseUnixMs(n.Kind)}
	case n.Kind.IsEarlier():
		reading, left := n.Earlier()
		l := bk.sessions.Get(n.Session)
		if i := l.placeOfEpoch(left); i >= 0 && i+1 < len(l.recent) && l.recent[i+1].How != admin.ByHandover {
			return undated{math.MaxUint64, max(l.recent[i].UnixMs, t.RoseUnixMs(reading.Kind))}
		}
	}
	return undated{}
}

// chargeByDate charges the rise of a count.
func (bk *books) chargeByDate(sub *subscriber, u undated, kind session.CountKind, credit session.Version, bytes uint64, unixMs int64, charge billing.Charger) {
	dated := bk.chargeUndated(sub, u, credit, bytes, unixMs, charge)
	charge(credit, dated, unixMs+lateness(kind).Milliseconds())
}

// lateness returns how long after its date a count is charged. A receipt is dated by the start of its receiver's reading,
// which no change of the sender's credit cuts short. What came before such a change is in the sender's own reading.
func lateness(kind session.CountKind) time.Duration {
	if kind == session.Receipt {
		return session.PhoneCountTakes
	}
	return 0
}

// chargeUndated charges bytes to the parts that have ended while they may have been carried. It returns the bytes that are left.
func (bk *books) chargeUndated(sub *subscriber, u undated, credit session.Version, bytes uint64, byUnixMs int64, charge billing.Charger) uint64 {
	if u.bytes == 0 {
		return bytes
	}
	parts := bk.allowances.bundles.partsOf(sub)
	for _, ended := range parts.EndedBetween(u.sinceUnixMs, byUnixMs) {
		paid := min(bytes, u.bytes, ended.Bytes)
		charge(credit, paid, ended.Until.UnixMs-1)
		bytes -= paid
		u.bytes -= paid
	}
	parts = bk.allowances.bundles.partsOf(sub)
	inDoubt := min(bytes, u.bytes)
	if parts.Grace == 0 || inDoubt == 0 {
		return bytes
	}
	if covered := parts.Covered(inDoubt, balance.Moment{UnixMs: u.sinceUnixMs}); covered < inDoubt { // they may have passed the balance of that time
		paid := min(inDoubt, covered+parts.Grace)
		charge(credit, paid, u.sinceUnixMs)
		bytes -= paid
	}
	return bytes
}
