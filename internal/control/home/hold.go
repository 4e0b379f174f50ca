package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/control/billing"
	"baton/internal/model/session"
)

// Each session has a spend of its own, from zero. It is allowed what was paid, less the most that each earlier session may
// have spent. For a session that has lately ended, that is a hold. It falls in steps, and is over when it is the session's bill:
//
//	while an owner that it was taken from is out of reach   all that it was allowed, since that owner may have carried it on board
//	for holdMinutes                                         its spend, and what no receiver has vouched for
//	until its counts are no longer taken                    its spend
//
// A phone that attaches with its memory says what it has spent and left open, and only that is held.

const (
	// holdBeats is 15 s, in which a phone's count gets through a replica and its log. They pass only while every former owner is in reach.
	holdBeats = 30
	// holdMinutes is how long open bytes are held for a receiver that may still report them.
	holdMinutes = 10
)

// ending says what nobody may ever report of a session.
type ending uint8

const (
	displaced  ending = iota // downlink, and uplink to phones
	detached                 // uplink to phones
	remembered               // nothing: its phone has said what it spent
)

type hold struct {
	row     Row
	session session.ID // zero for one from before the upgrade
	credit  session.Version
	billed  uint64
	spend   uint64 // the greatest that anybody has reported
	guess   uint64 // at the most that it may come to
	ending  ending
	silent  []session.ShardID // see unheard
	minute  uint64
	beats   uint8
}

func (h *hold) known() uint64 { return max(h.billed, h.spend) }

func (h *hold) bytes() uint64 { return max(h.known(), h.guess) }

func (h *hold) binds(sub *subscriber) bool { return sub.prepaid && sub.creditVersion == h.credit }

type holds struct {
	list      []*hold
	bySession map[session.ID]*hold
}

func (hs *holds) add(h *hold) {
	if hs.bySession == nil {
		hs.bySession = map[session.ID]*hold{}
	}
	if hs.list = append(hs.list, h); h.session != 0 {
		hs.bySession[h.session] = h
	}
}

// holdOf returns the hold of a subscriber's session under its present balance, or nil.
func (s *State) holdOf(row Row, id session.ID) *hold {
	h := s.books.holds.bySession[id]
	if h == nil || h.row != row || !h.binds(s.subscribers.at(row)) {
		return nil
	}
	return h
}

// unheard is the cores that may have carried a prepaid session on board, without the home's knowing how much.
// It is empty again once the phone has stated its spend to an owner.
type unheard struct {
	owners   []session.ShardID // that it was taken from when their leases had ended
	grantees []session.ShardID // while it is parked: whose grants its phone may have woken
}

func (u *unheard) code(c *wire.Codec) {
	wire.Ints(c, &u.owners)
	wire.Ints(c, &u.grantees)
}

func (s *State) noteUnheard(l *live, list *[]session.ShardID, shard session.ShardID) {
	if !s.old && shard != 0 && s.subscribers.at(l.row).prepaid && !slices.Contains(*list, shard) {
		*list = append(*list, shard)
	}
}

// noteSilentOwner precedes the taking of a session from an owner whose lease has ended.
func (s *State) noteSilentOwner(l *live) { s.noteUnheard(l, &l.unheard.owners, l.owner) }

// noteGrantees precedes the withdrawal of the grants of a session that is being parked or replaced.
func (s *State) noteGrantees(l *live) {
	s.noteUnheard(l, &l.unheard.grantees, l.grant.Target)
	s.noteUnheard(l, &l.unheard.grantees, l.spare.Target)
}

// silentCores returns the cores that the hold of a session must wait for. A grantee in reach would have told of a waking.
func (s *State) silentCores(l *live, how ending) []session.ShardID {
	silent := l.unheard.owners
	for _, grantee := range l.unheard.grantees {
		if how == displaced && s.holder(grantee).expired {
			silent = append(silent, grantee)
		}
	}
	return silent
}

// holdEnded follows the end of a subscriber's session.
func (s *State) holdEnded(row Row, how ending, silent []session.ShardID) {
	sub := s.subscribers.at(row)
	if sub.prepaid {
		h := &hold{row: row, session: sub.latest, credit: sub.creditVersion, billed: sub.own, spend: sub.reported, ending: how, silent: silent, minute: s.minute}
		if h.guess = sub.allowed(); len(silent) == 0 {
			h.guess = min(h.guess, s.knownAndOpen(h))
		}
		s.books.holds.add(h)
		sub.earlier += h.bytes()
	}
	sub.inSession, sub.own, sub.reported = false, 0, 0
}

// knownAndOpen returns a session's spend, with what no receiver has vouched for.
func (s *State) knownAndOpen(h *hold) uint64 {
	switch t := s.books.tabs.Get(h.session); h.ending {
	case displaced:
		return h.known() + t.Unreceipted() + t.Unreported()
	case detached:
		return h.known() + t.Unreceipted()
	}
	return h.known()
}

// holdOpenBytes follows the counts of a session, which may have ended and left more open than was known then.
func (s *State) holdOpenBytes(row Row, id session.ID) {
	if h := s.holdOf(row, id); h != nil && s.minute <= h.minute+holdMinutes {
		s.revise(h, func() { h.guess = max(h.guess, min(s.knownAndOpen(h), h.bytes()+s.subscribers.at(row).allowed())) })
	}
}

