package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// A rescuer's spend lacks what the old edge has spent since the checkpoint. The home tells it the session's spend, which it merges by
// maximum. That is exact only if it has spent nothing since the counts that the figure rests on, as while all its credit is held.
// Otherwise it goes on short, by up to those bytes. So as a rescue's hold falls, it keeps whatever the home knows to be spent and the
// phone has not stated, until a reading shows that the phone has caught up. spec/rescuers.pml is the model.

// untold is that part of a rescue's hold. Its bytes are billed already. They rise only as the rest falls, so the allowance never returns
// to one at which the phone has stopped.
type untold struct {
	tracked bool   // from level 7
	stated  uint64 // the least that the rescuer takes its spend to be
	// told is the highest spend that a core has been fed. A reading can repeat that beside counts from before the phone heard it.
	told  uint64
	bytes uint64
}

func (u *untold) code(c *wire.Codec) {
	c.Bool(&u.tracked)
	wire.Int(c, &u.stated)
	wire.Int(c, &u.told)
	wire.Int(c, &u.bytes)
}

// gap returns the most that the rescuer's spend can lack.
func (u *untold) gap(sub *subscriber) uint64 {
	spend := sub.spend().Bytes
	return spend - min(spend, u.stated)
}

// fell precedes the profile that gives back so many bytes of the hold.
func (u *untold) fell(sub *subscriber, bytes uint64) {
	if sub.allowed() <= u.stated && u.bytes == 0 { // that profile has the whole spend
		u.stated = sub.spend().Bytes
		return
	}
	u.bytes = min(u.gap(sub), u.bytes+bytes)
}

// tellSpend returns a subscriber's spend, for a core.
func (hs *holds) tellSpend(sub *subscriber) session.Spend {
	spend := sub.spend()
	if h := hs.byRescue[sub.latest]; h != nil && h.untold.tracked {
		h.untold.told = spend.Bytes
	}
	return spend
}

// noteStated follows a reading of a session's owner. Each has a figure of the downlink, and a bare spend has none.
func (hs *holds) noteStated(sub *subscriber, c *peer.Counts) {
	h := hs.byRescue[c.ID]
	if h == nil || !h.untold.tracked || h.wakes != 0 || !slices.ContainsFunc(c.Counts, func(n session.Count) bool { return n.Kind == session.Unreported }) {
		return
	}
	hs.revise(h, func() {
		u := &h.untold
		switch figure := c.Spent.Under(h.credit); {
		case c.Spent.CreditVersion == h.credit && c.Spent.ShortOf == sub.allowed(): // it waits for the next profile, which has the whole spend
			u.stated = sub.spend().Bytes
		case figure > u.told:
			u.stated = max(u.stated, figure)
		}
		u.bytes = min(u.bytes, u.gap(sub))
	})
}

// endUntold precedes the hold for a session's end, which goes by the bill.
func (hs *holds) endUntold(id session.ID) {
	if h := hs.byRescue[id]; h != nil {
		hs.revise(h, func() { h.untold = untold{} })
	}
}

// untoldOf returns those bytes of a subscriber's live session.
func (hs *holds) untoldOf(sub *subscriber) uint64 {
	if h := hs.byRescue[sub.latest]; h != nil && h.binds(sub) {
		return h.untold.bytes
	}
	return 0
}
