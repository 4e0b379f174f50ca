package home

import (
	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// SessionRequest is an authenticated phone's wish to be served by a shard: an attach or a resumption.
type SessionRequest struct {
	Row   Row
	ID    session.ID
	Shard session.ShardID
	session.Whereabouts

	Attach    bool
	Edge      session.NodeID    // attach: the one that speaks for the phone, or zero
	Serial    uint32            // attach: of that edge's credentials
	Root      session.RootKey   // attach
	TicketKey session.TicketKey // attach
	Last      session.LastSpend // attach
	Overtakes bool              // attach: see emergency.go
	Rates     bool              // attach: see rating.go
	Held      session.Epoch     // resumption
	Attempt   uint32            // resumption
	Proof     session.Tag       // resumption
	Spent     session.Spend     // resumption: what an owner that may be cut off has not billed yet
}

// Code implements wire.Coder.
func (k *SessionRequest) Code(c *wire.Codec) {
	wire.Int(c, &k.Row)
	wire.Int(c, &k.ID)
	wire.Int(c, &k.Shard)
	k.Whereabouts.Code(c)
	c.Bool(&k.Attach)
	if k.Attach {
		c.Fixed(k.Root[:])
		c.Fixed(k.TicketKey[:])
		if c.Since(3) {
			k.Last.Code(c)
		}
		if c.Since(4) {
			wire.Int(c, &k.Edge)
			if k.Edge != 0 {
				wire.Int(c, &k.Serial)
			}
		}
		if c.Since(5) {
			c.Bool(&k.Overtakes)
		}
		if c.Since(6) {
			c.Bool(&k.Rates)
		}
		return
	}
	wire.Int(c, &k.Held)
	wire.Int(c, &k.Attempt)
	c.Fixed(k.Proof[:])
	k.Spent.Code(c)
}

// olderThan orders requests: later sessions first, then later attempts.
func (k *SessionRequest) olderThan(other *SessionRequest) bool {
	return k.ID < other.ID || k.ID == other.ID && k.Attempt < other.Attempt
}

// current reports whether a request is neither a repeat nor overtaken.
func (mb *mobility) current(k *SessionRequest) bool {
	sub := mb.subscribers.at(k.Row)
	l := mb.sessions.Get(sub.latest)
	switch {
	case sub.deleted || l != nil && l.waiter != nil && k.olderThan(l.waiter):
		return false
	case k.Attach:
		return k.ID > sub.latest
	case l == nil || l.id != k.ID || l.isOver() || k.Attempt <= l.attempt || k.Held < l.proved:
		return false
	}
	// A shard that already owns a later epoch answers the phone itself.
	return l.owner != k.Shard || l.epoch <= k.Held || l.recalled
}

// Request grants the session to a phone that has no epoch to keep: at once if nobody can be serving it,
// and otherwise after a recall, for which the request waits. Any other phone gets a spare grant.
func (mb *mobility) Request(k *SessionRequest, unixMs int64) {
	if !mb.current(k) {
		return
	}
	l := mb.sessions.Get(mb.subscribers.at(k.Row).latest)
	if l == nil {
		mb.begin(k, nil, unixMs)
		return
	}
	if k.Overtakes {
		mb.overtake(l, k, unixMs)
		return
	}
	if mb.upgraded && mb.needsSpare(l, k) {
		mb.spareFor(l, k)
		return
	}
	if k.Attach && l.secrets != nil {
		l.secrets.superseded = true
	}
	replacesSettler := l.settling() && l.waiter.ID != k.ID
	l.waiter = k
	if replacesSettler {
		return
	}
	if l.provesSurrender(k) {
		mb.parkOnProof(l, k.Held, unixMs)
	}
	mb.serveWaiter(l, unixMs)
}

func (l *liveSession) provesSurrender(k *SessionRequest) bool {
	return l.owner != 0 && k.Held >= l.epoch && l.wasSurrendered(k)
}

// wasSurrendered reports whether a resumption carries the proof that its phone's epoch was surrendered.
func (l *liveSession) wasSurrendered(k *SessionRequest) bool {
	return !k.Attach && session.Same(k.Proof, l.ticketKey.SurrenderProof(k.Held))
}

// serveWaiter carries a waiting request, or a deletion, as far as it can go now.
func (mb *mobility) serveWaiter(l *liveSession, unixMs int64) {
	k := l.waiter
	if k != nil && !k.Attach && l.owner != 0 && !mb.current(k) {
		k, l.waiter = nil, nil
	}
	if k != nil && k.Attach && mb.mayTakeFromExpired(l) {
		mb.holds.oldHoldBack(l)
	}
	if k == nil && !l.terminated || !mb.take(l, unixMs) || k == nil {
		return
	}
	l.waiter = nil
	if k.Attach && !mb.clearToReplace(l, k) { // the phone must ask again
		mb.sessions.listParked(l)
		return
	}
	if k.Attach {
		mb.begin(k, l, unixMs)
		return
	}
	l.attempt, l.whereabouts = k.Attempt, k.Whereabouts
	mb.own(l, k, admin.ByResume, unixMs)
}

// begin starts a session in place of old, which is parked or nil. It allocates
// the address in the same log entry, and keeps old's if that still suits.
func (mb *mobility) begin(k *SessionRequest, old *liveSession, unixMs int64) {
	sub := mb.subscribers.at(k.Row)
	if old != nil {
		mb.withdraw(old, &old.spare)
	}
	address := mb.addresses.addressInHand(sub, old, k.Shard)
	ofLastHolder := old != nil && mb.AtLevel(level.V5) && mb.books.isOfLastHolder(old)
	if ofLastHolder { // its peers may still be sending to it
		address = sub.fixed
	}
	mb.holds.oldHoldOpenBytes(k.Row, old != nil)
	if ofLastHolder && old.address != address && mb.AtLevel(level.V7) {
		mb.end(old, old.address, displaced)
		mb.subscribers.terminateIMS(sub)
		mb.addresses.putInQuarantine(old.address, old.id)
	} else if old != nil {
		mb.end(old, address, displaced)
	}
	switch {
	case address == 0, k.Overtakes && mb.addresses.isAwaited(address):
		address = mb.addresses.allocateFor(sub, k)
	case mb.addresses.isAwaited(address), (old == nil || old.address != address) && !mb.addresses.maySucceed(k.ID, address): // it is fixed
		address = 0
	}
	if address == 0 { // the phone must ask again
		return
	}
	l := &liveSession{id: k.ID, row: k.Row, address: address, whereabouts: k.Whereabouts, root: k.Root, ticketKey: k.TicketKey}
	if !mb.old {
		mb.holds.beginSpend(k.Row, &k.Last)
	}
	sub.beginCounting(k.Rates && mb.AtLevel(level.V6))
	sub.latest = l.id
	mb.sessions.add(l)
	mb.addresses.feedAnchors(address, &peer.Open{ID: l.id, Address: address, TicketKey: l.ticketKey, Barred: sub.barred}, true)
	mb.own(l, k, admin.ByAttach, unixMs)
	mb.assignments.register(assignment.Assigned, l, k.Shard.Core())
}

// allocateFor returns a free address that the request's session may have, or zero. The next attempt is offered another.
func (as *addresses) allocateFor(sub *subscriber, k *SessionRequest) session.Address {
	p := as.poolFor(sub, k.Shard)
	if p == nil {
		return 0
	}
	address := p.allocate()
	if !as.maySucceed(k.ID, address) {
		p.free(address)
		return 0
	}
	return address
}

// addressInHand returns the address that a new session would get without an allocation, or zero.
func (as *addresses) addressInHand(sub *subscriber, old *liveSession, at session.ShardID) session.Address {
	if sub.fixed != 0 || old == nil {
		return sub.fixed
	}
	anchor := as.anchorOf(old.address)
	if as.poolOf(old.address) == nil || as.isAwaited(old.address) || !as.mayAnchorAt(sub, anchor) || as.silent[anchor] && as.poolAmong(sub, at, false) != nil {
		return 0
	}
	return old.address
}

// own gives a parked session to the shard that a phone has asked for, under a new epoch.
func (mb *mobility) own(l *liveSession, k *SessionRequest, how admin.How, unixMs int64) {
	if !mb.old {
		mb.books.noteSpend(l.row, l.id, k.Spent, billing.Source{})
	}
	e := mb.issueEpoch(l)
	if k.Edge != 0 {
		l.secrets = &secrets{first: e, latest: e, givenTo: [givenKept]given{{e, k.Edge, k.Serial}}}
	}
	mb.setOwner(l, k.Shard, e, how, unixMs)
	own := &peer.Own{Context: mb.context(l, e, k.Shard), Ticket: mb.ticket(l, e, k.Shard)}
	own.Context.Spent = own.Context.Spent.Max(k.Spent)
	mb.feeds.feed(k.Shard, own, true)
}

// Authenticated is the SessionRequest of an attach. It counts only while the subscriber has the keys that the phone proved.
type Authenticated struct {
	SessionRequest
	Keys keyDigest
}

// Code implements wire.Coder.
func (a *Authenticated) Code(c *wire.Codec) {
	a.SessionRequest.Code(c)
	c.Fixed(a.Keys[:])
}

// Authenticated applies the command.
func (mb *mobility) Authenticated(a *Authenticated, unixMs int64) {
	if mb.subscribers.at(a.Row).keyDigest() == a.Keys {
		mb.Request(&a.SessionRequest, unixMs)
	}
}
