package gateway

import (
	"math/rand/v2"
	"time"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// countEvery is how often bytes are handed on for the homes. It is what a gateway that dies leaves unbilled.
	countEvery = 400 * time.Millisecond
	// countPrepaidEvery is shorter, since a prepaid subscriber is given back what goes unbilled, and spends it again.
	countPrepaidEvery = 40 * time.Millisecond
	// A phone is forgotten after forgetAfter without a packet: far longer than any copy can be held up.
	forgetAfter = 5 * time.Minute
	// forgetBatch is how many phones are looked over for that each time that bytes are handed on.
	forgetBatch = 1024
	// A flow that is first seen past the number midFlow has gone out by another node or life until now. Its earlier
	// packets are refused whatever their age, since a link that has been slow from its first datagram adds none.
	midFlow = 8
)

// phone is what a gateway knows of one address.
type phone struct {
	address session.Address
	usedAt  mono.Time

	origin   uint64 // of its downlink: new whenever the numbers start again
	downlink flow.Outbound

	call      call
	uplink    flow.Inbound
	credit    session.Version
	uncounted uint64 // bytes of uplink under that session and credit version
}

// phones is the addresses in use. It holds at most one for each address of the pools.
type phones struct {
	random    *rand.Rand
	counts    *counts
	byAddress table.Table[session.Address, *phone]
	expected  table.Batch[session.Address, *phone]
	all       []*phone
	looked    int // how far the round of forgetting has got
	uncounted []*phone
	countAt   mono.Time
	prepaid   []*phone // likewise
	prepaidAt mono.Time
	closed    bool // no more uplink is taken
}

func (ps *phones) prefetch() { table.FetchBehind(&ps.expected, &ps.byAddress, unsafe.Sizeof(phone{})) }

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

// take judges an uplink packet, and counts it if it is to be sent out.
func (ps *phones) take(now mono.Time, p *phone, f *frame.Frame) flow.Verdict {
	if ps.closed {
		return flow.Fenced
	}
	if f.Origin.ID != p.uplink.Origin {
		if p.uplink.Outlives(now, &f.Origin) {
			return flow.Fenced
		}
		ps.count(p)
		p.uplink, p.call = flow.Inbound{Origin: f.Origin.ID}, call{}
	}
	verdict := p.uplink.Judge(f.Origin.Epoch, &f.Packet)
	if verdict != flow.First {
		return verdict
	}
	if f.Origin.Credit != p.credit || f.Origin.Epoch != p.uplink.Epoch {
		ps.count(p)
		p.credit = f.Origin.Credit
	}
	if f.Packet.Number > midFlow && !p.uplink.Began(f.Packet.Class) {
		p.uplink.Window(f.Packet.Class).CloseUpTo(f.Packet.Number - 1)
	}
	p.uplink.Take(now, f.Origin.Epoch, &f.Packet)
	switch {
	case p.uncounted > 0:
	case f.Origin.Prepaid:
		ps.prepaid = append(ps.prepaid, p)
	default:
		ps.uncounted = append(ps.uncounted, p)
	}
	p.uncounted += uint64(f.Packet.Size)
	return flow.First
}

// Retire makes the gateway's counts final before it stops. It sends out no more packets, and the anchors turn to another, if there is one.
func (g *Gateway) Retire() {
	g.phones.closed, g.phones.countAt, g.phones.prepaidAt = true, 0, 0
	g.mesh.SetReady(false)
}

func (ps *phones) count(p *phone) {
	if p.uncounted > 0 {
		ps.counts.add(session.Account{Session: session.ID(p.uplink.Origin), Credit: p.credit}, p.uplink.Epoch, p.uncounted)
		p.uncounted = 0
	}
}

// flushPrepaid hands on the prepaid bytes if they are due, and returns when to call it again.
func (ps *phones) flushPrepaid(now mono.Time) mono.Time {
	if len(ps.prepaid) == 0 {
		return mono.Never
	}
	if now < ps.prepaidAt {
		return ps.prepaidAt
	}
	for _, p := range ps.prepaid {
		ps.count(p)
		ps.counts.hurry(session.ID(p.uplink.Origin).Home())
	}
	ps.prepaid, ps.prepaidAt = ps.prepaid[:0], now.Add(countPrepaidEvery)
	return mono.Never
}

// flush hands on the other bytes that are due, forgets idle phones, and returns when to call it again.
func (ps *phones) flush(now mono.Time) mono.Time {
	if len(ps.all) == 0 {
		return mono.Never
	}
	if now < ps.countAt {
		return ps.countAt
	}
	ps.countAt = now.Add(countEvery)
	for _, p := range ps.uncounted {
		ps.count(p)
	}
	ps.uncounted = ps.uncounted[:0]
	for range min(len(ps.all), forgetBatch) {
		ps.looked = (ps.looked + 1) % len(ps.all)
		p, last := ps.all[ps.looked], len(ps.all)-1
		if now.Sub(p.usedAt) > forgetAfter {
			ps.byAddress.Delete(p.address)
			ps.all[ps.looked], ps.all[last] = ps.all[last], nil
			ps.all = ps.all[:last]
		}
	}
	return ps.countAt
}
