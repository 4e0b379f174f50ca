package home

import (
	"cmp"
	"math"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// Each session has a spend of its own, from zero. It is allowed what was paid, less the most that each earlier session may
// have spent. For a session that has lately ended, that is a hold. It falls in steps, and is over when it is the session's bill:
//
//	until each owner that it was taken from has reckoned   all that it was allowed, since that owner may have carried it on board
//	for holdMinutes                                        its spend, and what no receiver has vouched for
//	until every core and gateway node has reckoned         its spend, and the uplink that it left open
//	until its edges have handed in their counts            its spend, and their last downlink: see unflushed.go
//	until its counts are no longer taken                   its spend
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
	rescued                  // as displaced, but the session lives on: see rescue.go
)

type hold struct {
	number  uint64 // among all holds ever; zero for one from before the upgrade
	row     Row
	session session.ID // zero for one from before the upgrade
	credit  session.Version
	billed  uint64
	spend   uint64 // the greatest that anybody has reported
	guess   uint64 // at the most that it may come to
	ending  ending
	silent  []reckoning // see unheard
	edges   []unflushed
	minute  uint64
	beats   uint8

	ended   balance.Moment // by when its session had ended; zero for a hold from below level 5
	covered uint64         // of what is still to be billed, the part that a month or a bundle which has ended would pay
	// From level 7: its session's first rating version, and all that it was allowed. See coverOf.
	first  session.Version
	limit  uint64
	untold untold

	carriedInto session.Version // the later credit version that it binds, or zero: see overdraft.go
	wakes       session.Epoch   // a rescuer's, until the hold has asked its cores to reckon
	ceiling     uint64          // the most that its session is charged, once it has been carried
}

func (h *hold) known() uint64 { return max(h.billed, h.spend) }

func (h *hold) bytes() uint64 { return h.chargeable(max(h.known(), h.guess)) }

// chargeable returns how much of a bill of its session would be charged.
func (h *hold) chargeable(bill uint64) uint64 {
	if h.carriedInto == 0 {
		return bill
	}
	return min(bill, h.ceiling)
}

// open returns what may still be billed.
func (h *hold) open() uint64 { return h.bytes() - h.billed }

// kept returns what the subscriber's other sessions are not allowed.
func (h *hold) kept() uint64 { return h.bytes() - min(h.covered, h.open()) + h.untold.bytes }

// isEmpty reports whether the hold is no more than its session's bill.
func (h *hold) isEmpty() bool { return h.open() == 0 && h.untold.bytes == 0 }

// isPending reports whether the hold keeps a guess that it is about to revise.
func (h *hold) isPending() bool {
	return h.beats < holdBeats && h.guess > h.known() || h.untold.bytes > 0
}

func (h *hold) missed() billing.Missed {
	if h.ending == detached {
		return billing.NoneMissed
	}
	return billing.FewMissed
}

func (h *hold) binds(sub *subscriber) bool {
	return sub.prepaid && sub.creditVersion == cmp.Or(h.carriedInto, h.credit)
}

// holds keeps back prepaid credit for the sessions that have ended, and whose bills may not be whole.
//
// Invariant: a subscriber's earlier includes what each of its holds under its present balance keeps. revise keeps the two in step.
type holds struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	tabs        *billing.Tabs
	feeds       *feeds
	profiles    *profiles
	barriers    *barriers
	bundles     *bundles

	abandonRescue func(*liveSession)

	list      []*hold
	bySession map[session.ID]*hold
	byRescue  map[session.ID]*hold // the latest of each session
	byRow     map[Row][]*hold      // those in either
	made      uint64
	reckoned  uint64 // the last hold for which a round has ended
	round     holdRound
	oldHolds  oldHolds
}

