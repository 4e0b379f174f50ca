package gateway

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// A node has one life until it stops, so that a home keeps one count of it for a session. It therefore keeps the flow
	// of each address's latest session. It forgets an earlier one's once that has been outlived by forgetAfter, and refuses it from then on.
	forgetAfter = flow.ForgetAfter
	// It does so sooner for an address that has had mostUplinks sessions, since each packet is checked against them all.
	mostUplinks = 256
	// Every sweepEvery, sweepBatch phones are looked over for that.
	sweepEvery = 400 * time.Millisecond
	sweepBatch = 1024
	// lives is how many lives a node draws its own from. They fit in four bytes.
	lives = 1 << 28
)

// phone is what a gateway knows of one address.
type phone struct {
	address session.Address
	usedAt  mono.Time
	// uplinks has one flow, or more if the address has lately had other sessions. The one begun last is first.
	uplinks    []*uplink
	room       [1]*uplink // for the first of them, which spares a wait for memory
	call       call
	owed       owed
	classifier flow.Classifier

	// Only its downlink needs these,
	standing triage.Call
	origin   uint64 // new whenever the address has been forgotten
	downlink flow.Outbound
	toldAt   mono.Time // see passesVoice

	// and few packets these.
	forgotten   uint64            // no flow begins for a session up to this one
	place       int               // in phones.all
	passedAt    mono.Time         // when a node that is stopping last passed the phone on
	interrupted frame.Interrupted // the last that was counted
	detour      detour
}

// uplink is the gateway's end of a session's flows.
type uplink struct {
	flow.Inbound
	tallies
}

// phones is the addresses in use. It holds at most one for each address of the pools.
type phones struct {
	current   frame.Incarnation
	random    *rand.Rand
	byAddress table.Table[session.Address, *phone]
	all       []*phone
	swept     int // how far the round of forgetting has got
	sweepAt   mono.Time
}

// queue is phones that each wait as long for something, oldest first.
type queue []queued

type queued struct {
	p  *phone
	at mono.Time
}

// take removes and visits those that have waited long enough, and returns when the next will have.
func (q *queue) take(now mono.Time, wait time.Duration, visit func(queued)) mono.Time {
	for len(*q) > 0 {
		first := (*q)[0]
		if due := first.at.Add(wait); now < due {
			return due
		}
		(*q)[0], *q = queued{}, (*q)[1:]
		visit(first)
	}
	return mono.Never
}

func newPhones(self session.NodeID, random *rand.Rand) phones {
	return phones{current: frame.GatewayIncarnation(self, 1+frame.Life(random.Uint32N(lives-1))), random: random}
}

// get returns the phone of an address, or nil. expected may be that phone, another, or nil.
func (ps *phones) get(a session.Address, expected *phone) *phone {
	if expected != nil && expected.address == a {
		return expected
	}
	return ps.byAddress.Get(a)
}

// at is get, but adds the phone if need be.
func (ps *phones) at(now mono.Time, a session.Address, expected *phone) *phone {
	p := ps.get(a, expected)
	if p == nil {
		p = &phone{address: a, place: len(ps.all), origin: 1 + ps.random.Uint64N(frame.MaxGatewayOrigin-1)}
		p.uplinks = p.room[:0]
		ps.byAddress.Put(a, p)
		ps.all = append(ps.all, p)
	}
	p.usedAt = now
	return p
}

// find returns the flow of a session to an incarnation, or nil.
func (p *phone) find(origin uint64, to frame.Incarnation) *uplink {
	for _, u := range p.uplinks {
		if u.Origin == origin && u.Receiver == to {
			return u
		}
	}
	return nil
}

// uplinkOf returns the flow that a frame belongs to, which it begins if it may. It returns nil if the stamp is not this node's to take.
func (ps *phones) uplinkOf(now mono.Time, p *phone, f *frame.Frame) *uplink {
	u := p.find(f.Origin.ID, f.Packet.Receiver)
	if u != nil || f.Packet.Receiver != ps.current || f.Origin.ID <= p.forgotten {
		return u
	}
	u = &uplink{Inbound: flow.Inbound{Origin: f.Origin.ID, Receiver: f.Packet.Receiver, TakenAt: now}}
	if !p.fences(&f.Origin) {
		p.call = call{}
		p.downlink.Doubt(p.address, frame.PhoneIncarnation(session.ID(f.Origin.ID), f.Origin.Epoch))
	}
	if last := len(p.uplinks) - 1; last+1 == mostUplinks {
		p.forgotten, p.uplinks = max(p.forgotten, p.uplinks[last].Origin), p.uplinks[:last]
	}
	p.uplinks = slices.Insert(p.uplinks, 0, u)
	return u
}

// fences reports whether any flow of the address has taken a packet that makes this origin's stale.
func (p *phone) fences(origin *frame.Origin) bool {
	return slices.ContainsFunc(p.uplinks, func(u *uplink) bool { return u.Fences(origin) })
}

// sender returns the incarnation of the phone that has lately sent from the address, or zero.
func (p *phone) sender(now mono.Time) frame.Incarnation {
	for _, u := range p.uplinks {
		if u.Epoch != 0 && now.Sub(u.TakenAt) < flow.TrustedFor {
			return frame.PhoneIncarnation(session.ID(u.Origin), u.Epoch)
		}
	}
	return 0
}

// sweep shows visit a batch of the phones, forgets idle flows and phones, and returns when to call it again.
func (ps *phones) sweep(now mono.Time, visit func(*phone)) mono.Time {
	if len(ps.all) == 0 {
		return mono.Never
	}
	if now < ps.sweepAt {
		return ps.sweepAt
	}
	ps.sweepAt = now.Add(sweepEvery)
	for range min(len(ps.all), sweepBatch) {
		ps.swept = (ps.swept + 1) % len(ps.all)
		p := ps.all[ps.swept]
		visit(p)
		p.forgetEarlierSessions()
		if len(p.uplinks) == 0 && now.Sub(p.usedAt) > forgetAfter {
			ps.forget(p)
		}
	}
	return ps.sweepAt
}

func (ps *phones) forget(p *phone) {
	ps.byAddress.Delete(p.address)
	p.address = 0 // it may still be expected, or queued
	last := len(ps.all) - 1
	ps.all[p.place], ps.all[last].place = ps.all[last], p.place
	ps.all[last], ps.all = nil, ps.all[:last]
}

// forgetEarlierSessions drops the flows that another has outlived by forgetAfter.
func (p *phone) forgetEarlierSessions() {
	var latest mono.Time
	for _, u := range p.uplinks {
		latest = max(latest, u.TakenAt)
	}
	p.uplinks = slices.DeleteFunc(p.uplinks, func(u *uplink) bool {
		forget := latest.Sub(u.TakenAt) > forgetAfter
		if forget {
			p.forgotten = max(p.forgotten, u.Origin)
		}
		return forget
	})
}
