package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// parcel is some subscribers on their way to another home.
type parcel struct {
	planRevision uint64
	plans        []parcelPlan // those that its subscribers are on
	consumers    []string     // of the giver's ledger
	subscribers  []belongings
}

// parcelPlan is a plan as the giver has it. Either home may be behind the other.
type parcelPlan struct {
	admin.Plan
	month session.Month
}

// belongings is all that a home has of one subscriber. TestAllOfASubscriberTravels fails for state that is added to a home and not here.
type belongings struct {
	sub        subscriber // whose plan is a place in the parcel's
	live       *liveSession
	owed       bool // its cores have yet to be fed its profile
	statement  billing.Statement
	holds      []hold // each with its age in place of its minute
	topUps     []admin.PastTopUp
	bundles    []balance.Bundle
	ended      []balance.Remainder
	paid       []balance.Payment
	mailbox    []byte
	fixedAfter session.ID // see loans.lastUsers
	ofLevel4   bool       // its giver followed the rules of that level
}

func (p *parcel) Code(c *wire.Codec) {
	wire.Int(c, &p.planRevision)
	wire.List(c, &p.plans, func(plan *parcelPlan, c *wire.Codec) {
		plan.Code(c)
		wire.Int(c, &plan.month)
	})
	wire.List(c, &p.consumers, func(name *string, c *wire.Codec) { c.String(name) })
	wire.List(c, &p.subscribers, func(b *belongings, c *wire.Codec) {
		b.code(c)
		if int(b.sub.plan) >= len(p.plans) || b.sub.imsi.Key() == 0 {
			c.Fail()
		}
	})
}

// code uses the snapshot's coding of each part.
func (b *belongings) code(c *wire.Codec) {
	b.sub.code(c)
	b.sub.codeSpend(c)
	if wire.Optional(c, &b.live) {
		b.live.code(c)
	}
	c.Bool(&b.owed)
	b.statement.Code(c)
	wire.List(c, &b.holds, (*hold).code)
	wire.List(c, &b.topUps, (*admin.PastTopUp).Code)
	wire.List(c, &b.bundles, (*balance.Bundle).Code)
	c.Bytes(&b.mailbox)
	if c.Since(5) {
		codeRemainders(&b.ended, c)
		if c.Since(6) {
			codePayments(&b.paid, c)
		}
		wire.Int(c, &b.fixedAfter)
	} else {
		b.ofLevel4 = true
	}
}

// liveID returns the session that has not ended, or zero.
func (b *belongings) liveID() session.ID {
	if b.live == nil {
		return 0
	}
	return b.sub.latest
}

// sessions lists all that anybody may still name. One may be listed twice.
func (b *belongings) sessions() []session.ID {
	if b.live == nil {
		return b.statement.Sessions()
	}
	return append(b.statement.Sessions(), b.sub.latest)
}

// holders returns the cores that hold a session, each once. A nil session has none.
func (l *liveSession) holders() (cores []session.ShardID) {
	if l == nil {
		return nil
	}
	for _, core := range [...]session.ShardID{l.owner, l.grant.Target, l.spare.Target} {
		if core != 0 {
			cores = withMember(cores, core)
		}
	}
	return cores
}

func withMember[T comparable](set []T, member T) []T {
	if slices.Contains(set, member) {
		return set
	}
	return append(set, member)
}

// pack moves a subscriber into a parcel. Its row keeps only what a later row of that IMSI must go on from, and for a while its number.
func (rh *rehoming) pack(row Row, p *parcel) *belongings {
	sub := rh.subscribers.at(row)
	b := belongings{
		sub: *sub, live: rh.sessions.Get(sub.latest), owed: rh.profiles.refresh.owes(row, sub),
		topUps: slices.Concat(rh.topUps.peek(sub.imsi).topUps, rh.topUps.latestOf(sub.imsi)),
	}
	b.sub.plan = p.placeOf(parcelPlan{rh.plans.list[sub.plan], rh.allowances.renewals.of(int(sub.plan)).present()})
	b.fixedAfter = rh.addresses.loans.takeLastUser(sub.fixed)
	b.statement = rh.tabs.Withdraw(uint32(row), b.liveID(), rh.books.recorder(rh.ledger, rh.unixMs))
	if listed, _ := rh.subscribers.rowOf(sub.imsi); listed == row { // what is kept by IMSI is not a deleted row's of another realm
		b.bundles, b.mailbox = slices.Clone(rh.bundles.of[sub.imsi]), rh.mailboxes.Give(sub.imsi)
		b.ended, b.paid = rh.bundles.ended[sub.imsi.Key()], rh.bundles.paid[sub.imsi.Key()]
		rh.bundles.remove(sub.imsi)
	}
	for _, id := range b.statement.Sessions() {
		for _, h := range rh.holds.ofSession(id) {
			b.holds = append(b.holds, rh.holds.withdrawHold(h))
		}
	}
	if b.live != nil {
		rh.sessions.remove(b.live)
	}
	rh.subscribers.setMaybeDoubled(sub, false)
	rh.subscribers.setDeleted(sub, true)
	rh.subscribers.setIMS(row, session.IMSRegistration{})
	*sub = subscriber{
		imsi: sub.imsi, msisdn: sub.msisdn, realm: sub.realm, deleted: true, gone: true, unlisted: sub.unlisted,
		sqn: sub.sqn, epoch: sub.epoch, version: sub.version,
	}
	rh.subscribers.setPlan(sub, 0)
	p.subscribers = append(p.subscribers, b)
	return &p.subscribers[len(p.subscribers)-1]
}