func (hs *holds) beginNow(h *hold) {
	if hs.AtLevel(level.V5) {
		h.ended = momentOf(hs.subscribers.at(h.row).terms(), hs.agreedUnixMs)
	}
	if sub := hs.subscribers.at(h.row); sub.rated && h.ending != rescued && hs.AtLevel(level.V7) {
		h.first, h.limit = cmp.Or(hs.tabs.Get(h.session).FirstRating(h.credit), h.ended.Version), sub.allowed()
		if parts := hs.bundles.partsOf(sub); h.first != h.ended.Version { // other holds may now keep what it was allowed before an expiry
			h.limit += min(sub.held(), parts.EndedBytes())
		}
	}
	hs.begin(h)
}

// begin numbers a new hold, and adds it.
func (hs *holds) begin(h *hold) {
	hs.made++
	h.number = hs.made
	hs.add(h)
}

func (hs *holds) add(h *hold) {
	if hs.bySession == nil {
		hs.bySession, hs.byRescue, hs.byRow = map[session.ID]*hold{}, map[session.ID]*hold{}, map[Row][]*hold{}
	}
	hs.list = append(hs.list, h)
	if h.session != 0 {
		hs.unlist(hs.indexOf(h)[h.session])
		hs.indexOf(h)[h.session], hs.byRow[h.row] = h, append(hs.byRow[h.row], h)
	}
}

func (hs *holds) indexOf(h *hold) map[session.ID]*hold {
	if h.ending == rescued {
		return hs.byRescue
	}
	return hs.bySession
}

func (hs *holds) unindex(h *hold) {
	if h.ending != rescued || hs.byRescue[h.session] == h {
		hs.unlist(hs.indexOf(h)[h.session])
		delete(hs.indexOf(h), h.session)
	}
}

// unlist precedes the removal of a hold from its index. h may be nil.
func (hs *holds) unlist(h *hold) {
	if h != nil {
		putList(&hs.byRow, h.row, slices.DeleteFunc(hs.byRow[h.row], func(other *hold) bool { return other == h }))
	}
}

// ofSession returns the hold for a session's end and the one for its rescue, where it has them.
func (hs *holds) ofSession(id session.ID) []*hold {
	return slices.DeleteFunc([]*hold{hs.bySession[id], hs.byRescue[id]}, func(h *hold) bool { return h == nil })
}

// holdOf returns the hold of a subscriber's session under its present balance, or nil.
func (hs *holds) holdOf(row Row, id session.ID) *hold {
	h := hs.bySession[id]
	if h == nil || h.row != row || !h.binds(hs.subscribers.at(row)) {
		return nil
	}
	return h
}

// holdFor returns the hold of a subscriber's session if that is for its counts under one credit version, or nil.
func (hs *holds) holdFor(row Row, a session.Account) *hold {
	h := hs.holdOf(row, a.Session)
	if h == nil || h.credit != a.Credit {
		return nil
	}
	return h
}

// of returns a subscriber's holds under its present balance, by session.
func (hs *holds) of(sub *subscriber) (own []*hold) {
	if !sub.prepaid || sub.deleted || len(hs.list) == 0 {
		return nil
	}
	row, _ := hs.subscribers.rowOf(sub.imsi)
	for _, h := range hs.byRow[row] {
		if h.binds(sub) && (h.ending == rescued && h.session == sub.latest || hs.tabs.HasEnded(uint32(row), h.session)) {
			own = append(own, h)
		}
	}
	slices.SortFunc(own, func(a, b *hold) int {
		return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.ending, b.ending))
	}) // a rescue's is last
	return own
}

// anyPending reports whether some of a subscriber's credit is likely to come back soon.
func (hs *holds) anyPending(sub *subscriber) bool {
	return hs.AtLevel(level.V5) && sub.earlier > 0 && slices.ContainsFunc(hs.of(sub), (*hold).isPending)
}

