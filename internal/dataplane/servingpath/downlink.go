package servingpath

import (
	"math"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// A batch of frames comes down in these stages:
//
//  1. Find the bearer of each packet's destination. Its other state and its key are fetched a few frames ahead of their use.
//  2. Fence the frame by its sender and the leases, and keep the gateway's Ack that it carries.
//  3. Choose where the packet goes, by the session's phase: to the phone, into keeping until that arrives, or on to its next core.
//  4. Drop it if the phone has had a copy, hold it to the plan and the balance, and seal it into the radio's datagram.
//
// The first stage changes nothing, and lets the batch's waits for memory overlap. The others take one frame at a time, in order.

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

// Frames takes a batch from the mesh, which it changes.
func (p *Path) Frames(batch []frame.Arrival) {
	for i := range batch {
		p.byDestination.Want(batch[i].Packet.Destination)
	}
	bearers := p.byDestination.Find(&p.byAddress)
	for i := range batch {
		fetchForFrame(bearers, i)
		p.frame(bearers[i], batch[i].From, &batch[i].Frame)
	}
}

// Frame takes one frame through all the stages. It ignores the kinds that are only for an anchor.
func (p *Path) Frame(from session.NodeID, f *frame.Frame) {
	p.frame(p.byAddress.Get(f.Packet.Destination), from, f)
}

// frame is given the bearer of the packet's destination, or nil.
func (p *Path) frame(b *bearer, from session.NodeID, f *frame.Frame) {
	switch f.Kind {
	case frame.Downlink:
		p.fence(b, from.Shard(), f)
	case frame.Visit:
		p.visit(b, from, f)
	case frame.Found:
		p.Found(from.Shard(), f)
	case frame.Claim:
		if from.Shard() == p.links.Self.Shard() {
			p.Claim(f)
		} else {
			p.takeEdgesClaim(from, f)
		}
	case frame.Fence:
		p.Fence(from.Shard(), f)
	case frame.Place:
		p.takePlace(from, f)
	default:
	}
}

// fence takes a packet for a phone, if its sender may send one and this replica may serve the phone.
func (p *Path) fence(b *bearer, from session.ShardID, f *frame.Frame) {
	switch {
	case b == nil:
		p.counts.Add(stats.Unknown)
	case !p.maySend(from, b, f):
		p.counts.Add(stats.Stale)
	case !p.leased(b) && !p.wasOvertaken(b, from, f):
		p.counts.Add(stats.NoLease)
	default:
		anchored := p.isAnchor(from, b)
		if anchored && (f.Origin.Ack.By != 0 || f.Packet.Note()) {
			p.keepAck(b, f)
		}
		if anchored && f.Packet.Class == frame.Voice && b.Phase == session.Serving {
			p.voiceFromAnchor(b, f.Copied)
		}
		p.downlink(b, f)
	}
}

// maySend reports whether a shard may send the phone a packet: its anchor, a detour, the source that passes
// on what reaches it late, a sibling that does likewise, or a shard that serves the other end of an on-board call.
func (p *Path) maySend(from session.ShardID, b *bearer, f *frame.Frame) bool {
	if p.isAnchor(from, b) || from == b.Source && (b.Phase == session.Staged || p.within(passOnFor, b.wokeAt)) {
		return true
	}
	if p.links.MayDetour(&f.Packet, f.Packet.Source) && p.links.Topology.Is(from.Core(), federation.Ground) {
		return true
	}
	if from == p.links.Self.Shard() {
		return f.Origin.Phone() || f.Hops > 0
	}
	return f.Origin.Phone() && from == b.Grant.Target
}

func (p *Path) downlink(b *bearer, f *frame.Frame) {
	if f.Packet.Class == frame.Voice && !f.Packet.Emergency() && !p.admits(b, p.replicasOf(b), &f.Packet) {
		return
	}
	switch {
	case b.Phase == session.Staged || b.Phase == session.Serving && b.traffic != nil && p.now() < b.traffic.awayUntil:
		p.keep(b, f)
	case b.Phase == session.Serving && b.takesOneLeg(f) && f.Hops == 0 && !p.first(b):
		p.follow(b, *f)
	case b.Phase == session.Serving && p.awaitsPhone(b):
		p.keep(b, f)
	case b.Phase == session.Serving || p.lingers(b) || flaw.On(flaw.Fencing):
		p.deliver(b, f)
	case b.Phase == session.Surrendered:
		p.counts.Add(stats.Stale)
	}
	if b.Phase == session.Released && b.Spare != nil && f.Packet.Class == frame.Voice { // the phone may take its way back
		p.keep(b, f)
	}
	if !f.Copied && p.leaving(b) && !b.keptBack() && (f.Hops == 0 || b.Phase == session.Released) {
		p.passOn(b.Grant.Target, f)
	}
}

// takesOneLeg reports whether only the phone's first replica is to send a packet. Two would each allow it the plan's rate.
func (b *bearer) takesOneLeg(f *frame.Frame) bool {
	if f.Packet.Class == frame.Data {
		return f.Leg == 0
	}
	service := &b.Profile.Service
	return !service.Voice && service.RateBitsPerS != 0 && !f.Packet.Note()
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
func (p *Path) deliver(b *bearer, f *frame.Frame) {
	origin, packet := &f.Origin, &f.Packet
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
	if packet.Exempt() {
		p.deliverMarked(b, in, f)
		return
	}
	greeting, passes := p.screen(b, f)
	if !passes {
		p.counts.Add(stats.Policy)
		return
	}
	if packet.Class == frame.Voice && t.meter.Crowded(p.now(), packet) && !p.first(b) {
		in.Take(p.now(), origin.Epoch, packet) // so that its other copy is not counted too
		t.meter.Overhear(p.now(), packet)
		p.counts.Add(stats.Policy)
		return
	}
	if t.meter.AskForReport(p.now()) {
		p.signal(b, &radio.Status{Want: radio.WantReport})
		if origin.Phone() && !p.within(lately, b.heardAt) {
			p.askAnchor(b)
		}
	}
	if t.meter.AwaitsReport(p.now()) {
		p.keep(b, f)
		return
	}
	if packet.Class == frame.Voice && t.meter.NarrowsVoice() && !p.allowsNarrowed(b, packet, packet.Source) {
		in.Take(p.now(), origin.Epoch, packet)
		return
	}
	outcome := t.meter.Downlink(p.now(), packet)
	if outcome == meter.Repeated {
		p.seal(b, t.meter.Kept())
	}
	if !p.carried(b, outcome) {
		return
	}
	t.meter.Keep(f)
	t.meter.Greeted(greeting, packet)
	in.Take(p.now(), origin.Epoch, packet)
	if packet.Class == frame.Voice {
		t.voiceAt = p.now()
	}
	if p.seal(b, f) {
		p.counts.Add(stats.Downlink)
	}
}

// seal puts a frame's packet in the radio's datagram, and reports whether it could.
func (p *Path) seal(b *bearer, f *frame.Frame) bool {
	h := radio.Header{Kind: radio.KindPacket}
	if !p.number(b, &h) {
		return false
	}
	p.writer.Frame(p.wayTo(b.Radio), b.packetCipher(), &h, f)
	return true
}

// number fills in the header of the next record to the phone, unless the counter is used up.
func (p *Path) number(b *bearer, h *radio.Header) bool {
	if b.counter == math.MaxUint32 {
		return false
	}
	b.counter++
	h.Hears, h.Session, h.Epoch, h.Version, h.Counter = p.within(hearsFor, b.heardAt), b.ID, b.Epoch, b.Profile.Version, b.counter
	return true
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
			p.deliver(b, &frame.Frame{Origin: k.origin, Packet: k.packet})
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
