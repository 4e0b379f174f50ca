package phone

import (
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// maySend pays for a packet that is about to be numbered in a flow, and reports whether it could.
func (b *Beam) maySend(p *phone, to *flow.Flow, class frame.Class, ip session.Packet, e session.Exemption) bool {
	if e != session.Charged {
		return b.maySendExempt(p, to, class, len(ip), e)
	}
	bytes, pace := len(ip), p.flows.pace
	if !p.flows.pace.Allows(b.now, &p.profile.Service, class, ip) {
		return false
	}
	if !b.pay(p, to, class, bytes) {
		p.flows.pace = pace // what is not sent uses none of the plan's rate
		return false
	}
	if p.profile.Prepaid {
		b.noteBooks(p)
	}
	if to.To.Phone() {
		b.count(p, &p.flows.sentToPhones, session.Count{Account: session.Account{Session: p.id}, Kind: session.SentToPhones, Receiver: uint64(p.branch())}, bytes)
	}
	return true
}

// planTakesForVoice judges a marked packet, under a plan that has its own say in what voice is.
func (b *Beam) planTakesForVoice(p *phone, ip session.Packet) bool {
	plan := &p.profile.Service
	return b.cfg.Topology.CarriesVoice(plan, ip.Destination()) && p.flows.pace.IsVoice(b.now, plan, len(ip))
}

// mayRepeat reports whether a packet is paid for, and not given up. If this copy is the first to arrive, it is billed to the present balance.
func (b *Beam) mayRepeat(p *phone, s *sent) bool {
	packet := &s.packet
	if packet.Number <= s.flow.Closed[packet.Class] || s.credit != p.profile.CreditVersion && !packet.Exempt() && !b.pay(p, s.flow, packet.Class, packet.Size) {
		return false
	}
	s.credit = p.profile.CreditVersion
	return true
}
