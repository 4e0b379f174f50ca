package phone

import (
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
)

// maySend pays for a packet that is about to be numbered in a flow, and reports whether it could.
func (b *Beam) maySend(p *phone, to *flow.Flow, ip session.Packet) bool {
	if !b.pay(p, len(ip)) {
		return false
	}
	if to.To.Phone() {
		b.count(p, &p.flows.sentToPhones, session.Count{Account: session.Account{Session: p.id}, Kind: session.SentToPhones}, len(ip))
	}
	return true
}

// mayRepeat reports whether a packet is paid for. If this copy is the first to arrive, it is billed to the present balance.
func (b *Beam) mayRepeat(p *phone, s *sent) bool {
	if s.credit != p.profile.CreditVersion && !b.pay(p, s.packet.Size) {
		return false
	}
	s.credit = p.profile.CreditVersion
	return true
}
