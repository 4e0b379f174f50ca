package phone

import (
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// maySend pays for a packet that is about to be numbered in a flow, and reports whether it could.
func (p *phone) maySend(to *flow.Flow, class frame.Class, ip session.Packet, e session.Exemption) bool {
	if e != session.Charged {
		return p.maySendExempt(to, class, len(ip), e)
	}
	pace := p.flows.pace
	if !p.flows.pace.Allows(p.now, &p.wallet.profile.Service, class, ip) {
		return false
	}
	if !p.payFor(to, class, len(ip)) {
		p.flows.pace = pace // what is not sent uses none of the plan's rate
		return false
	}
	if ip.Tagged() {
		p.countIMS(imsUplinkTo(to.To), class, len(ip), p.now)
	}
	return true
}

func (p *phone) payFor(to *flow.Flow, class frame.Class, bytes int) bool {
	if !p.wallet.pay(p, to, class, bytes) {
		return false
	}
	if p.wallet.profile.Prepaid {
		p.noteBooks()
	}
	if to.To.Phone() {
		p.usage.count(p, &p.flows.sentToPhones, p.sentToPhonesCount(), bytes)
	}
	return true
}

func (p *phone) sentToPhonesCount() session.Count {
	return session.Count{Account: session.Account{Session: p.id}, Kind: session.SentToPhones, Receiver: uint64(p.branch())}
}

// planTakesForVoice judges a marked packet, under a plan that has its own say in what voice is.
func (p *phone) planTakesForVoice(ip session.Packet) bool {
	plan := &p.wallet.profile.Service
	return p.cfg.Topology.CarriesVoice(plan, ip.Destination()) && p.flows.pace.IsVoice(p.now, plan, len(ip))
}

// mayRepeat reports whether a packet is paid for, and not given up. If this copy is the first to arrive, it is billed to the present account.
func (p *phone) mayRepeat(s *sent) bool {
	packet := &s.packet
	if packet.Number <= s.flow.Closed[packet.Class] {
		return false
	}
	if s.credit != p.wallet.profile.Rating() && !packet.Exempt() {
		if !p.wallet.pay(p, s.flow, packet.Class, packet.Size) {
			return false
		}
		p.wallet.flowAccountOf(p, s.flow).paidTwice += uint64(packet.Size)
	}
	s.credit = p.wallet.profile.Rating()
	return true
}
