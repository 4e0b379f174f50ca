package servingpath

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// This many packets are kept, for this long, for a phone that may be on its way. Its window takes no more out of order.
	maxKept = 896
	keptFor = 400 * time.Millisecond
	// maxInbound is how many flows to one phone a replica drops the copies of.
	maxInbound = 64
	// passOnFor is how long after the activation a target takes frames from the source.
	passOnFor = 3 * time.Second
)

type kept struct {
	at     mono.Time
	origin frame.Origin
	packet frame.Packet
}

// Downlink takes a packet for a phone.
func (p *Path) Downlink(from session.ShardID, f *frame.Frame) {
	if p.settledDown(from, f) {
		return
	}
	b := p.byAddress.Get(f.Packet.Destination)
	switch {
	case b == nil:
		p.counts.Add(stats.Unknown)
	case !p.maySend(from, b, f):
		p.counts.Add(stats.Stale)
	case !p.leased(b):
		p.counts.Add(stats.NoLease)
	default:
		if from == b.anchor && (f.Origin.Ack.By != 0 || f.Packet.Note()) {
			p.keepAck(b, f)
		}
		if from == b.anchor && f.Packet.Class == frame.Voice && b.Phase == session.Serving {
			p.voiceFromAnchor(b, f.Copied)
		}
		p.downlink(b, f)
		if from == b.anchor && f.Packet.Class == frame.Voice && !f.Origin.Phone() && f.Packet.Receiver.SameReceiver(frame.PhoneIncarnation(b.ID, b.Epoch)) {
			p.settle(b, f)
		}
	}
}

// maySend reports whether a shard may send the phone a packet: its anchor, the source that passes
// on what reaches it late, a sibling that does likewise, or a shard that serves the other end of an on-board call.
func (p *Path) maySend(from session.ShardID, b *bearer, f *frame.Frame) bool {
	switch from {
	case b.anchor:
		return true
	case b.Source:
		if b.Phase == session.Staged || p.within(passOnFor, b.wokeAt) {
			return true
		}
	}
	if from == p.links.Self.Shard() {
		return f.Origin.Phone() || f.Hops > 0
	}
	return f.Origin.Phone() && from == b.Grant.Target
}

func (p *Path) downlink(b *bearer, f *frame.Frame) {
	switch {
	case b.Phase == session.Staged || b.Phase == session.Serving && b.traffic != nil && p.now() < b.traffic.awayUntil:
		p.keep(b, f)
	case b.Phase == session.Serving && f.Packet.Class == frame.Data && f.Leg == 0 && f.Hops == 0 && !p.first(b):
		p.follow(b, *f)
	case b.Phase == session.Serving || p.lingers(b) || flaw.On(flaw.Fencing):
		p.deliver(b, &f.Origin, &f.Packet)
	case b.Phase == session.Surrendered:
		p.counts.Add(stats.Stale)
	}
	if b.Phase == session.Released && b.Spare != nil && f.Packet.Class == frame.Voice { // the phone may take its way back
		p.keep(b, f)
	}
	if !f.Copied && p.leaving(b) && (f.Hops == 0 || b.Phase == session.Released) {
		p.passOn(b.Grant.Target, f)
	}
}

// follow passes data to the replica that the phone has turned to, until the anchor has learned of that. Voice has its other leg.
func (p *Path) follow(b *bearer, f frame.Frame) {
	f.Hops++
	p.links.Send(p.links.Pick(p.links.Self.Shard(), b.Address, b.replicas, 0), &f)
}

// passOn sends a packet to the other core of a handover. That is a detour already, so leg 1 takes the shortest route as well as its own.
func (p *Path) passOn(to session.ShardID, f *frame.Frame) {
	if f.Hops == frame.MaxHops || to == 0 { // a spare grant has no source
		return
	}
	p.counts.Add(stats.PassedOn)
	f.Hops++
	node := p.links.Pick(to, f.Packet.Destination, 0, f.Leg)
	p.links.Send(node, f)
	if f.Leg != 0 && f.Hops == 1 {
		p.links.SendBy(0, node, f)
	}
}

