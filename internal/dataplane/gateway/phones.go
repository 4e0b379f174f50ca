package gateway

import (
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// A flow is forgotten after forgetAfter without a packet, and a node begins a new life as often, so that it may be.
	forgetAfter = time.Hour
	// Every sweepEvery, sweepBatch phones are looked over for that.
	sweepEvery = 400 * time.Millisecond
	sweepBatch = 1024
	// firstLives is how many lives a node draws its first from. They fit in four bytes.
	firstLives = 1 << 28
)

// phone is what a gateway knows of one address.
type phone struct {
	address session.Address
	usedAt  mono.Time
	// uplinks has one flow, or more if the address has lately had other sessions. The one begun last is first.
	uplinks  []*uplink
	standing triage.Call // of its downlink
	call     call
	owed     owed

	origin     uint64 // of its downlink: new whenever the address has been forgotten
	classifier flow.Classifier
	downlink   flow.Outbound
	passedAt   mono.Time // when a node that is stopping last passed the phone on
}

// uplink is the gateway's end of a session's flows to one of its lives.
type uplink struct {
	flow.Inbound
	unheard bool // a packet has come since the anchor last heard this node
	tallies
}

// phones is the addresses in use. It holds at most one for each address of the pools.
type phones struct {
	current   frame.Incarnation
	lives     flow.Lives
	agesAt    mono.Time // when the next life begins
	random    *rand.Rand
	byAddress table.Table[session.Address, *phone]
	expected  table.Batch[session.Address, *phone]
	all       []*phone
	swept     int // how far the round of forgetting has got
	sweepAt   mono.Time
}

func newPhones(self session.NodeID, random *rand.Rand) phones {
	first := 1 + frame.Life(random.Uint32N(firstLives-1))
	return phones{current: frame.GatewayIncarnation(self, first), lives: flow.LivesFrom(first), random: random}
}

// prefetch brings the expected phones into the cache, and then their flows in one direction, a link of the chain at a time.
func (ps *phones) prefetch(uplink bool) {
	found := table.FetchBehind(&ps.expected, &ps.byAddress, unsafe.Sizeof(phone{}))
	for _, p := range found {
		if uplink {
			memory.PrefetchAll(unsafe.SliceData(p.uplinks))
		} else {
			p.downlink.PrefetchWay()
		}
	}
	for _, p := range found {
		if !uplink {
			p.downlink.PrefetchFlow()
		} else if len(p.uplinks) > 0 {
			memory.PrefetchAll(p.uplinks[0])
		}
	}
}

func (ps *phones) at(now mono.Time, a session.Address) *phone {
	p := ps.byAddress.Get(a)
	if p == nil {
		p = &phone{address: a, origin: 1 + ps.random.Uint64N(frame.MaxGatewayOrigin-1)}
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
	if u != nil || !ps.lives.Begins(f.Packet.Receiver, ps.current) {
		return u
	}
	u = &uplink{Inbound: flow.Inbound{Origin: f.Origin.ID, Receiver: f.Packet.Receiver, TakenAt: now}}
	if !p.fences(now, &f.Origin) {
		p.call = call{}
		p.downlink.Doubt(p.address, frame.PhoneIncarnation(session.ID(f.Origin.ID), f.Origin.Epoch))
	}
	p.uplinks = slices.Insert(p.uplinks, 0, u)
	return u
}

// fences reports whether any flow of the address has taken a packet that makes this origin's stale.
func (p *phone) fences(now mono.Time, origin *frame.Origin) bool {
	return slices.ContainsFunc(p.uplinks, func(u *uplink) bool { return u.Fences(now, origin) })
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

// sweep forgets idle flows and phones, and returns when to call it again.
func (ps *phones) sweep(now mono.Time) mono.Time {
	if len(ps.all) == 0 {
		return mono.Never
	}
	if now < ps.sweepAt {
		return ps.sweepAt
	}
	ps.sweepAt = now.Add(sweepEvery)
	if now >= ps.agesAt {
		if ps.agesAt != 0 {
			ps.current = frame.GatewayIncarnation(ps.current.Gateway(), ps.current.Life()+1)
		}
		ps.agesAt = now.Add(forgetAfter)
	}
	forget := func(u *uplink) bool {
		return now.Sub(u.TakenAt) > forgetAfter && ps.lives.Forget(u.Receiver, ps.current)
	}
	for range min(len(ps.all), sweepBatch) {
		ps.swept = (ps.swept + 1) % len(ps.all)
		p, last := ps.all[ps.swept], len(ps.all)-1
		p.uplinks = slices.DeleteFunc(p.uplinks, forget)
		if len(p.uplinks) == 0 && now.Sub(p.usedAt) > forgetAfter {
			ps.byAddress.Delete(p.address)
			ps.all[ps.swept], ps.all[last] = ps.all[last], nil
			ps.all = ps.all[:last]
		}
	}
	return ps.sweepAt
}
