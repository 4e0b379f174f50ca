package home

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/billing"
)

// A rescued UE goes on from an old checkpoint, and its old edge may have spent any amount since, or be spending still. So the home
// holds all that the session has left, until each core that may have carried it has reckoned. It then holds what those cores had
// carried and nobody has reported, as for a session that has ended. spec/rescues.pml is the model.
//
// The hold is of a live session, whose counts are billed to that session and not to the hold.

// wakingBeats is how long a rescuer has to wake its grant.
const wakingBeats = holdBeats - 2

// holdRescued precedes the answer that gives a rescuer a secret.
func (mb *mobility) holdRescued(l *liveSession) {
	hs := mb.holds
	sub := hs.subscribers.at(l.row)
	left := sub.allowed() - min(sub.spend().Bytes, sub.allowed())
	if hs.remainder(sub).Bytes > 0 { // which may pay for the spend that is not billed yet
		left = sub.allowed() - sub.own
	}
	if !sub.prepaid || hs.profiles.plans.mayOverdraw(sub) {
		return
	}
	h := hs.byRescue[l.id]
	if h == nil || h.credit != sub.creditVersion {
		h = &hold{row: l.row, session: l.id, credit: sub.creditVersion, ending: rescued}
		hs.beginNow(h)
	} else if hs.AtLevel(level.V7) { // credit that has ended since the last rescue pays for none of what is added now
		h.guess, h.covered, h.ended = h.guess-min(h.covered, h.guess), 0, momentOf(sub.terms(), hs.agreedUnixMs)
	}
	cores := []session.ShardID{l.owner, l.grant.Target, l.spare.Target}
	for _, r := range hs.feeds.silentCores(l, displaced) {
		cores = append(cores, r.shard)
	}
	for _, core := range cores {
		if core != 0 && !slices.ContainsFunc(h.silent, func(r reckoning) bool { return r.shard == core }) {
			h.silent = append(h.silent, reckoning{shard: core})
		}
	}
	hs.awaitEdges(h, l, l.secrets.rescued)
	mb.books.openBooks()
	mb.books.tab(l.id).KeepFiguresBelow(l.secrets.rescued)
	before, repeated := sub.version, h.wakes != 0
	hs.revise(h, func() {
		h.guess += left + h.untold.bytes
		if hs.AtLevel(level.V7) {
			h.untold = untold{tracked: true, stated: sub.spend().Bytes, told: sub.spend().Bytes}
		}
		h.wakes, h.minute, h.beats = l.secrets.rescued, hs.minute, 0
	})
	if sub.version == before && !repeated && hs.AtLevel(level.V6) { // nothing was left to hold, but a grant may be from before that spend
		hs.profiles.newProfile(sub)
	}
}

// awaitWaking is a beat of a rescue's hold whose cores have yet to be asked. A reckoning covers only the epochs that have ended.
func (hs *holds) awaitWaking(h *hold) {
	l := hs.sessions.Get(h.session)
	unwoken := l != nil && l.proved < h.wakes
	if unwoken && h.beats < wakingBeats {
		h.beats++
		return
	}
	if unwoken {
		hs.abandonRescue(l)
	}
	for i, r := range h.silent {
		h.silent[i] = hs.feeds.reckon(r.shard, true)
	}
	h.wakes, h.beats = 0, holdBeats-1
	hs.made++ // no earlier round of reckonings covers the old epoch's uplink
	h.number = hs.made
}

// abandonRescue withdraws the grants whose secrets a rescuer may have, so that the old edge can have the credit back.
func (mb *mobility) abandonRescue(l *liveSession) {
	if l.spare.Epoch >= l.secrets.rescued {
		mb.withdraw(l, &l.spare)
	}
	if l.grant.Epoch >= l.secrets.rescued { // an edge uses no ticket, so its source cannot have released to it
		mb.withdraw(l, &l.grant)
	}
}

// takeLastWord gives back what a session's holds keep for the downlink of an epoch, whose edge has now reported all of it.
func (bk *books) takeLastWord(t *billing.Tab, n session.Count, e session.Epoch) {
	t.NoteUnreported(n, billing.Source{Ownership: billing.Ownership{Epoch: e}})
	bk.holds.stopAwaiting(t.Session, func(u unflushed) bool { return u.epoch == e })
}
