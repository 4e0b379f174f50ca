package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// countEvery is how often bytes are handed on for the homes. It is what a gateway that dies leaves unbilled.
	countEvery = 400 * time.Millisecond
	// countPrepaidEvery is shorter, since a prepaid subscriber is given back what goes unbilled, and spends it again.
	countPrepaidEvery = 40 * time.Millisecond
)

// tally is the bytes of one uplink that have not been handed on for the bill.
type tally struct {
	credit    session.Version
	uncounted uint64 // under that credit version
}

// tallies counts the uplink that has been sent out.
type tallies struct {
	counts    *counts
	uncounted []*uplink
	countAt   mono.Time
	prepaid   []*uplink // likewise
	prepaidAt mono.Time
}

// add counts a first copy, before its uplink takes it.
func (ts *tallies) add(u *uplink, f *frame.Frame) {
	if f.Origin.Credit != u.credit || f.Origin.Epoch != u.Epoch {
		ts.count(u)
		u.credit = f.Origin.Credit
	}
	switch {
	case u.uncounted > 0:
	case f.Origin.Prepaid:
		ts.prepaid = append(ts.prepaid, u)
	default:
		ts.uncounted = append(ts.uncounted, u)
	}
	u.uncounted += uint64(f.Packet.Size)
}

func (ts *tallies) count(u *uplink) {
	if u.uncounted > 0 {
		ts.counts.add(session.Account{Session: session.ID(u.Origin), Credit: u.credit}, u.Epoch, u.uncounted)
		u.uncounted = 0
	}
}

// hurry has everything handed on by the next flush.
func (ts *tallies) hurry() { ts.countAt, ts.prepaidAt = 0, 0 }

// flush hands on the bytes that are due, and returns when to call it again.
func (ts *tallies) flush(now mono.Time) mono.Time {
	if len(ts.prepaid) > 0 && now >= ts.prepaidAt {
		for _, u := range ts.prepaid {
			ts.count(u)
			ts.counts.hurry(session.ID(u.Origin).Home())
		}
		ts.prepaid, ts.prepaidAt = ts.prepaid[:0], now.Add(countPrepaidEvery)
	}
	if len(ts.uncounted) > 0 && now >= ts.countAt {
		for _, u := range ts.uncounted {
			ts.count(u)
		}
		ts.uncounted, ts.countAt = ts.uncounted[:0], now.Add(countEvery)
	}
	next := ts.counts.flush(now)
	if len(ts.prepaid) > 0 {
		next = min(next, ts.prepaidAt)
	}
	if len(ts.uncounted) > 0 {
		next = min(next, ts.countAt)
	}
	return next
}

// Saved reports whether the homes have logged every byte that has been delivered.
func (g *Gateway) Saved() bool {
	return len(g.tallies.uncounted)+len(g.tallies.prepaid) == 0 && g.counts.saved()
}
