package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// A phone neither pays for nor counts its traffic with the free and emergency destinations of its federation file.
// It marks what it sends them, so that the gateway does not count that either.

// locateEvery is how often a phone that is using the emergency service names its cell.
const locateEvery = time.Second

// nameCentreEvery is how often one that has lately used it names the centre.
const nameCentreEvery = 4 * time.Second

// exempt is the part of a phone's flows that only such packets need.
type exempt struct {
	rates        meter.ExemptRates
	locatedAt    mono.Time
	locatedUnder session.Epoch
	centre       session.Address // that it last sent to
	namedAt      mono.Time
	namedUnder   session.Epoch
}

// code keeps the phone's last use of the emergency service, and its free signalling. The other rates begin anew, as the next core's do.
func (x *exempt) code(c *stateCoder) {
	c.Time(&x.locatedAt)
	wire.Int(c.Codec, &x.centre)
	c.Time((*mono.Time)(&x.rates[session.Signalling-1]))
}

// noteCentre precedes each packet for an emergency destination.
func (p *phone) noteCentre(centre session.Address) {
	x := p.flows.exemptState()
	x.centre, x.namedAt, x.namedUnder = centre, p.now, p.epoch
	p.wake(p.now.Add(nameCentreEvery))
}

// stepCentre has the phone's replicas, which may know of no call, keep the way open for the centre to call back.
func (p *phone) stepCentre() {
	if p.state != served || p.flows == nil || p.flows.exempt == nil {
		return
	}
	x := p.flows.exempt
	if x.centre == 0 || p.now.Sub(x.locatedAt) >= session.CallBackWithin {
		return
	}
	if x.namedUnder != p.epoch || p.now.Sub(x.namedAt) >= nameCentreEvery {
		x.namedAt, x.namedUnder = p.now, p.epoch
		p.sendNote(x.centre, 0, true, &frame.Use{To: p.incarnation()})
	}
	p.wake(x.namedAt.Add(nameCentreEvery))
}

// exemptionOf returns the exemption that a phone has for its traffic with an address.
func (p *phone) exemptionOf(far session.Address) session.Exemption {
	if e := p.cfg.Topology.ExemptionOf(far); p.wallet.profile.Grants(e) {
		return e
	}
	return session.Charged
}

// signalsFree reports whether a packet is signalling, and the phone may send more of that for nothing.
func (p *phone) signalsFree(ip session.Packet) bool {
	granted := p.wallet.profile.Grants(session.Signalling) && !p.cfg.ForEmergency
	return granted && p.cfg.Topology.IsSignalling(ip.Tagged(), ip.Voice(), ip.Destination()) && p.active().exemptState().rates.HasFreeSignalling(p.now)
}

// takesFree reports whether a packet of the downlink costs the phone nothing.
func (p *phone) takesFree(packet *frame.Packet) bool {
	return packet.Exemption() == session.Signalling && p.wallet.profile.Grants(session.Signalling) || p.exemptionOf(packet.Source) != session.Charged
}

// maySendExempt is maySend for a packet that costs nothing.
func (p *phone) maySendExempt(to *flow.Flow, class frame.Class, bytes int, e session.Exemption) bool {
	x := p.flows.exemptState()
	if p.wallet.final || !x.rates.AllowsPhone(p.now, e, class, bytes) {
		return false
	}
	p.wallet.flowAccountOf(p, to) // the gateway's Acks show that it lives, and are taken only for a flow that has books
	if e == session.Emergency {
		p.sayEmergency()
	}
	return true
}

func (f *flows) exemptState() *exempt {
	if f.exempt == nil {
		f.exempt = &exempt{}
	}
	return f.exempt
}

// sayEmergency goes with each packet for an emergency destination, even one that must wait for its gateway's name.
func (p *phone) sayEmergency() {
	x := p.flows.exemptState()
	due := x.locatedUnder != p.epoch || p.now.Sub(x.locatedAt) >= locateEvery
	if due && p.state == served && p.away == 0 && p.now >= p.deafUntil {
		x.locatedAt, x.locatedUnder = p.now, p.epoch
		p.signalLegs(true, &radio.Locate{Cell: p.cell})
	}
}

// InEmergency reports whether a phone has lately sent to an emergency destination.
func (b *Beam) InEmergency(now mono.Time, i Index) bool {
	p := b.at(now, i)
	return p.inEmergency()
}

func (p *phone) inEmergency() bool {
	if p.flows == nil {
		return false
	}
	x := p.flows.exempt
	return x != nil && x.locatedAt != 0 && p.now.Sub(x.locatedAt) < session.EmergencyLasts
}

// Locate says which cell a phone is in now.
func (b *Beam) Locate(i Index, cell session.Cell) { b.phone(i).cell = cell }
