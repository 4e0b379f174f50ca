package servingpath

import (
	"time"

	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

// A packet that is marked as free or as of an emergency leaves the usual way for this one, which passes the meter by.

// exempt is the part of a bearer that only such packets need.
type exempt struct {
	up, down meter.ExemptRates
	emergency
	detour detour
}

func (b *bearer) exemptState() *exempt {
	c := b.callState()
	if c.exempt == nil {
		c.exempt = &exempt{}
	}
	return c.exempt
}

// exemptUplink takes a phone's packet that has a mark. Later hops trust the mark, so it is checked before anything else.
func (p *Path) exemptUplink(b *bearer, f *frame.Frame, waited time.Duration) {
	t, packet, voice := b.active(), &f.Packet, f.Packet.Class == frame.Voice
	mark, due := packet.Exemption(), p.links.Topology.ExemptionOf(packet.Destination)
	if mark == session.Signalling && p.links.Topology.IsSignalling(packet.Tagged(), voice, packet.Destination) {
		due = mark
	}
	switch {
	case mark != due || !b.Profile.Grants(mark) || !b.exemptState().up.AllowsReplica(p.now(), packet):
		p.counts.Add(stats.Policy)
		return
	case mark == session.Emergency:
		p.noteEmergency(b)
		p.watchCall(b, packet.Destination)
		if voice {
			p.admitEmergency(b, f)
		}
	case voice && !p.admits(b, f.Replicas, packet):
		return
	}
	if p.links.Drops(f, waited) {
		return
	}
	if voice {
		t.voiceAt, t.far, t.receiver = p.now(), packet.Destination, nil
	} else {
		b.records.Widen()
	}
	t.earnNote()
	p.counts.Add(stats.Uplink)
	p.sendUp(b, f)
}

// admitEmergency is admits for an emergency call. Only the phone's own voice asks, so nothing from outside can displace a call.
func (p *Path) admitEmergency(b *bearer, f *frame.Frame) {
	if f.Leg != 0 || !p.keepsBook() || b.Phase > session.Serving {
		p.freePlace(b)
		return
	}
	place := &b.callState().place
	if !place.Emergency() {
		why := admission.Settled
		if p.arrives(b, &f.Packet) {
			why = admission.Arriving
		}
		p.book.AdmitEmergency(p.now(), place, why, p.links.Pick(b.anchor, b.Address, 0, 0))
		p.placed(b)
	}
	p.book.Carry(p.now(), place, admission.Up, len(f.Packet.Bytes))
}

// deliverExempt sends the first copy of a packet whose mark the phone's profile grants.
func (p *Path) deliverExempt(b *bearer, in *flow.Inbound, f *frame.Frame) {
	t := b.traffic
	if !b.exemptState().down.AllowsReplica(p.now(), &f.Packet) {
		p.counts.Add(stats.Policy)
		return
	}
	in.Take(p.now(), f.Origin.Epoch, &f.Packet)
	if f.Packet.Class == frame.Voice {
		t.voiceAt = p.now()
	}
	t.earnNote()
	if f.Packet.Emergency() {
		p.watchCall(b, f.Packet.Source)
	}
	if f.Packet.Exemption() != session.Signalling {
		f = remarked(f, session.Charged)
	}
	if p.seal(b, f) {
		p.counts.Add(stats.Downlink)
	}
}

// remarked returns a copy of a frame with another mark. The frame itself may yet be passed on to the phone's next core.
func remarked(f *frame.Frame, e session.Exemption) *frame.Frame {
	plain := &frame.Frame{Origin: f.Origin, Packet: f.Packet.Clone()}
	plain.Packet.SetExemption(e)
	return plain
}

// deliverMarked takes the first copy of a packet that a gateway has marked. A gateway knows no plan, so the mark may not count.
func (p *Path) deliverMarked(b *bearer, in *flow.Inbound, f *frame.Frame) {
	switch mark := f.Packet.Exemption(); {
	case mark == session.Signalling && (!b.Profile.Grants(mark) || !b.exemptState().down.HasFreeSignalling(p.now())):
		p.deliver(b, remarked(f, p.links.Topology.ExemptionOf(f.Packet.Source)))
	case b.Profile.Grants(mark):
		p.deliverExempt(b, in, f)
	default:
		p.deliver(b, remarked(f, session.Charged))
	}
}