// holdEnded follows the end of a subscriber's session.
func (hs *holds) holdEnded(row Row, how ending, silent []reckoning) {
	sub := hs.subscribers.at(row)
	hs.endUntold(sub.latest)
	if sub.prepaid {
		h := &hold{row: row, session: sub.latest, credit: sub.creditVersion, billed: sub.own, spend: sub.reported, ending: how, silent: silent, minute: hs.minute}
		hs.beginNow(h)
		hs.awaitEdges(h, hs.sessions.Get(h.session), math.MaxUint32)
		h.guess = max(sub.allowed(), h.limit)
		if len(silent) == 0 {
			h.guess = min(h.guess, hs.knownAndOpen(h))
		}
		sub.earlier += h.bytes()
	}
	sub.inSession, sub.own, sub.reported = false, 0, 0
}

// knownAndOpen returns a session's spend, with what no receiver has vouched for.
func (hs *holds) knownAndOpen(h *hold) uint64 {
	t, bytes := hs.tabs.Get(h.session), max(h.known(), hs.unconfirmed(h))
	switch h.ending {
	case displaced:
		return bytes + t.OpenToPhones(h.missed()) + t.Unreported()
	case rescued:
		downlink, _ := t.KeptFigures()
		toPhones := t.KeptToPhones()
		if hs.AtLevel(level.V6) { // no receipt is billed beyond what was sent
			toPhones = min(toPhones, t.Unreceipted())
		}
		return downlink + max(hs.unconfirmed(h), toPhones)
	case detached:
		return bytes + t.OpenToPhones(h.missed())
	}
	return bytes
}

// unconfirmed returns a session's spend with all that the receivers of its uplink may yet add to it, or zero once they have reckoned.
func (hs *holds) unconfirmed(h *hold) uint64 {
	switch {
	case h.number <= hs.reckoned:
		return 0
	case h.ending == remembered:
		return h.guess
	case h.ending == rescued:
		_, uplink := hs.tabs.Get(h.session).KeptFigures()
		return uplink
	}
	return h.spend + hs.tabs.Get(h.session).Unconfirmed(h.missed())
}

// stillOpen returns what a guess falls to once every former owner has been heard.
func (hs *holds) stillOpen(h *hold) uint64 {
	if h.ending == remembered && h.billed < h.spend && hs.AtLevel(level.V6) { // so its bill does not show how much of the open bytes arrived
		return h.guess
	}
	if hs.minute > h.minute+holdMinutes {
		return min(h.guess, max(hs.unconfirmed(h), h.withEdges()))
	}
	return min(h.guess, max(hs.knownAndOpen(h), h.withEdges()))
}

// holdOpenBytes follows the counts of a session, which may have ended and left more open than was known then.
func (hs *holds) holdOpenBytes(row Row, id session.ID) {
	if h := hs.holdOf(row, id); h != nil && hs.minute <= h.minute+holdMinutes {
		hs.revise(h, func() { h.guess = max(h.guess, min(hs.knownAndOpen(h), h.bytes()+hs.subscribers.at(row).allowed())) })
	}
}

// beginSpend precedes a subscriber's next session. It takes the word of a phone that remembers in place of a guess.
// The bill still stops the phone, should it lie.
func (hs *holds) beginSpend(row Row, last *session.LastSpend) {
	sub := hs.subscribers.at(row)
	for _, id := range last.Unused {
		hs.takeWord(hs.holdOf(row, id), 0, 0)
	}
	if t := hs.tabs.Fetch(last.Session, hs.minute); t != nil && Row(t.Row) == row && sub.prepaid && last.CreditVersion == sub.creditVersion {
		if hs.bySession[t.Session] == nil { // it is over, but the phone may have counts that nobody has heard
			hs.beginNow(&hold{row: row, session: t.Session, credit: sub.creditVersion, billed: t.Billed(sub.creditVersion), minute: hs.minute})
		}
	}
	remembers := hs.holdFor(row, session.Account{Session: last.Session, Credit: last.CreditVersion})
	hs.takeWord(remembers, hs.credible(sub, last.Bytes), hs.credible(sub, last.Open))
	sub.inSession = true
	if sub.prepaid && sub.latest != 0 { // its allowance may not be the last one's
		sub.version++
	}
}

