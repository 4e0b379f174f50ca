package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A relayed phone's downlink is billed when its edge sends it to a gNB. While there is no tunnel for it, the phone keeps the records as they
// came. It has not taken them, so they are not counted, and no report acknowledges them. They can be taken later, here or at the next edge.

// maxKeptBytes is what a replica sends to a new phone before it waits for an acknowledgement. Further records are dropped.
const maxKeptBytes = 256 << 10

// kept is the downlink that a relayed phone has put aside.
type kept struct {
	holding       session.Networks // for which its edge has no tunnel
	told          session.Networks // of which the edge knows that there are packets
	sharesAddress bool             // its UE has an emergency session with its usual address
	taking        bool             // some are yet to be taken, though bodies is empty
	bodies        [][]byte
	bytes         int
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
func (b *Beam) Hold(i Index) { b.phone(i).relayed.holding = session.AllNetworks }

// Release delivers what a relayed phone has kept of some networks, and all that follows, and holds the others'.
// One that is between cores does so when it arrives: but see takesEarly.
func (b *Beam) Release(now mono.Time, i Index, which session.Networks) {
	p := b.at(now, i)
	p.relayed.holding, p.relayed.told = session.AllNetworks&^which, p.relayed.told&^which
	p.takeKept()
}

// Waiting returns the networks of which a relayed phone keeps packets.
func (b *Beam) Waiting(i Index) session.Networks { return b.phone(i).relayed.told }

// Kept returns the bodies of the records that a relayed phone keeps, for TakeForwarded. It changes nothing, so a Relay may call it.
func (b *Beam) Kept(i Index) [][]byte { return b.phone(i).relayed.bodies }

// Discard drops the packets that a relayed phone has kept of some networks. For all networks, it drops notes too.
func (b *Beam) Discard(i Index, which session.Networks) {
	p := b.phone(i)
	k, bodies := &p.relayed.kept, p.relayed.bodies
	k.bodies, k.bytes, k.told = nil, 0, k.told&^which
	if which == session.AllNetworks {
		return
	}
	for _, body := range bodies {
		var (
			origin frame.Origin
			packet frame.Packet
		)
		h, stays := HandedBackIn(body)
		if stays = stays && !which.Has(h.Network); packet.Parse(origin.Parse(body)) {
			n, ok := p.networkOf(packet.Tagged(), packet.Source)
			stays = packet.Note() || ok && !which.Has(n)
		}
		if stays {
			k.bodies, k.bytes = append(k.bodies, body), k.bytes+len(body)
		}
	}
}

// DropKeptVoice drops the frames that a relayed phone has kept, and returns how many other packets it keeps.
func (b *Beam) DropKeptVoice(i Index) (left int) {
	k := &b.phone(i).relayed.kept
	k.bodies = slices.DeleteFunc(k.bodies, func(body []byte) bool {
		var (
			origin frame.Origin
			packet frame.Packet
		)
		isVoice := packet.Parse(origin.Parse(body)) && !packet.Note() && packet.Class == frame.Voice
		if isVoice {
			k.bytes -= len(body)
		}
		return isVoice
	})
	return len(k.bodies)
}

// ShareAddress says whether a relayed phone's UE has an emergency session with its usual address. That then has the emergency destinations' packets.
func (b *Beam) ShareAddress(i Index, shares bool) { b.phone(i).relayed.sharesAddress = shares }

// Delivery returns the network of the packet that the Observer is being given, and whether its relayed phone pays for it.
func (b *Beam) Delivery(ip session.Packet) (n session.Network, paid bool) {
	p := b.delivering
	if p.inInterval {
		return p.flows.interval.network, true
	}
	n, _ = p.networkOf(ip.Tagged(), ip.Source()) // or it would not have taken it
	return n, b.unwritten.packets[0].paid
}

// networkOf returns the network of a packet for the phone. It reports false for one that the phone may not take.
func (p *phone) networkOf(tagged bool, source session.Address) (session.Network, bool) {
	shares := p.relayed != nil && p.relayed.sharesAddress
	switch t := p.cfg.Topology; {
	case tagged:
		n, ok := t.NetworkFacing(source)
		return n, ok && p.relayed != nil && (n == session.SOS || !p.cfg.ForEmergency)
	case !shares && !p.cfg.ForEmergency:
		return session.Internet, true
	case t.ExemptionOf(source) != session.Emergency:
		return session.Internet, !p.cfg.ForEmergency
	case shares:
		return session.SOS, true
	}
	return session.Internet, true
}

// TakeForwarded takes a record's body that came for the phone at its last edge.
func (b *Beam) TakeForwarded(now mono.Time, i Index, body []byte) { b.at(now, i).takeForwarded(body) }

func (p *phone) takeForwarded(body []byte) {
	switch h, isHandedBack := HandedBackIn(body); {
	case isHandedBack:
		p.takeHandedBack(h, body)
	case p.relayed.frozen:
		p.passOn(body)
	case p.state == served && !p.stillAllows(body):
	case p.state == served:
		p.takePacket(Stamp{p.node, p.epoch, p.wallet.profile.Version}, false, body)
	case !p.takeEarly(body):
		p.relayed.keep(body)
	}
}

// stillAllows reports whether the present profile allows a record, which may have waited since before a bar or a change of plan.
func (p *phone) stillAllows(body []byte) bool {
	profile := &p.wallet.profile
	if !profile.Barred && profile.Service.Data {
		return true
	}
	var (
		origin frame.Origin
		packet frame.Packet
	)
	switch {
	case !packet.Parse(origin.Parse(body)):
		return false
	case packet.Note() || p.takesFree(&packet):
		return true
	}
	ofACall := packet.Class == frame.Voice || session.Packet(packet.Unpack(&p.unpacked)).CallSignalling()
	return ofACall && profile.Service.Voice && !profile.Barred
}

// takesEarly reports whether a phone that has been committed may deliver forwarded voice before its new core has answered. Its
// source has frozen and has handed over the last state, so no other edge can take those frames, and the old core has allowed them.
// That is not enough if the new core has a later profile, which may be a bar.
func (p *phone) takesEarly() bool {
	r := p.relayed
	committed := p.state == moving && !r.blind && !r.frozen && !p.mayHaveLeft() && r.grantVersion <= p.wallet.profile.Version
	return committed && r.holding != session.AllNetworks && !p.barred && p.inCall(p.now) && p.now.Sub(p.leftAt) < recentFor && !p.reportWindow.excludes(p.now, p.node)
}

// takeEarly takes a record if it is such voice, and reports whether it has.
func (p *phone) takeEarly(body []byte) bool {
	var (
		origin frame.Origin
		packet frame.Packet
	)
	if !p.takesEarly() || !packet.Parse(origin.Parse(body)) || packet.Note() || packet.Class != frame.Voice {
		return false
	}
	if n, _ := p.networkOf(packet.Tagged(), packet.Source); p.relayed.holding.Has(n) {
		return false
	}
	p.takeIfFirst(Stamp{p.node, p.epoch, p.wallet.profile.Version}, &origin, &packet)
	return true
}

// takeKept offers a served phone its kept records again. While its downlink is held, it keeps the packets among them.
func (p *phone) takeKept() {
	if !p.keepsDownlink() || p.relayed.frozen || p.state != served && !p.takesEarly() {
		return
	}
	bodies := p.relayed.bodies
	p.relayed.bodies, p.relayed.bytes, p.relayed.taking = nil, 0, true
	for _, body := range bodies {
		p.takeForwarded(body)
	}
	p.relayed.taking = false
}

// holdsPacket keeps a packet if the downlink is held, and reports whether it is. A copy of one that has been taken pages nobody.
func (p *phone) holdsPacket(origin *frame.Origin, packet *frame.Packet, body []byte) bool {
	r := p.relayed
	// Two edges could spend its credit, or bill its sender. One that has a last state could take the same packet.
	contested := p.mayHaveLeft() && (p.wallet.profile.Prepaid || origin.Phone() || r.lead.counts)
	n, allowed := p.networkOf(packet.Tagged(), packet.Source)
	if r == nil || !r.holding.Has(n) && !contested && (packet.Exempt() || p.wallet.fitsSlice(p, packet.Size)) {
		return false
	}
	s := p.sourceOf(origin, packet)
	if s == nil || !allowed || s.Judge(origin.Epoch, packet) != flow.First {
		return true
	}
	r.keep(body)
	p.tellOfWaiting(n)
	return true
}

// tellOfWaiting follows the keeping of a packet.
func (p *phone) tellOfWaiting(n session.Network) {
	if r := p.relayed; r.holding.Has(n) && !r.told.Has(n) {
		r.told |= n.Set()
		p.relay.Waiting(p.index)
	}
}
