package anchorpath

import (
	"baton/internal/base/flaw"
	"baton/internal/base/memory"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A batch of frames passes through the anchor in these stages:
//
//  1. Fetch each frame's route, and the place where its Ack is kept, a few frames ahead of their use.
//  2. Fence it. An Uplink must come from the owner of its source, and an Inbound be for the session that has its destination.
//  3. Send it on, with a new head and the same packet: an Uplink to its gateway or its receiver's anchor, and an Inbound to its serving core.
//
// The first stage changes nothing, and lets the batch's waits for memory overlap. The others take one frame at a time, in order.

// Frames takes a batch, which it changes.
func (p *Path) Frames(batch []frame.Arrival) {
	const lead = 8 // frames
	fetch := func(i, _ int) {
		f := &batch[i].Frame
		p.Prefetch(addressOf(f))
		if f.Origin.Ack.By != 0 {
			p.kept.prefetch(f.Origin.Ack.By, f.Packet.Destination)
		}
	}
	for i := range batch {
		memory.Ahead(i, len(batch), 1, lead, fetch)
		p.Frame(batch[i].From, &batch[i].Frame)
	}
}

// addressOf returns the address whose route a frame needs.
func addressOf(f *frame.Frame) session.Address {
	switch f.Kind {
	case frame.Uplink:
		return f.Packet.Source
	case frame.Inbound:
		return f.Packet.Destination
	default:
		return f.Address
	}
}

// Frame takes one frame through the later stages. It ignores the kinds that are only for a serving core.
func (p *Path) Frame(from session.NodeID, f *frame.Frame) {
	switch f.Kind {
	case frame.Uplink:
		p.Uplink(from.Shard(), f)
	case frame.Inbound:
		p.Inbound(from, f)
	case frame.Outbound:
		p.Detour(from, f)
	case frame.Claim:
		if p.routes.anchors(f.Address) {
			p.Claim(from.Shard(), f)
		}
		p.claimDetour(from.Shard(), f)
	case frame.Fence:
		p.Fence(from.Shard(), f)
	case frame.Place:
		p.takePlace(from.Shard(), f)
	default:
	}
}

// Uplink takes a phone's packet from its serving core.
func (p *Path) Uplink(from session.ShardID, f *frame.Frame) {
	r := p.owned(f.Packet.Source, from, f)
	if r == nil {
		return
	}
	if r.Barred && !f.Packet.Note() && !p.isEmergency(f.Packet.Destination) {
		p.counts.Add(stats.Policy)
		return
	}
	if r.refused && f.Packet.Class == frame.Voice {
		p.takeVoiceAsAdmission(r)
	}
	p.count(r, f)
	f.Become(frame.Outbound)
	f.Origin.ID = uint64(r.ID)
	anchor, gateways := p.links.Topology.WayTo(f.Packet.Destination)
	if anchor != 0 {
		f.Kind = frame.Inbound
		if !p.links.Send(p.links.Onward(from, anchor, f), f) {
			p.refuse(p.links.Pick(anchor, f.Packet.Destination, 0, 1), f, 0)
		}
	} else {
		p.sendOut(0, gateways, f)
	}
}

// sendOut sends a phone's frame towards the data network. See passOn for after.
func (p *Path) sendOut(after session.ShardID, gateways []session.NodeID, f *frame.Frame) {
	if !p.passOn(after, f) && !p.toGateway(gateways, f) {
		p.counts.Add(stats.Unknown)
	}
}

// isEmergency reports whether a barred phone may reach an address. The anchor goes by its own file, and not by the serving core's word.
func (p *Path) isEmergency(far session.Address) bool {
	return p.links.Topology.ExemptionOf(far) == session.Emergency
}

// owned returns the route of an address if a frame is from its owner, which a ticket can change.
func (p *Path) owned(a session.Address, from session.ShardID, f *frame.Frame) *route {
	r := p.routes.at(a)
	if r == nil || frame.ShortID(r.ID) != frame.ShortID(session.ID(f.Origin.ID)) {
		p.counts.Add(stats.Unknown)
		return nil
	}
	if f.Origin.Epoch > r.Epoch && p.showsTicket(r, from, f) {
		p.followTicket(r, f.Origin.Epoch, from)
	}
	if (f.Origin.Epoch != r.Epoch || from != r.Owner) && !flaw.On(flaw.Fencing) {
		p.counts.Add(stats.Stale)
		return nil
	}
	r.replicas = f.Replicas
	if f.Renounced && r.former != 0 {
		p.tellFence(r.former, r)
		r.former = 0
	}
	return r
}

// Inbound takes a packet for one of this anchor's addresses. Only an anchor may say that it is a phone's.
func (p *Path) Inbound(from session.NodeID, f *frame.Frame) {
	sender := federation.Gateway
	if f.Origin.Phone() {
		sender = federation.Ground
	}
	r, note := p.routes.at(f.Packet.Destination), f.Packet.Note()
	if note || f.Origin.Ack.By != 0 {
		p.keepAck(from, r, f)
	}
	if !p.links.Topology.Is(from.Core(), sender) && !p.isPassedOn(from, f, f.Packet.Source) {
		p.counts.Add(stats.Unauthentic)
		return
	}
	if r == nil && p.links.MayDetour(&f.Packet, f.Packet.Source) {
		if p.passBack(from, f) {
			return
		}
		r = p.detourTo(f.Packet.Destination)
	}
	switch {
	case r == nil && f.Origin.Phone() && f.Packet.Closes():
		p.sayGone(from, f)
	case r == nil:
		p.counts.Add(stats.Unknown)
	case r.Owner == 0:
		p.forParked(r)
	case note && f.Packet.Ask() != nil:
		p.introduce(from, r, f, f.Packet.Ask())
	case f.Packet.Receiver.Phone() && !f.Packet.Receiver.SameReceiver(r.incarnation()): // it is for an earlier session
		p.counts.Add(stats.Stale)
		p.introduce(from, r, f, &frame.Ask{Instead: f.Packet.Receiver})
	case r.Barred && !note && !p.isEmergency(f.Packet.Source):
		p.counts.Add(stats.Policy)
	case r.refused && f.Packet.Class == frame.Voice && !f.Packet.Emergency() && p.withholds(from, r, f):
		p.counts.Add(stats.NoPlace)
	default:
		p.count(r, f)
		f.Become(frame.Downlink)
		if f.Packet.Class == frame.Voice && p.links.Now < r.copyUntil {
			p.sendCopy(r, f)
		}
		if to, sent := p.sendDown(r.Owner, r.replicas, f); !sent {
			p.refuse(to, f, from)
		} else if !note && p.links.Mesh.Gone(p.links.Now, to) { // any that was usable would have been picked
			p.forLostOwner(r)
		} else if !note && f.Packet.Class == frame.Voice {
			p.keepAfterPause(r, to, f)
		}
	}
}

// keepAfterPause follows the sending of a frame of voice to a serving replica. The next after a pause may be 160 ms away too.
func (p *Path) keepAfterPause(r *route, to session.NodeID, f *frame.Frame) {
	if p.links.Now.Sub(r.voiceAt) > session.PausedAfter {
		p.links.KeepCopy(to, f)
	}
	r.voiceAt = p.links.Now
}

// sendDown returns the serving replica, if any, and whether that has room for the frame. If not, it returns the other leg's.
func (p *Path) sendDown(serving session.ShardID, used session.Replicas, f *frame.Frame) (to session.NodeID, sent bool) {
	a, far := f.Packet.Destination, f.Leg
	if f.Packet.Class == frame.Voice {
		far = p.links.Across(serving, p.links.Self.Shard(), a, used, f.Leg)
	}
	to = p.links.Pick(serving, a, used, far)
	if f.Leg == 1 && used != 0 && to.Replica() != used.Of(far) && !f.Origin.Phone() && p.links.Usable(serving.Node(used.Of(1-far))) {
		return 0, true // the phone finds its second leg a new replica, once one has room
	}
	if !p.links.Send(to, f) {
		return p.links.Pick(serving, a, used, 1-far), false
	}
	// Between two phones, a feeder, a node or a site can be on one leg going up and on the other coming down. So each copy takes both legs down.
	if f.Packet.Class == frame.Voice && f.Origin.Phone() {
		p.links.SendBy(1-f.Leg, p.links.Pick(serving, a, used, 1-far), f)
	}
	// So does a gateway's invitation to a call, which is silent until it comes: a quick anchor replica may be on the leg of a slow radio.
	if invitesCall(f) {
		crossing := *f
		crossing.Leg = 1 // a serving replica passes a note of leg 0 to the phone's first
		p.links.SendBy(0, p.links.Pick(serving, a, used, 1-far), &crossing)
	}
	return to, true
}

func invitesCall(f *frame.Frame) bool {
	use := f.Packet.Use()
	return use != nil && !f.Origin.Phone() && use.Refused.Number != 0 && use.Refused.Class == frame.Voice
}

// count counts a frame that goes on, unless it is a note.
func (p *Path) count(r *route, f *frame.Frame) {
	if f.Packet.Note() {
		return
	}
	p.counts.Add(stats.Anchored)
	if !p.links.InTransit(r.Address, f) {
		p.tellOwnerFull(r, frame.AnyFarEnd)
	}
}