// credible cuts a stated spend down to all that there was to spend. The allowance has lost what has ended, and will yet pay for some of it.
func (hs *holds) credible(sub *subscriber, bytes uint64) uint64 {
	if bytes <= sub.allowance || !sub.rated || !hs.AtLevel(level.V7) {
		return min(bytes, sub.allowance)
	}
	parts := hs.bundles.partsOf(sub)
	return sub.allowance + min(bytes-sub.allowance, parts.EndedBytes())
}

// paidByEnded precedes a bill of so many bytes, which credit has paid that had ended before the hold's session did.
// They were never in its limit, nor in a guess that is all of that.
func (hs *holds) paidByEnded(h *hold, bytes uint64) {
	wasAll := h.ending != remembered && h.guess >= h.limit
	h.limit += bytes
	if wasAll {
		hs.revise(h, func() { h.guess += bytes })
	}
}

func (hs *holds) takeWord(h *hold, spend, open uint64) {
	if h != nil && h.ending != remembered {
		hs.revise(h, func() {
			h.spend, h.guess, h.ending, h.minute, h.beats = max(h.spend, spend), spend+open, remembered, hs.minute, 0
		})
	}
}

// revise changes a hold, and the latest session's allowance with it.
func (hs *holds) revise(h *hold, change func()) {
	sub, before, wasPending := hs.subscribers.at(h.row), h.kept(), h.isPending()
	open := h.open()
	change()
	if h.untold.tracked && h.open() < open {
		h.untold.fell(sub, open-h.open())
	}
	if h.first != 0 && h.covered > 0 && h.open() != open {
		hs.eachCover(sub, func(of *hold, covered uint64) {
			if of == h {
				h.covered = covered
			}
		})
	}
	if h.binds(sub) && (h.kept() != before || h.isPending() != wasPending && hs.AtLevel(level.V5)) {
		hs.setEarlier(sub, sub.earlier-before+h.kept())
	}
}

// cover follows a change of a subscriber's credit. Each hold keeps back only what its bytes would take from the balance, if they
// were billed now. So credit that expires while it is held leaves the hold too.
func (hs *holds) cover(sub *subscriber) {
	hs.eachCover(sub, func(h *hold, covered uint64) { hs.revise(h, func() { h.covered = covered }) })
}

func (hs *holds) eachCover(sub *subscriber, visit func(h *hold, covered uint64)) {
	own := hs.of(sub)
	if len(own) == 0 {
		return
	}
	parts := hs.bundles.partsOf(sub)
	parts = parts.Clone()
	for _, h := range own {
		visit(h, h.coverOf(&parts))
	}
}

// coverOf charges a hold's open bytes to some parts, and returns how many of them cannot lower the balance.
// Its phone may never have heard of a month or a bundle that began during its session. So such a one covers only what nothing else allowed.
func (h *hold) coverOf(parts *balance.Parts) uint64 {
	open := h.open()
	if h.first == 0 || h.first == h.ended.Version {
		return open - parts.Take(open, h.ended)
	}
	unheard, all := parts.WithoutEndedFrom(h.first), parts.Clone()
	parts.Charge(open, h.ended)
	return open - min(unheard.Take(open, h.ended), all.Take(max(open, h.limit-min(h.limit, h.billed)), h.ended))
}

func (hs *holds) setEarlier(sub *subscriber, bytes uint64) {
	sub.earlier = bytes
	if sub.inSession {
		hs.profiles.newProfile(sub)
	}
}

// awaitedOwner returns a former owner that a hold is waiting for, or zero. Only the last beat waits for one that has a lease.
func (hs *holds) awaitedOwner(h *hold) session.ShardID {
	for _, r := range h.silent {
		if hs.feeds.unanswered(r) && (hs.feeds.holderOf[r.shard].expired || h.beats == holdBeats-1) {
			return r.shard
		}
	}
	return 0
}

