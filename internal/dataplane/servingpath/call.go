package servingpath

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/meter"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// Nearly all frames are of calls to a gateway about which nothing has changed. Such a call is settled: all that its frames
// need is copied into one small record, and they touch nothing else. Anything out of the ordinary takes the general way.
//
// One rule keeps the two in step: whoever looks a bearer up unsettles its call, which hands back what it has counted.
// The next ordinary frame settles it again.

// call fits three cache lines. Its bearer, traffic and session take fifteen.
type call struct {
	cipher  radio.PacketCipher
	lease   *mono.Time
	bearer  *bearer
	id      session.ID
	radio   session.Endpoint
	records radio.Window
	heardAt mono.Time
	counter uint32

	epoch           session.Epoch
	version, credit session.Version
	address         session.Address
	anchor          session.ShardID
	replicas        session.Replicas
	leg, farLeg     session.Leg // here, and at the anchor
	settled         bool

	// The ends of its flows, which outlast a settling. They are zero until voice has gone that way.
	far      session.Address
	origin   uint32
	receiver frame.Incarnation

	// What it has carried since it settled.
	next                 frame.Number // of the downlink, or zero if that is not settled
	downAt               mono.Time
	ack                  frame.Ack
	loan                 meter.Loan
	upFrames, downFrames uint16
}

// index finds bearers, and unsettles their calls.
type index[K table.Key] struct {
	table.Table[K, *bearer]
	path *Path
}

func (x *index[K]) Get(k K) *bearer {
	b := x.Table.Get(k)
	if b != nil {
		x.path.unsettle(b)
	}
	return b
}

// ordinary reports whether a bearer's voice needs nothing but to be counted and passed on.
func (p *Path) ordinary(b *bearer) bool {
	t := b.traffic
	served := b.Phase == session.Serving && !b.doubted && !b.unlogged && b.echoed == b.Profile.Version
	legsSteady := b.replicas != 0 && b.replicas.Of(0) != b.replicas.Of(1) && b.claimsDue == 0 && t.strandedAt == 0
	moving := p.within(ticketFor, b.wokeAt) || p.leaving(b) || t.wanted.Target != 0 || p.now() < t.awayUntil
	return served && legsSteady && !moving && p.byAddress.Table.Get(b.Address) == b
}

// settle follows a voice frame that took the general way between a phone and a gateway. It is the last thing done for that frame.
func (p *Path) settle(b *bearer, f *frame.Frame) {
	t := b.traffic
	if t == nil || !p.ordinary(b) {
		return
	}
	p.unsettle(b)
	loan, lent := t.meter.Lend(p.now())
	if !lent {
		return
	}
	if t.call == nil {
		t.call = &call{}
		p.calls.Put(b.ID, t.call)
	}
	c, old := t.call, *t.call
	*c = call{
		cipher: b.cipherFor(radio.KindPacket).Packets, lease: b.lease, bearer: b, id: b.ID, radio: b.Radio, records: b.records, heardAt: b.heardAt, counter: b.counter,
		epoch: b.Epoch, version: b.Profile.Version, credit: b.Profile.CreditVersion, address: b.Address, anchor: b.anchor,
		replicas: b.replicas, settled: true, loan: loan, far: old.far, origin: old.origin, receiver: old.receiver,
	}
	if f.Kind == frame.Uplink {
		c.far = f.Packet.Destination
	} else {
		c.origin, c.receiver = uint32(f.Origin.ID), f.Packet.Receiver
	}
	if in := c.inbound(); in != nil {
		c.next = in.Window(frame.Voice).High() + 1
	}
	if b.replicas.Of(0) != p.links.Self.Replica() {
		c.leg = 1
	}
	c.farLeg = p.links.Across(p.links.Self.Shard(), b.anchor, b.Address, b.replicas, c.leg)
	b.lent = true
	p.callsAt.Put(b.Address, c)
	p.remind(b) // so that what it counts is saved, though nothing else may happen
}

func (c *call) inbound() *flow.Inbound {
	for i := range c.bearer.traffic.inbound {
		if in := &c.bearer.traffic.inbound[i]; in.Origin == uint64(c.origin) && in.Receiver == c.receiver {
			return in
		}
	}
	return nil
}

// unsettle brings a bearer up to date with its call.
func (p *Path) unsettle(b *bearer) {
	if b.lent {
		p.handBack(b.traffic.call)
	}
}