// deliver sends a packet to the phone, unless it is known to have had a copy.
func (p *Path) deliver(b *bearer, origin *frame.Origin, packet *frame.Packet) {
	if packet.Note() {
		p.noteDown(b, origin, packet)
		return
	}
	t := b.active()
	in := t.inboundOf(p.now(), origin.ID, packet.Receiver)
	if in.Judge(origin.Epoch, packet) != flow.First {
		p.counts.Add(stats.Copy)
		return
	}
	if t.meter.AskForReport(p.now()) {
		p.signal(b, &radio.Status{Want: radio.WantReport})
	}
	if !p.carried(b, t.meter.Downlink(p.now(), packet)) {
		return
	}
	in.Take(p.now(), origin.Epoch, packet)
	if packet.Class == frame.Voice {
		t.voiceAt = p.now()
	}
	h, ok := p.header(b, radio.KindPacket)
	if ok {
		p.counts.Add(stats.Downlink)
		p.writer.Packet(p.wayTo(b.Radio), b.cipherFor(h.Kind), h, origin, packet)
	}
}

// inboundOf returns what is known of a flow. It has the place of one that has gone quiet, or at worst of the one heard least lately.
func (t *traffic) inboundOf(now mono.Time, origin uint64, to frame.Incarnation) *flow.Inbound {
	var oldest *flow.Inbound
	for i := range t.inbound {
		in := &t.inbound[i]
		if in.Origin == origin && in.Receiver == to {
			return in
		}
		if oldest == nil || in.TakenAt < oldest.TakenAt {
			oldest = in
		}
	}
	if oldest == nil || len(t.inbound) < maxInbound && now.Sub(oldest.TakenAt) < keptFor {
		t.inbound = append(t.inbound, flow.Inbound{})
		oldest = &t.inbound[len(t.inbound)-1]
	}
	*oldest = flow.Inbound{Origin: origin, Receiver: to, TakenAt: now}
	return oldest
}

// noteTaken takes the phone's word of the packets that it has.
func (t *traffic) noteTaken(now mono.Time, taken []radio.Taken) {
	for _, m := range taken {
		t.inboundOf(now, m.Origin, m.Receiver).Window(m.Class).Merge(m.High, m.Bits)
	}
}

func (p *Path) keep(b *bearer, f *frame.Frame) {
	t := b.active()
	for len(t.kept) > 0 && !p.within(keptFor, t.kept[0].at) {
		t.kept = t.kept[1:]
	}
	var room []byte
	if len(t.kept) == maxKept {
		p.counts.Add(stats.Overflow)
		room, t.kept = t.kept[0].packet.Bytes, t.kept[1:]
	}
	packet := f.Packet
	packet.Bytes = append(room[:0], packet.Bytes...)
	t.kept = append(t.kept, kept{p.now(), f.Origin, packet})
}

// deliverKept follows the phone's arrival, or its return.
func (p *Path) deliverKept(b *bearer) {
	t := b.traffic
	if t == nil {
		return
	}
	waiting := t.kept
	t.kept, t.awayUntil = nil, 0
	for i := range waiting {
		if k := &waiting[i]; p.within(keptFor, k.at) && !p.longPast(t, k) {
			p.deliver(b, &k.origin, &k.packet)
		}
	}
}

// longPast reports whether a packet is older than any that the phone has said whether it has. It was the last core's to deliver.
func (p *Path) longPast(t *traffic, k *kept) bool {
	const told = 64 // as in radio.Taken
	if k.packet.Note() {
		return false
	}
	high, _ := t.inboundOf(p.now(), k.origin.ID, k.packet.Receiver).Window(k.packet.Class).Latest()
	return k.packet.Number+told <= high
}