// lapsed reports whether no count of a hold's session is taken any more, or its balance has been replaced.
func (hs *holds) lapsed(h *hold) bool {
	return billing.Closed(h.minute, hs.barriers.safeMinute()) || !h.binds(hs.subscribers.at(h.row))
}

// running reports whether a beat would bring a hold's next step nearer.
func (hs *holds) running(h *hold) bool {
	if h.beats < holdBeats {
		return h.wakes != 0 || hs.awaitedOwner(h) == 0 || hs.lapsed(h)
	}
	return h.isEmpty() || hs.minute > h.minute+holdMinutes && h.guess > hs.stillOpen(h) || hs.lapsed(h)
}

// beatHolds gives back what is due.
func (hs *holds) beatHolds() { hs.wantHolds(holdWork{beat: true}) }

// beatHold reports whether the hold is over.
func (hs *holds) beatHold(h *hold) bool {
	if !hs.running(h) {
		return false
	}
	hs.revise(h, func() { hs.step(h) })
	over := h.beats == holdBeats && h.isEmpty()
	if over {
		hs.unindex(h)
	}
	return over
}

func (hs *holds) step(h *hold) {
	switch {
	case hs.lapsed(h):
		h.beats, h.guess, h.spend, h.edges, h.untold = holdBeats, 0, 0, nil, untold{}
	case h.wakes != 0:
		hs.awaitWaking(h)
	case h.beats < holdBeats-1:
		h.beats++
	default:
		if h.beats < holdBeats {
			hs.boundEdges(h)
		}
		h.beats, h.guess = holdBeats, hs.stillOpen(h)
	}
}

// AwaitedOwners returns the shards whose silence keeps prepaid credit held, in order, and for how many sessions that is all of it.
func (hs *holds) AwaitedOwners() (owners []session.ShardID, sessions int) {
	for _, h := range hs.list {
		if owner := hs.awaitedOwner(h); owner != 0 && h.beats < holdBeats {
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

// Retired ends every wait for that shard's reckoning.
func (hs *holds) Retired(r *Retired) {
	if h := hs.feeds.holderOf[r.Shard]; h != nil && hs.AtLevel(level.V5) {
		h.reckoned = uint64(hs.feeds.end(r.Shard))
	}
	hs.wantHolds(holdWork{retired: r.Shard})
}

func (hs *holds) code(c *wire.Codec) {
	wire.Int(c, &hs.made)
	wire.Int(c, &hs.reckoned)
	if c.Since(4) {
		hs.round.code(c)
	}
	for i := range c.Count(len(hs.list)) {
		h := &hold{}
		c.MakeRoom()
		if !c.Reading() {
			h = hs.list[i]
		}
		h.code(c)
		if c.Reading() {
			hs.add(h)
		}
	}
}

func (h *hold) code(c *wire.Codec) {
	wire.Int(c, &h.number)
	wire.Int(c, &h.row)
	wire.Int(c, &h.session)
	wire.Int(c, &h.credit)
	wire.Int(c, &h.billed)
	wire.Int(c, &h.spend)
	wire.Int(c, &h.guess)
	wire.Int(c, &h.ending)
	wire.List(c, &h.silent, (*reckoning).code)
	wire.Int(c, &h.minute)
	wire.Int(c, &h.beats)
	if c.Since(5) {
		h.ended.Code(c)
		wire.Int(c, &h.covered)
		wire.Int(c, &h.carriedInto)
		wire.Int(c, &h.ceiling)
		wire.Int(c, &h.wakes)
	}
	if c.Since(6) {
		wire.List(c, &h.edges, (*unflushed).code)
	}
	if c.Since(7) {
		wire.Int(c, &h.first)
		wire.Int(c, &h.limit)
		h.untold.code(c)
	}
}