func (p *parcel) placeOf(plan parcelPlan) uint16 {
	place := slices.IndexFunc(p.plans, func(listed parcelPlan) bool { return listed.Name == plan.Name })
	if place < 0 {
		place, p.plans = len(p.plans), append(p.plans, plan)
	}
	return uint16(place)
}

// withdrawHold leaves a hold of nothing in its place, which the next beat ends. Every core that the hold waited for has answered.
func (hs *holds) withdrawHold(h *hold) hold {
	packed := *h
	packed.silent, packed.minute = nil, hs.minute-h.minute
	hs.unindex(h)
	*h = hold{number: h.number, row: h.row, ending: remembered, beats: holdBeats}
	return packed
}

// unpack gives a subscriber a new row, on one of this home's plans.
func (rh *rehoming) unpack(b *belongings, plan int) Row {
	row := rh.subscribers.add()
	sub := rh.subscribers.at(row)
	*sub = b.sub
	rh.subscribers.setPlan(sub, uint16(plan))
	sub.edited = rh.provisioning.operation + 1   // so that a backup's next pass reads it
	sub.maybeDoubled, sub.deleted = false, false // as the table has counted the new row
	rh.subscribers.setMaybeDoubled(sub, b.sub.maybeDoubled)
	rh.subscribers.setDeleted(sub, b.sub.deleted)
	rh.subscribers.renumbered(row, session.MSISDN{}, sub.msisdn)
	rh.subscribers.setIMS(row, sub.ims)
	rh.books.listSlowed(row)
	rh.topUps.inherit(sub.imsi, b.topUps)
	rh.addresses.noteLastUser(returnedAddress{sub.fixed, b.fixedAfter})
	for _, bundle := range b.bundles {
		rh.bundles.add(sub.imsi, bundle)
	}
	if len(b.ended) > 0 || len(b.paid) > 0 && rh.AtLevel(level.V7) {
		rh.bundles.putPast(sub.imsi, b.ended, b.paid)
	}
	converts := b.ofLevel4 && rh.AtLevel(level.V5)
	if converts {
		rh.allowances.convert(sub)
	}
	rh.tabs.Deposit(uint32(row), b.liveID(), &b.statement, rh.minute, rh.ledger)
	for _, h := range b.holds {
		h.row, h.minute = row, rh.minute-min(h.minute, rh.minute)
		rh.holds.begin(&h)
		if converts {
			rh.holds.convert(&h)
		}
	}
	rh.list(row)
	if len(b.mailbox) > 0 && !sub.unlisted {
		rh.mailboxes.Take(sub.imsi, b.mailbox)
	}
	if l := b.live; l != nil {
		l.id, l.row = sub.latest, row
		rh.sessions.add(l)
		rh.assignments.registerAt(assignment.Held, l, l.owner.Core(), rh.unixMs)
	}
	if b.live != nil && b.live.owner == 0 {
		rh.sessions.listParked(b.live)
	}
	return row
}

// list has a row that has arrived stand for its IMSI. A home may have one of each realm, and then the living one stands for them all.
func (rh *rehoming) list(row Row) {
	sub := rh.subscribers.at(row)
	other, known := rh.subscribers.rowOf(sub.imsi)
	known = known && !rh.subscribers.at(other).gone
	sub.unlisted = known && sub.deleted
	if sub.unlisted {
		rh.provisioning.succeed(row, other)
		return
	}
	rh.subscribers.name(row, sub.imsi)
	if known {
		rh.provisioning.succeed(other, row)
	}
}
