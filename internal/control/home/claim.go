package home

import (
	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// Claim is an authenticated phone's wish to be served by a shard: an attach or a resumption.
type Claim struct {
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
	Held      session.Epoch     // resumption
	Attempt   uint32            // resumption
	Proof     session.Tag       // resumption
	Spent     session.Spend     // resumption: what an owner that may be cut off has not billed yet
}

// Code implements wire.Coder.
func (k *Claim) Code(c *wire.Codec) {
	wire.Int(c, &k.Row)
	wire.Int(c, &k.ID)
	wire.Int(c, &k.Shard)
	k.Whereabouts.Code(c)
	if c.Bool(&k.Attach); k.Attach {
		c.Fixed(k.Root[:])
		if c.Fixed(k.TicketKey[:]); c.Since(3) {
			k.Last.Code(c)
		}
		if c.Since(4) {
			wire.Int(c, &k.Edge)
			if k.Edge != 0 {
				wire.Int(c, &k.Serial)
			}
		}
		return
	}
	wire.Int(c, &k.Held)
	wire.Int(c, &k.Attempt)
	c.Fixed(k.Proof[:])
	k.Spent.Code(c)
}

// olderThan orders claims: later sessions first, then later attempts.
func (k *Claim) olderThan(other *Claim) bool {
	return k.ID < other.ID || k.ID == other.ID && k.Attempt < other.Attempt
}

// current reports whether a claim is neither a repeat nor overtaken.
func (s *State) current(k *Claim) bool {
	sub := s.subscribers.at(k.Row)
	l := s.sessions.Get(sub.latest)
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

// Claim grants the session to a phone that has no epoch to keep: at once if nobody can be serving it,
// and otherwise after a recall, for which the claim waits. Any other phone gets a spare grant.
func (s *State) Claim(k *Claim, unixMs int64) {
	if !s.current(k) {
		return
	}
	l := s.sessions.Get(s.subscribers.at(k.Row).latest)
	if l == nil {
		s.begin(k, nil, unixMs)
		return
	}
	if s.books.upgraded && s.needsSpare(l, k) {
		s.spareFor(l, k)
		return
	}
	if k.Attach && l.secrets != nil {
		l.secrets.superseded = true
	}
	overtakes := l.settling() && l.waiter.ID != k.ID
	l.waiter = k
	if overtakes {
		return
	}
	if l.provesSurrender(k) {
		s.parkOnProof(l, k.Held, unixMs)
	}
	s.serveWaiter(l, unixMs)
}

func (l *live) provesSurrender(k *Claim) bool {
	return l.owner != 0 && k.Held >= l.epoch && l.wasSurrendered(k)
}

// wasSurrendered reports whether a resumption carries the proof that its phone's epoch was surrendered.
func (l *live) wasSurrendered(k *Claim) bool {
	return !k.Attach && session.Same(k.Proof, l.ticketKey.SurrenderProof(k.Held))
}

// serveWaiter carries a waiting claim, or a deletion, as far as it can go now.
func (s *State) serveWaiter(l *live, unixMs int64) {
	k := l.waiter
	if k != nil && !k.Attach && l.owner != 0 && !s.current(k) {
		k, l.waiter = nil, nil
	}
	if k != nil && k.Attach && s.mayTakeFromExpired(l) {
		s.oldHoldBack(l)
	}
	if k == nil && !l.doomed || !s.take(l, unixMs) || k == nil {
		return
	}
	l.waiter = nil
	if k.Attach && !s.clearToReplace(l, k) { // the phone must ask again
		s.listParked(l)
		return
	}
	if k.Attach {
		s.begin(k, l, unixMs)
		return
	}
	l.attempt, l.whereabouts = k.Attempt, k.Whereabouts
	s.own(l, k, admin.ByResume, unixMs)
}

// begin starts a session in place of old, which is parked or nil. It allocates
// the address in the same log entry, and keeps old's if that still suits.
func (s *State) begin(k *Claim, old *live, unixMs int64) {
	sub := s.subscribers.at(k.Row)
	if old != nil {
		s.withdraw(old, &old.spare)
	}
	address := s.addressInHand(sub, old, k.Shard)
	s.oldHoldOpenBytes(k.Row, old != nil)
	if old != nil {
		s.end(old, address, displaced)
	}
	switch {
	case address == 0:
		address = s.allocateFor(sub, k)
	case s.isAwaited(address), (old == nil || old.address != address) && !s.maySucceed(k.ID, address): // it is fixed
		address = 0
	}
	if address == 0 { // the phone must ask again
		return
	}
	l := &live{id: k.ID, row: k.Row, address: address, whereabouts: k.Whereabouts, root: k.Root, ticketKey: k.TicketKey}
	if !s.old {
		s.beginSpend(k.Row, &k.Last)
	}
	sub.latest = l.id
	s.sessions.Put(l.id, l)
	s.parked++
	s.feedAnchors(address, &peer.Open{ID: l.id, Address: address, TicketKey: l.ticketKey, Barred: sub.barred}, true)
	s.register(assignment.Assigned, l, k.Shard.Core())
	s.own(l, k, admin.ByAttach, unixMs)
}

// allocateFor returns a free address that the claim's session may have, or zero. The next attempt is offered another.
func (s *State) allocateFor(sub *subscriber, k *Claim) session.Address {
	p := s.poolFor(sub, k.Shard)
	if p == nil {
		return 0
	}
	address := p.allocate()
	if !s.maySucceed(k.ID, address) {
		p.free(address)
		return 0
	}
	return address
}

// addressInHand returns the address that a new session would get without an allocation, or zero.
func (s *State) addressInHand(sub *subscriber, old *live, at session.ShardID) session.Address {
	if sub.fixed != 0 || old == nil {
		return sub.fixed
	}
	anchor := s.anchorOf(old.address)
	if s.poolOf(old.address) == nil || s.isAwaited(old.address) || !s.mayAnchorAt(sub, anchor) || s.silent[anchor] && s.poolAmong(sub, at, false) != nil {
		return 0
	}
	return old.address
}

func (s *State) own(l *live, k *Claim, how admin.How, unixMs int64) {
	if !s.old {
		s.noteSpend(l.row, l.id, k.Spent, billing.Source{})
	}
	e := s.issueEpoch(l)
	if k.Edge != 0 {
		l.secrets = &secrets{first: e, latest: e, givenTo: [givenKept]given{{e, k.Edge, k.Serial}}}
	}
	s.setOwner(l, k.Shard, e, how, unixMs)
	own := &peer.Own{Context: s.context(l, e, k.Shard), Ticket: l.ticketKey.Ticket(e, k.Shard)}
	own.Context.Spent = own.Context.Spent.Max(k.Spent)
	s.feed(k.Shard, own, true)
}
