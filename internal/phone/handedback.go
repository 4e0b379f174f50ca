package phone

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gNB hands back the downlink that a UE has left behind. Its edge takes such a packet off the bill if that is still unproven, and the
// edge that has the UE counts it anew as it sends it. So whatever loses it on the way, nobody pays. spec/handbacks.pml is the model.
//
// It travels and waits as the body of a record does. It has no number by which a copy could be known, so none is ever made.

// HandedBack is such a packet.
type HandedBack struct {
	Network session.Network
	From    session.Address // the sender's, as the counts name it
	Voice   bool            // it was on the voice flow
	Billed  bool            // it is still on the bill, since the gNB had answered for it, or it costs nothing
	Packet  []byte          // as it was on N3
}

// handedBackForm begins no record's body.
const handedBackForm = 0xff

// Code implements wire.Coder.
func (h *HandedBack) Code(c *wire.Codec) {
	wire.Int(c, &h.Network)
	wire.Int(c, &h.From)
	c.Flags(&h.Voice, &h.Billed)
	c.Bytes(&h.Packet)
}

// Body returns it in the form that TakeForwarded takes.
func (h *HandedBack) Body() []byte { return wire.Append([]byte{handedBackForm}, h) }

func isHandedBack(body []byte) bool { return len(body) > 0 && body[0] == handedBackForm }

// HandedBackIn undoes Body. It reports false for any other body.
func HandedBackIn(body []byte) (_ *HandedBack, ok bool) {
	if !isHandedBack(body) {
		return nil, false
	}
	h := new(HandedBack)
	return h, wire.Decode(body[1:], h) == nil && h.Network < session.NetworkCount
}

// Charges reports whether such a packet is on its phone's bill once it has been sent again.
func (b *Beam) Charges(i Index, h *HandedBack) bool {
	return !h.Billed || b.phone(i).exemptionOf(h.From) == session.Charged
}

// keepHandedBack puts one ahead of the packets that no gNB has had, which are younger.
func (k *kept) keepHandedBack(body []byte) {
	at := slices.IndexFunc(k.bodies, func(b []byte) bool { return !isHandedBack(b) })
	last := len(k.bodies)
	if k.keep(body); at >= 0 && len(k.bodies) > last {
		k.bodies = slices.Insert(k.bodies[:last], at, k.bodies[last])
	}
}

// dropHandedBack follows their being passed on.
func (k *kept) dropHandedBack() {
	for len(k.bodies) > 0 && isHandedBack(k.bodies[0]) {
		k.bodies, k.bytes = k.bodies[1:], k.bytes-len(k.bodies[0])
	}
}

func (p *phone) takeHandedBack(h *HandedBack, body []byte) {
	r, profile := p.relayed, &p.wallet.profile
	switch {
	case r.frozen:
		p.relay.Forward(p.index, body)
	case profile.Barred && p.exemptionOf(h.From) == session.Charged:
	case h.Billed && p.relay.Redeliver(p.index, h):
	case !h.Billed && p.state == served && p.reportWindow.excludes(p.now, p.node): // kept, it would stop the reports that end that
	case h.Billed || !p.mayCountAgain(h):
		if r.keepHandedBack(body); p.state == served {
			p.tellOfWaiting(h.Network)
		}
	case p.cfg.Topology.AnchorOf(h.From) != 0 && (p.flows == nil || p.latestReceiptFrom(h.From) == nil): // it has forgotten the sender, who would not pay
	case !profile.Service.Data && (!h.Voice || !profile.Service.Voice) || !p.wallet.affords(p, len(h.Packet)):
	case p.relay.Redeliver(p.index, h):
		p.countAgain(h)
	default:
		r.keepHandedBack(body)
	}
}

// mayCountAgain reports false for a packet that must wait, as any other would.
func (p *phone) mayCountAgain(h *HandedBack) bool {
	isServed := p.state == served || h.Voice && p.takesEarly()
	return isServed && !p.relayed.holding.Has(h.Network) && !p.mayHaveLeft() && p.wallet.fitsSlice(p, len(h.Packet))
}

// countAgain undoes WriteOffPacket.
func (p *phone) countAgain(h *HandedBack) {
	class, bytes := frame.Data, len(h.Packet)
	if h.Voice {
		class = frame.Voice
	}
	p.active()
	p.noteBooks()
	p.reportWindow.take(p.now, p.node)
	proofs := p.presentRound(nil, bytes)
	if receipt := p.latestReceiptFrom(h.From); receipt != nil {
		p.usage.count(p, &receipt, receipt.Count, bytes)
		p.noteUnproven(receipt, proofs)
	}
	p.countDownlink(class, 0, bytes, proofs)
}