func (p *Path) handBack(c *call) {
	b, t := c.bearer, c.bearer.traffic
	c.settled, b.lent = false, false
	b.records, b.heardAt, b.counter = c.records, c.heardAt, c.counter
	if c.upFrames > 0 {
		t.voiceAt = c.heardAt
	}
	if c.downFrames > 0 {
		t.voiceAt, t.anchorAt = max(t.voiceAt, c.downAt), c.downAt
		in := c.inbound()
		for n := c.next - frame.Number(c.downFrames); n < c.next; n++ {
			in.Take(c.downAt, 0, &frame.Packet{Class: frame.Voice, Number: n})
		}
	}
	if c.ack.By != 0 {
		t.meter.Acknowledged(&c.ack)
	}
	t.notes.earn(int(c.upFrames + c.downFrames))
	t.meter.Return(p.now(), &c.loan)
	p.saveLater(b)
}

// forgetCall follows the last look-up of a bearer.
func (p *Path) forgetCall(b *bearer) {
	if b.traffic == nil || b.traffic.call == nil {
		return
	}
	p.calls.Delete(b.ID)
	if p.callsAt.Get(b.Address) == b.traffic.call {
		p.callsAt.Delete(b.Address)
	}
}

// runs reports whether a call, which may be nil, is settled and may be served now.
func (p *Path) runs(c *call) bool {
	return c != nil && c.settled && p.now() < *c.lease && p.Forwarding() && c.loan.Lasts(p.now())
}

// settledUp reports whether it has dealt with a phone's record. If not, it has changed nothing.
func (p *Path) settledUp(from session.Endpoint, r *radio.Reader, waited time.Duration) bool {
	c := p.calls.Get(r.Session)
	if !p.runs(c) || r.Kind != radio.KindPacket || r.Epoch != c.epoch || r.Version != c.version || r.Replicas != c.replicas || from != c.radio {
		return false
	}
	if r.Sheddable() && p.shedsUnread(c) {
		return true
	}
	body, ok := r.Open(radio.Cipher{Packets: c.cipher})
	if !ok || !c.records.Fresh(r.Counter) {
		p.counts.Add(stats.Unauthentic)
		return true
	}
	f := frame.Frame{Kind: frame.Uplink, Leg: c.leg, Origin: frame.Origin{ID: uint64(c.id), Epoch: c.epoch, Credit: c.credit}, Replicas: c.replicas}
	voice := f.Packet.Parse(body) && f.Packet.Class == frame.Voice && f.Packet.Source == c.address && f.Packet.Destination == c.far && c.far != 0
	to := p.links.Pick(c.anchor, c.address, 0, c.farLeg)
	if !voice || !p.links.Passes(to, &f, waited) {
		p.handBack(c)
		c.bearer.heardAt = p.now()
		p.uplink(c.bearer, &r.Header, body, waited)
		return true
	}
	if f.Packet.Number%ticketEvery == 0 {
		f.Ticket = c.bearer.Ticket
	}
	c.heardAt, c.upFrames = p.now(), c.upFrames+1
	c.loan.Uplink(&f.Packet)
	p.counts.Add(stats.Uplink)
	p.links.Send(to, &f)
	return true
}

// settledDown reports whether it has sent a packet to its phone. If not, it has changed nothing.
func (p *Path) settledDown(from session.ShardID, f *frame.Frame) bool {
	c, packet, ack := p.callsAt.Get(f.Packet.Destination), &f.Packet, &f.Origin.Ack
	if !p.runs(c) || from != c.anchor || packet.Class != frame.Voice || c.counter == math.MaxUint32 {
		return false
	}
	if f.Origin.ID != uint64(c.origin) || packet.Receiver != c.receiver || packet.Number != c.next {
		return false
	}
	switch {
	case ack.By == 0:
	case c.ack.By == 0 || ack.By == c.ack.By && ack.Credit == c.ack.Credit:
		c.ack = frame.Ack{By: ack.By, Credit: ack.Credit, Taken: max(ack.Taken, c.ack.Taken)}
	default:
		return false
	}
	c.next, c.counter, c.downAt = c.next+1, c.counter+1, p.now()
	c.downFrames++
	c.loan.Downlink(p.now(), packet)
	p.counts.Add(stats.Downlink)
	h := radio.Header{Kind: radio.KindPacket, Hears: p.within(hearsFor, c.heardAt), Session: c.id, Epoch: c.epoch, Version: c.version, Counter: c.counter}
	p.writer.Packet(p.wayTo(c.radio), radio.Cipher{Packets: c.cipher}, h, &f.Origin, packet)
	return true
}
