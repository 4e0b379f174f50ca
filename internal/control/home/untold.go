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

// untold is that part of a rescue's hold. Its bytes are billed already.
type untold struct {
	tracked bool   // from level 7
	stated  uint64 // the least that the rescuer takes its spend to be
	most    uint64 // by how much the hold has fallen while the rescuer could spend
	bytes   uint64
	// A reading can repeat the home's own figure beside counts from before the phone heard it. So bytes falls only to a gap
	// that has stood for holdBeats, which is longer than the next reading takes.
	gap   uint64
	beats uint8
}

func (u *untold) code(c *wire.Codec) {
	c.Bool(&u.tracked)
	wire.Int(c, &u.stated)
	wire.Int(c, &u.most)
	wire.Int(c, &u.bytes)
	wire.Int(c, &u.gap)
	wire.Int(c, &u.beats)
}

func (u *untold) follow(sub *subscriber) {
	spend := sub.spend().Bytes
	gap := min(spend-min(spend, u.stated), u.most)
	if gap < u.gap || gap >= u.bytes {
		u.beats = 0
	}
	u.gap, u.bytes = gap, max(u.bytes, gap)
}

func (u *untold) isFalling() bool { return u.gap < u.bytes }

func (u *untold) beat() {
	if !u.isFalling() {
		return
	}
	if u.beats++; u.beats == holdBeats {
		u.bytes, u.beats = u.gap, 0
	}
}

// fell precedes the profile that gives back so many bytes of the hold.
func (u *untold) fell(sub *subscriber, bytes uint64) {
	if sub.allowed() <= u.stated && u.most == 0 { // that profile has the whole spend
		u.stated = sub.spend().Bytes
		return
	}
	u.most += bytes
	u.follow(sub)
}

// noteStated follows a reading of a session's owner. Each has a figure of the downlink, and a bare spend has none.
func (hs *holds) noteStated(sub *subscriber, c *peer.Counts) {
	h := hs.byRescue[c.ID]
	if h == nil || !h.untold.tracked || h.wakes != 0 || !slices.ContainsFunc(c.Counts, func(n session.Count) bool { return n.Kind == session.Unreported }) {
		return
	}
	hs.revise(h, func() {
		if c.Spent.CreditVersion == h.credit && c.Spent.ShortOf == sub.allowed() { // it waits for the next profile, which has the whole spend
			h.untold = untold{tracked: true, stated: sub.spend().Bytes}
			return
		}
		h.untold.stated = max(h.untold.stated, c.Spent.Under(h.credit))
		h.untold.follow(sub)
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
