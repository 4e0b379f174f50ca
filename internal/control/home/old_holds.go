package home

import (
	"math"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Under the old rules one spend ran over all of a subscriber's sessions, so its own is its whole bill, and nothing is earlier.
// A hold raised that spend. Late counts of the earlier sessions used it up, and the rest was given back.

// maxEarlier is how many more attaches may overtake a phone's word that it remembers.
const maxEarlier = 16

type oldHold struct {
	row       Row
	credit    session.Version
	last      session.ID   // the latest of the earlier sessions
	added     uint64       // to the spend
	earlier   []session.ID // those, oldest first
	claimed   []session.ID // of them, the ones that a phone has said it remembers
	returned  uint64       // since the last attach, with no such word
	unbilled  uint64       // of the spend as it then was
	open      uint64       // of the sessions before last
	displaced bool         // last was not ended by its phone
	silent    []session.ShardID
	minute    uint64
	beats     uint8
}

// oldHolds has at most one for each subscriber.
type oldHolds struct {
	list  []*oldHold
	byRow map[Row]*oldHold
}

func (hs *oldHolds) add(h *oldHold) {
	if hs.byRow == nil {
		hs.byRow = map[Row]*oldHold{}
	}
	hs.list, hs.byRow[h.row] = append(hs.list, h), h
}

// oldHoldBack follows an attach while the last owner is silent. That owner may have carried any amount on board, so half of the credit is held.
func (hs *holds) oldHoldBack(l *liveSession) {
	sub := hs.subscribers.at(l.row)
	spend := sub.spend().Bytes
	if !hs.old || !hs.booksOpen || !sub.prepaid || spend >= sub.allowance {
		return
	}
	half := (sub.allowance - spend + 1) / 2
	if !hs.upgraded {
		sub.reported = spend + half
		return
	}
	h := hs.oldHold(l.row, half)
	h.displaced = true
	if !slices.Contains(h.silent, l.owner) {
		h.silent = append(h.silent, l.owner)
	}
}

// oldHoldOpenBytes precedes a subscriber's next session. Even a hold of nothing lets the phone say that it remembers.
func (hs *holds) oldHoldOpenBytes(row Row, displaced bool) {
	sub := hs.subscribers.at(row)
	if !hs.old || !hs.upgraded || !sub.prepaid || sub.latest == 0 {
		return
	}
	open := min(hs.oldOpenBytes(sub.latest, displaced), sub.allowance-min(sub.spend().Bytes, sub.allowance))
	hs.oldHold(row, open).displaced = displaced
}

// oldOpenBytes returns what no receiver has vouched for in a session. A phone that ends one itself reports all its downlink.
func (hs *holds) oldOpenBytes(id session.ID, displaced bool) uint64 {
	t := hs.tabs.Get(id)
	if displaced {
		return t.Unreceipted() + t.OldUnreceived()
	}
	return t.Unreceipted()
}

// oldHold raises a subscriber's spend for a while.
func (hs *holds) oldHold(row Row, bytes uint64) *oldHold {
	sub, h := hs.subscribers.at(row), hs.oldHolds.byRow[row]
	if h == nil {
		h = &oldHold{row: row}
		hs.oldHolds.add(h)
	}
	if h.credit != sub.creditVersion {
		*h = oldHold{row: row, credit: sub.creditVersion}
	}
	if h.last != sub.latest {
		h.open += hs.oldOpenBytes(h.last, h.displaced)
		h.earlier = append(h.earlier[max(len(h.earlier)+1-maxEarlier, 0):], sub.latest)
	}
	sub.reported = sub.spend().Bytes + bytes
	h.last, h.returned, h.minute, h.beats = sub.latest, 0, hs.minute, 0
	h.added, h.unbilled = h.added+bytes, sub.reported-sub.spent
	return h
}

// holdOldLosses is part of the Upgrade. Until then a spend included what was lost on the way, which was still to be given back.
func (hs *holds) holdOldLosses() {
	for row := range Row(hs.subscribers.rows) {
		if sub := hs.subscribers.at(row); sub.prepaid && sub.reported > sub.spent {
			h := hs.oldHold(row, 0)
			h.added = h.unbilled
		}
	}
}

// billed follows the billing of some bytes to an account.
func (hs *oldHolds) billed(row Row, account session.Account, bytes uint64) {
	h := hs.byRow[row]
	if h != nil && account.Session <= h.last && account.Credit == h.credit {
		h.unbilled -= min(h.unbilled, bytes)
	}
}

func (hs *holds) oldOutlived(h *oldHold) bool { return hs.minute > h.minute+holdMinutes }

// oldRunning reports whether a beat would bring a hold's end nearer.
func (hs *holds) oldRunning(h *oldHold) bool {
	silent := func(owner session.ShardID) bool { return hs.feeds.holder(owner).expired }
	return hs.oldOutlived(h) || h.beats < holdBeats && !slices.ContainsFunc(h.silent, silent)
}

// oldBeatHolds gives back what is due.
func (hs *holds) oldBeatHolds() {
	hs.oldHolds.list = slices.DeleteFunc(hs.oldHolds.list, func(h *oldHold) bool {
		if !hs.oldRunning(h) {
			return false
		}
		h.beats++
		if h.beats < holdBeats && !hs.oldOutlived(h) {
			return false
		}
		over := hs.oldRelease(h)
		if over {
			delete(hs.oldHolds.byRow, h.row)
		}
		return over
	})
}

// oldRelease gives back what it may of a hold, and reports whether that is the end of it.
func (hs *holds) oldRelease(h *oldHold) bool {
	sub := hs.subscribers.at(h.row)
	if !h.binds(sub) {
		return true
	}
	rest := min(h.added, h.unbilled, math.MaxInt64-sub.allowance)
	due := rest
	if !hs.oldOutlived(h) {
		due -= min(rest, h.open+hs.oldOpenBytes(h.last, h.displaced))
	}
	hs.oldShrink(h, due)
	h.returned += due
	return due == rest
}

func (h *oldHold) binds(sub *subscriber) bool {
	return sub.prepaid && !sub.deleted && sub.creditVersion == h.credit
}

// oldRemembered takes the word of a phone that knows what it has spent, and itself keeps back what it left open.
// It has taken over the home's figure all the same, and gets the difference back. The bill still stops it, should it lie.
func (hs *holds) oldRemembered(row Row, n session.Count) {
	sub, h := hs.subscribers.at(row), hs.oldHolds.byRow[row]
	if h == nil || !h.binds(sub) || n.Credit != h.credit || !h.precedes(n.Session, session.ID(n.Receiver)) || slices.Contains(h.claimed, n.Session) {
		return
	}
	if n.Bytes == 0 {
		h.earlier = slices.DeleteFunc(h.earlier, func(id session.ID) bool { return id == session.ID(n.Receiver) })
		return
	}
	h.claimed = append(slices.DeleteFunc(h.claimed, func(id session.ID) bool { return id < h.earlier[0] }), n.Session)
	had := min(n.Bytes, h.returned)
	h.returned -= had
	hs.oldShrink(h, min(n.Bytes-had, sub.spend().Bytes, math.MaxInt64-sub.allowance))
}

// precedes reports whether one session came just before another. A session between them may have been another device's.
func (h *oldHold) precedes(old, next session.ID) bool {
	i, _ := slices.BinarySearch(h.earlier, next)
	return i > 0 && h.earlier[i-1] == old
}

func (hs *holds) oldShrink(h *oldHold, by uint64) {
	if by > 0 {
		hs.oldGiveBack(hs.subscribers.at(h.row), by)
		h.added, h.unbilled = h.added-min(h.added, by), h.unbilled-min(h.unbilled, by)
	}
}

// oldGiveBack returns credit. A spend cannot fall, so it raises the allowance instead, and the bill with it, which leaves the balance as it was.
func (hs *holds) oldGiveBack(sub *subscriber, bytes uint64) {
	sub.allowance += bytes
	sub.spent += bytes
	sub.own = sub.spent
	sub.writtenOff += bytes
	hs.profiles.newProfile(sub)
}

// upgradeSpends gives each session a spend of its own. A subscriber's latest keeps the one that ran over all of them, since
// its cores hold that figure. What an old hold had added to it is given back, and held again as a guess. So no profile changes.
func (hs *holds) upgradeSpends() {
	for _, old := range hs.oldHolds.list {
		sub := hs.subscribers.at(old.row)
		if !old.binds(sub) {
			continue
		}
		rest := min(old.added, old.unbilled, math.MaxInt64-sub.allowance)
		open := min(rest, old.open+hs.oldOpenBytes(old.last, old.displaced))
		sub.allowance, sub.spent, sub.own, sub.earlier = sub.allowance+rest, sub.spent+rest, sub.own+rest, rest
		var silent []reckoning
		for _, owner := range old.silent {
			silent = append(silent, hs.feeds.reckon(owner, false))
		}
		hs.add(&hold{row: old.row, credit: old.credit, guess: rest - open, ending: remembered, silent: silent, minute: hs.minute})
		hs.add(&hold{row: old.row, credit: old.credit, guess: open, minute: old.minute, beats: holdBeats})
	}
	hs.oldHolds = oldHolds{}
	for row := range Row(hs.subscribers.rows) {
		sub := hs.subscribers.at(row)
		sub.writtenOff, sub.inSession = 0, hs.sessions.Get(sub.latest) != nil
		switch {
		case sub.inSession:
		case sub.reported > sub.own:
			hs.holdEnded(row, detached, nil)
		default:
			sub.earlier, sub.own, sub.reported = sub.earlier+sub.own, 0, 0
		}
	}
}

func (hs *oldHolds) code(c *wire.Codec) {
	for i := range c.Count(len(hs.list)) {
		h := &oldHold{}
		if !c.Reading() {
			h = hs.list[i]
		}
		wire.Int(c, &h.row)
		wire.Int(c, &h.credit)
		wire.Int(c, &h.last)
		wire.Int(c, &h.added)
		wire.Ints(c, &h.earlier)
		wire.Ints(c, &h.claimed)
		wire.Int(c, &h.returned)
		wire.Int(c, &h.unbilled)
		wire.Int(c, &h.open)
		c.Bool(&h.displaced)
		wire.Ints(c, &h.silent)
		wire.Int(c, &h.minute)
		wire.Int(c, &h.beats)
		if c.Reading() {
			hs.add(h)
		}
	}
}