// beginSpend precedes a subscriber's next session. It takes the word of a phone that remembers in place of a guess.
// The bill still stops the phone, should it lie.
func (s *State) beginSpend(row Row, last *session.LastSpend) {
	sub := s.subscribers.at(row)
	for _, id := range last.Unused {
		s.takeWord(s.holdOf(row, id), 0, 0)
	}
	if t := s.books.tabs.Get(last.Session); t != nil && Row(t.Row) == row && sub.prepaid && last.CreditVersion == sub.creditVersion {
		if s.books.holds.bySession[t.Session] == nil { // it is over, but the phone may have counts that nobody has heard
			s.books.holds.add(&hold{row: row, session: t.Session, credit: sub.creditVersion, billed: t.Billed(sub.creditVersion), minute: s.minute})
		}
		s.takeWord(s.holdOf(row, t.Session), min(last.Bytes, sub.allowance), min(last.Open, sub.allowance))
	}
	if sub.inSession = true; sub.prepaid && sub.latest != 0 { // its allowance may not be the last one's
		sub.version++
	}
}

func (s *State) takeWord(h *hold, spend, open uint64) {
	if h != nil && h.ending != remembered {
		s.revise(h, func() {
			h.spend, h.guess, h.ending, h.minute, h.beats = max(h.spend, spend), spend+open, remembered, s.minute, 0
		})
	}
}

// revise changes a hold, and the latest session's allowance with it.
func (s *State) revise(h *hold, change func()) {
	sub, before := s.subscribers.at(h.row), h.bytes()
	if change(); h.binds(sub) && h.bytes() != before {
		s.setEarlier(sub, sub.earlier-before+h.bytes())
	}
}

func (s *State) setEarlier(sub *subscriber, bytes uint64) {
	if sub.earlier = bytes; sub.inSession {
		s.newProfile(sub)
	}
}

// awaitedOwner returns a former owner that a hold is waiting for, or zero.
func (s *State) awaitedOwner(h *hold) session.ShardID {
	for _, owner := range h.silent {
		if s.holderOf[owner].expired {
			return owner
		}
	}
	return 0
}

// lapsed reports whether no count of a hold's session is taken any more, or its balance has been replaced.
func (s *State) lapsed(h *hold) bool {
	return s.minute > h.minute+billing.KeepMinutes || !h.binds(s.subscribers.at(h.row))
}

// running reports whether a beat would bring a hold's next step nearer.
func (s *State) running(h *hold) bool {
	if h.beats < holdBeats {
		return s.awaitedOwner(h) == 0 || s.lapsed(h)
	}
	return h.bytes() == h.billed || h.guess > 0 && s.minute > h.minute+holdMinutes || s.lapsed(h)
}

// beatHolds gives back what is due.
func (s *State) beatHolds() {
	hs := &s.books.holds
	hs.list = slices.DeleteFunc(hs.list, func(h *hold) bool {
		if !s.running(h) {
			return false
		}
		s.revise(h, func() { s.step(h) })
		over := h.beats == holdBeats && h.bytes() == h.billed
		if over {
			delete(hs.bySession, h.session)
		}
		return over
	})
}

func (s *State) step(h *hold) {
	switch {
	case s.lapsed(h):
		h.beats, h.guess, h.spend = holdBeats, 0, 0
	case h.beats < holdBeats-1:
		h.beats++
	case s.minute > h.minute+holdMinutes:
		h.beats, h.guess = holdBeats, 0
	default:
		h.beats, h.guess = holdBeats, min(h.guess, s.knownAndOpen(h))
	}
}

// AwaitedOwners returns the shards whose silence keeps prepaid credit held, in order, and for how many sessions that is all of it.
func (s *State) AwaitedOwners() (owners []session.ShardID, sessions int) {
	for _, h := range s.books.holds.list {
		if owner := s.awaitedOwner(h); owner != 0 && h.beats < holdBeats {
			if i, listed := slices.BinarySearch(owners, owner); !listed {
				owners = slices.Insert(owners, i, owner)
			}
			if h.ending != remembered {
				sessions++
			}
		}
	}
	return owners, sessions
}

// Retired records that a shard is gone for good, with any usage that it held.
type Retired struct{ Shard session.ShardID }

// Code implements wire.Coder.
func (r *Retired) Code(c *wire.Codec) { wire.Int(c, &r.Shard) }

// Retired ends the holds' wait for that shard.
func (s *State) Retired(r *Retired) {
	for _, h := range s.books.holds.list {
		h.silent = slices.DeleteFunc(h.silent, func(owner session.ShardID) bool { return owner == r.Shard })
	}
}

func (hs *holds) code(c *wire.Codec) {
	for i := range c.Count(len(hs.list)) {
		h := &hold{}
		if c.MakeRoom(); !c.Reading() {
			h = hs.list[i]
		}
		wire.Int(c, &h.row)
		wire.Int(c, &h.session)
		wire.Int(c, &h.credit)
		wire.Int(c, &h.billed)
		wire.Int(c, &h.spend)
		wire.Int(c, &h.guess)
		wire.Int(c, &h.ending)
		wire.Ints(c, &h.silent)
		wire.Int(c, &h.minute)
		if wire.Int(c, &h.beats); c.Reading() {
			hs.add(h)
		}
	}
}
