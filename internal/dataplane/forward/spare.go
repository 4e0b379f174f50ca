package forward

import (
	"slices"

	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// In a handover a packet may have spare copies, and one of them may reach the phone
// in its place. Only the original is ever metered, so no disagreement among replicas
// or cores can bill it twice. The functions here see that it is metered once.

// sendSpare reports whether a spare may go to the phone, and sets its bytes aside for the original.
func (b *bearer) sendSpare(n session.Number, ip session.Packet) bool {
	if b.spares == maxRepeats || b.refused(n) || !b.entitled(ip) || !b.affords(len(ip)) {
		return false
	}
	b.spares++
	b.setAside += uint32(len(ip))
	b.spared.First(n)
	return true
}

// meterOriginal meters a packet that the phone has had as a spare, and reports whether this is one.
// The profile was applied to the spare, so it is not applied again.
func (p *Path) meterOriginal(b *bearer, n session.Number, ip session.Packet) bool {
	if !b.spared.Take(n) {
		return false
	}
	b.spares -= min(b.spares, 1)
	b.setAside -= min(b.setAside, uint32(len(ip)))
	p.charge(b, down, uint64(len(ip)))
	return true
}

// reportFenced follows the rejection of a former owner's frame, or a barred phone's. If that was the
// original of a packet for another phone, the sender's repeat may get there as a spare.
func (p *Path) reportFenced(r *route, from session.ShardID, f *frame) {
	if len(f.ip) == 0 || f.spare || !session.Same(f.ticket, r.TicketKey.Ticket(f.Epoch, from)) {
		return
	}
	if other := p.topology.AnchorOf(f.ip.Destination()); other != 0 {
		p.send(p.pick(other, f.ip.Destination()), &frame{kind: kindFenced, number: f.number, ip: f.ip})
	}
}

// routeFenced is the step at the receiver's anchor.
func (p *Path) routeFenced(f *frame) {
	if r := p.routes.at(f.ip.Destination()); r != nil && r.Owner != 0 {
		f.Ref = session.Ref{ID: r.ID, Epoch: r.Epoch}
		p.send(p.pick(r.Owner, r.Address), f)
	}
}

// takeFenced follows the spare, which may have been sent, passed on or kept, or may be yet to come.
func (p *Path) takeFenced(b *bearer, f *frame) {
	switch {
	case p.meterOriginal(b, f.number, f.ip):
	case b.Phase == serving.Released:
		f.Epoch = b.Grant.Epoch
		p.send(p.pick(b.Grant.Target, b.Address), f)
	case !b.promoteKept(f.number):
		b.refuse(f.number)
	}
}

// promoteKept makes a kept spare the original, and reports whether there was one.
func (b *bearer) promoteKept(n session.Number) bool {
	if b.transit == nil {
		return false
	}
	i := slices.IndexFunc(b.kept, func(k kept) bool { return k.uplink == 0 && k.number == n })
	if i >= 0 {
		b.kept[i].spare = false
	}
	return i >= 0
}
