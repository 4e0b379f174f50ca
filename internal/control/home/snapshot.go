package home

import (
	"maps"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Code writes the whole state, or reads it into one fresh from New.
func (s *State) Code(c *wire.Codec) {
	wire.Int(c, &s.Authentication.serial)
	wire.Int(c, &s.minute)
	wire.Int(c, &s.subscribers.deleted)
	wire.Int(c, &s.sessions.parked)
	wire.List(c, &s.Plans.list, (*admin.Plan).Code)
	if c.Reading() {
		s.Plans.index()
	}
	s.TopUps.code(c)
	if c.Since(3) {
		s.codeRequests(c)
		wire.Int(c, &s.elapsed)
		s.Addresses.ended.code(c)
	}
	wire.List(c, &s.sessions.parkings, func(p *parking, c *wire.Codec) {
		p.ref.Code(c)
		wire.Int(c, &p.minute)
	})
	s.Addresses.codeLayout(c)
	if c.Since(4) {
		s.Rehoming.code(c)
		s.reanchoring.code(c)
	}
	wire.List(c, &s.Feeds.holders, s.Feeds.codeHolder)
	if c.Since(2) {
		s.Addresses.codeAwaited(c)
	}
	for row := range Row(c.Count(s.subscribers.rows)) {
		if c.Reading() {
			s.subscribers.add()
		}
		c.MakeRoom()
		sub := s.subscribers.at(row)
		sub.code(c)
		l := s.sessions.Get(sub.latest)
		if wire.Optional(c, &l) {
			l.code(c)
		}
		if c.Reading() {
			s.subscribers.index(row)
			if l != nil {
				l.id, l.row = sub.latest, row
				s.sessions.Put(l.id, l)
			}
			if l.settling() {
				s.Mobility.listSettling(l)
			}
		}
	}
}

// codeRequests codes what the operator's requests have left, in the order of the format.
func (s *State) codeRequests(c *wire.Codec) {
	c.Bool(&s.closed)
	wire.Int(c, &s.Provisioning.restoredUnixMs)
	c.Bool(&s.Provisioning.loaded)
	wire.Int(c, &s.Plans.revision)
	s.Consumers.code(c)
	s.Ballots.code(c)
	wire.Int(c, &s.losses)
	wire.Int(c, &s.loggedUnixMs)
	s.Consumers.holes.Code(c)
	if c.Since(4) {
		s.profiles.refresh.code(c)
		s.Allowances.renewals.code(c)
		s.bundles.code(c)
		s.Notices.code(c)
	}
	s.TopUps.codePasts(c)
}

// CodeSilent writes or reads which anchors are silent.
func (as *addresses) CodeSilent(c *wire.Codec) {
	var silent []session.ShardID
	for _, share := range as.shares {
		if as.silent[share.anchor] {
			silent = append(silent, share.anchor)
		}
	}
	for _, anchor := range slices.Sorted(maps.Keys(as.silent)) { // one may have lost its ranges, and get others
		if as.silent[anchor] {
			silent = withMember(silent, anchor)
		}
	}
	wire.Ints(c, &silent)
	for _, anchor := range silent {
		as.silent[anchor] = true
	}
}

// TableBytes is about what the subscribers and their sessions take in a snapshot.
func (s *State) TableBytes() int { return s.subscribers.rows*98 + s.sessions.Len()*110 }

func (fs *feeds) codeHolder(p **holder, c *wire.Codec) {
	if !wire.Optional(c, p) {
		c.Fail()
		return
	}
	h := *p
	wire.Int(c, &h.shard)
	c.Bool(&h.expired)
	wire.List(c, &h.closing, (*closing).code)
	if c.Since(3) {
		wire.Int(c, &h.reckoned)
		wire.Int(c, &h.away)
	}
	if c.Since(4) {
		h.crossing.code(c)
		wire.List(c, &h.inherited, (*inheritance).code)
	}
	if c.Since(6) {
		wire.Int(c, &h.countedUnixMs)
	}
	fs.holderOf[h.shard] = h
}

func (x *closing) code(c *wire.Codec) {
	wire.Int(c, &x.after)
	wire.Int(c, &x.address)
}

func (sub *subscriber) code(c *wire.Codec) {
	c.Fixed(sub.imsi[:])
	c.Fixed(sub.msisdn[:])
	c.Bool(&sub.barred)
	c.Bool(&sub.prepaid)
	sub.codeStanding(c)
	c.Fixed(sub.k[:])
	c.Fixed(sub.opc[:])
	wire.Int(c, &sub.plan)
	wire.Int(c, &sub.anchor)
	wire.Int(c, &sub.epoch)
	wire.Int(c, &sub.version)
	wire.Int(c, &sub.creditVersion)
	wire.Int(c, &sub.fixed)
	wire.Int(c, &sub.sqn)
	wire.Int(c, &sub.allowance)
	wire.Int(c, &sub.spent)
	if !c.Since(3) {
		sub.own = sub.spent
	}
	wire.Int(c, &sub.latest)
	if c.Since(4) {
		wire.Int(c, &sub.month)
		wire.Int(c, &sub.monthSize)
		wire.Int(c, &sub.thisMonth.Bytes)
		wire.Int(c, &sub.realm)
		c.Bool(&sub.gone)
		c.Bool(&sub.unlisted)
	}
	if c.Since(5) {
		sub.thisMonth.From.Code(c)
		sub.lastMonth.Code(c)
		wire.Int(c, &sub.chargedFrom)
		c.Bool(&sub.overdrew)
		c.Bool(&sub.ranOut)
		c.Bool(&sub.firstBalance)
	}
	if c.Since(6) {
		sub.holder.Code(c)
		sub.ims.Code(c)
	}
}

func (l *liveSession) code(c *wire.Codec) {
	wire.Int(c, &l.address)
	wire.Int(c, &l.owner)
	wire.Int(c, &l.epoch)
	wire.Int(c, &l.proved)
	wire.Int(c, &l.attempt)
	l.grant.Code(c)
	if c.Since(2) {
		l.spare.Code(c)
	}
	if c.Since(3) {
		wire.Int(c, &l.sought)
		l.unheard.code(c)
	}
	c.Bool(&l.recalled)
	c.Bool(&l.terminated)
	l.whereabouts.Code(c)
	c.Fixed(l.root[:])
	if c.Since(4) && wire.Optional(c, &l.secrets) {
		l.secrets.code(c)
	}
	c.Fixed(l.ticketKey[:])
	if c.Since(5) {
		wire.Int(c, &l.groundTicketsFrom)
	}
	for i := range l.recent {
		t := &l.recent[i]
		wire.Int(c, &t.To)
		wire.Int(c, &t.How)
		wire.Int(c, &t.Epoch)
		wire.Int(c, &t.UnixMs)
	}
	if c.Since(4) {
		c.Fixed(l.formerShards[:])
	}
	if wire.Optional(c, &l.waiter) {
		l.waiter.Code(c)
	}
}
