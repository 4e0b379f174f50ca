package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// A relayed phone's downlink is billed when its edge sends it to a gNB. While there is no tunnel for it, the phone keeps the records as they
// came. It has not taken them, so they are not counted, and no report acknowledges them. They can be taken later, here or at the next edge.

// maxKeptBytes is what a replica sends to a new phone before it waits for an acknowledgement. Further records are dropped.
const maxKeptBytes = 256 << 10

// kept is the downlink that a relayed phone has put aside.
type kept struct {
	holding bool // its edge has no tunnel for it
	told    bool // the edge knows that some are packets
	taking  bool // some are yet to be taken, though bodies is empty
	bodies  [][]byte
	bytes   int
}

func (k *kept) keep(body []byte) {
	if k.bytes+len(body) <= maxKeptBytes {
		k.bodies, k.bytes = append(k.bodies, slices.Clone(body)), k.bytes+len(body)
	}
}

func (p *phone) keepsDownlink() bool {
	return p.relayed != nil && (len(p.relayed.bodies) > 0 || p.relayed.taking)
}

// Hold has a relayed phone keep its downlink.
func (b *Beam) Hold(i Index) { b.phones[i].relayed.holding = true }

// Release delivers what a relayed phone has kept, and all that follows. One that is between cores does so when it arrives: but see takesEarly.
func (b *Beam) Release(now mono.Time, i Index) {
	p := b.at(now, i)
	p.relayed.holding, p.relayed.told = false, false
	b.takeKept(p)
}

// Discard drops what a relayed phone has kept.
func (b *Beam) Discard(i Index) {
	k := &b.phones[i].relayed.kept
	*k = kept{holding: k.holding}
}

// TakeForwarded takes a record's body that came for the phone at its last edge.
func (b *Beam) TakeForwarded(now mono.Time, i Index, body []byte) {
	p := b.at(now, i)
	switch {
	case p.relayed.frozen:
		b.passOn(p, body)
	case p.state == served:
		b.takePacket(p, Stamp{p.node, p.epoch, p.profile.Version}, false, body)
	case !b.takeEarly(p, body):
		p.relayed.keep(body)
	}
}

// takesEarly reports whether a phone that has been committed may deliver forwarded voice before its new core has answered. Its
// source has frozen and has handed over the last state, so no other edge can take those frames, and the old core has allowed them.
func (b *Beam) takesEarly(p *phone) bool {
	r := p.relayed
	committed := p.state == moving && !r.blind && !r.frozen && !b.mayHaveLeft(p)
	return committed && !r.holding && !p.barred && p.inCall(b.now) && b.now.Sub(p.leftAt) < recentFor && !p.spell.excludes(b.now, p.node)
}

// takeEarly takes a record if it is such voice, and reports whether it has.
func (b *Beam) takeEarly(p *phone, body []byte) bool {
	var (
		origin frame.Origin
		packet frame.Packet
	)
	if !b.takesEarly(p) || !packet.Parse(origin.Parse(body)) || packet.Note() || packet.Class != frame.Voice {
		return false
	}
	b.takeIfFirst(p, Stamp{p.node, p.epoch, p.profile.Version}, &origin, &packet)
	return true
}

// takeKept offers a served phone its kept records again. While its downlink is held, it keeps the packets among them.
func (b *Beam) takeKept(p *phone) {
	if !p.keepsDownlink() || p.relayed.frozen || p.state != served && !b.takesEarly(p) {
		return
	}
	bodies := p.relayed.bodies
	p.relayed.bodies, p.relayed.bytes, p.relayed.taking = nil, 0, true
	for _, body := range bodies {
		b.TakeForwarded(b.now, p.index, body)
	}
	p.relayed.taking = false
}

// holdsPacket keeps a packet if the downlink is held, and reports whether it is. A copy of one that has been taken pages nobody.
func (b *Beam) holdsPacket(p *phone, origin *frame.Origin, packet *frame.Packet, body []byte) bool {
	r := p.relayed
	contested := (p.profile.Prepaid || origin.Phone()) && b.mayHaveLeft(p) // two edges could spend its credit, or bill its sender
	if r == nil || !r.holding && !contested {
		return false
	}
	s := b.sourceOf(p, origin, packet)
	if s == nil || s.Judge(origin.Epoch, packet) != flow.First {
		return true
	}
	r.keep(body)
	if r.holding && !r.told {
		r.told = true
		b.relay.Waiting(p.index)
	}
	return true
}
