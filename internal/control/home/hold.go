package home

import (
	"math"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A phone that attaches may have lost its memory, and starts from the home's spend. That lacks what the last session was
// sent or sent itself, and no receiver has vouched for yet. So the home counts those bytes as spent too. This is a hold.
// Late counts of the earlier sessions use it up, and the rest is given back once they have had time to come.
// A phone that has its memory says so, and gets it back at once.
// What is still open after the wait may have been taken by a phone that will never say so, and is kept for longer.

const (
	// holdBeats is 15 s, in which a phone's count gets through a replica and its log. They pass only while every former owner is in reach.
	holdBeats = 30
	// holdMinutes is the longest that a hold lasts.
	holdMinutes = 10
	// maxEarlier is how many more attaches may overtake a phone's word that it remembers.
	maxEarlier = 16
)

type hold struct {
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

// holds has at most one for each subscriber.
type holds struct {
	list  []*hold
	byRow map[Row]*hold
}

func (hs *holds) add(h *hold) {
	if hs.byRow == nil {
		hs.byRow = map[Row]*hold{}
	}
	hs.list, hs.byRow[h.row] = append(hs.list, h), h
}

// holdBack follows an attach while the last owner is silent. That owner may have carried any amount on board, so half of the credit is held.
func (s *State) holdBack(l *live) {
	sub := s.subscribers.at(l.row)
	spend := sub.spend().Bytes
	if !s.books.open || !sub.prepaid || spend >= sub.allowance {
		return
	}
	half := (sub.allowance - spend + 1) / 2
	if !s.books.upgraded {
		sub.reported = spend + half
		return
	}
	h := s.hold(l.row, half)
	h.displaced = true
	if !slices.Contains(h.silent, l.owner) {
		h.silent = append(h.silent, l.owner)
	}
}

// holdOpenBytes precedes a subscriber's next session. Even a hold of nothing lets the phone say that it remembers.
func (s *State) holdOpenBytes(row Row, displaced bool) {
	sub := s.subscribers.at(row)
	if !s.books.upgraded || !sub.prepaid || sub.latest == 0 {
		return
	}
	open := min(s.openBytes(sub.latest, displaced), sub.allowance-min(sub.spend().Bytes, sub.allowance))
	s.hold(row, open).displaced = displaced
}

// openBytes returns what no receiver has vouched for in a session. A phone that ends one itself reports all its downlink.
func (s *State) openBytes(id session.ID, displaced bool) uint64 {
	t := s.books.tabs.Get(id)
	if displaced {
		return t.Unreceipted() + t.Unreceived()
	}
	return t.Unreceipted()
}

// hold raises a subscriber's spend for a while.
func (s *State) hold(row Row, bytes uint64) *hold {
	sub, h := s.subscribers.at(row), s.books.holds.byRow[row]
	if h == nil {
		h = &hold{row: row}
		s.books.holds.add(h)
	}
	if h.credit != sub.creditVersion {
		*h = hold{row: row, credit: sub.creditVersion}
	}
	if h.last != sub.latest {
		h.open += s.openBytes(h.last, h.displaced)
		h.earlier = append(h.earlier[max(len(h.earlier)+1-maxEarlier, 0):], sub.latest)
	}
	sub.reported = sub.spend().Bytes + bytes
	h.last, h.returned, h.minute, h.beats = sub.latest, 0, s.minute, 0
	h.added, h.unbilled = h.added+bytes, sub.reported-sub.spent
	return h
}

// holdOldLosses is part of the Upgrade. Until then a spend included what was lost on the way, which was still to be given back.
func (s *State) holdOldLosses() {
	for row := range Row(s.subscribers.rows) {
		if sub := s.subscribers.at(row); sub.prepaid && sub.reported > sub.spent {
			h := s.hold(row, 0)
			h.added = h.unbilled
		}
	}
}

// billed follows the billing of some bytes to an account.
func (hs *holds) billed(row Row, account session.Account, bytes uint64) {
	h := hs.byRow[row]
	if h != nil && account.Session <= h.last && account.Credit == h.credit {
		h.unbilled -= min(h.unbilled, bytes)
	}
}

func (s *State) outlived(h *hold) bool { return s.minute > h.minute+holdMinutes }

// running reports whether a beat would bring a hold's end nearer.
func (s *State) running(h *hold) bool {
	silent := func(owner session.ShardID) bool { return s.holder(owner).expired }
	return s.outlived(h) || h.beats < holdBeats && !slices.ContainsFunc(h.silent, silent)
}

// beatHolds gives back what is due.
func (s *State) beatHolds() {
	hs := &s.books.holds
	hs.list = slices.DeleteFunc(hs.list, func(h *hold) bool {
		if !s.running(h) {
			return false
		}
		if h.beats++; h.beats < holdBeats && !s.outlived(h) {
			return false
		}
		over := s.release(h)
		if over {
			delete(hs.byRow, h.row)
		}
		return over
	})
}

// release gives back what it may of a hold, and reports whether that is the end of it.
func (s *State) release(h *hold) bool {
	sub := s.subscribers.at(h.row)
	if !h.binds(sub) {
		return true
	}
	rest := min(h.added, h.unbilled, math.MaxInt64-sub.allowance)
	due := rest
	if !s.outlived(h) {
		due -= min(rest, h.open+s.openBytes(h.last, h.displaced))
	}
	s.shrink(h, due)
	h.returned += due
	return due == rest
}

func (h *hold) binds(sub *subscriber) bool {
	return sub.prepaid && !sub.deleted && sub.creditVersion == h.credit
}

// remembered takes the word of a phone that knows what it has spent, and itself keeps back what it left open.
// It has taken over the home's figure all the same, and gets the difference back. The bill still stops it, should it lie.
func (s *State) remembered(row Row, n session.Count) {
	sub, h := s.subscribers.at(row), s.books.holds.byRow[row]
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
	s.shrink(h, min(n.Bytes-had, sub.spend().Bytes, math.MaxInt64-sub.allowance))
}

// precedes reports whether one session came just before another. A session between them may have been another device's.
func (h *hold) precedes(old, next session.ID) bool {
	i, _ := slices.BinarySearch(h.earlier, next)
	return i > 0 && h.earlier[i-1] == old
}

func (s *State) shrink(h *hold, by uint64) {
	if by > 0 {
		s.giveBack(s.subscribers.at(h.row), by)
		h.added, h.unbilled = h.added-min(h.added, by), h.unbilled-min(h.unbilled, by)
	}
}

// giveBack returns credit. A spend cannot fall, so it raises the allowance instead, and the bill with it, which leaves the balance as it was.
func (s *State) giveBack(sub *subscriber, bytes uint64) {
	sub.allowance += bytes
	sub.spent += bytes
	sub.writtenOff += bytes
	s.newProfile(sub)
}

func (hs *holds) code(c *wire.Codec) {
	for i := range c.Count(len(hs.list)) {
		h := &hold{}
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
		if wire.Int(c, &h.beats); c.Reading() {
			hs.add(h)
		}
	}
}
