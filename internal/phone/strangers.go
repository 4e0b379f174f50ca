package phone

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone pays for what it takes, and anybody can send to it. So it pays for only so much from strangers: the phones and
// hosts that it has not answered, all together, since it cannot tell a new one from one that has another session or address.
// Past that limit it takes a greeting free, so that it can still be called, and has its replicas drop the rest.
// Otherwise it would seem to deny what they send.

// greetingBytes are taken from a stranger however much others have sent.
const greetingBytes = 4096

// welcome is what a phone does with a packet's first copy.
type welcome uint8

const (
	turnedAway welcome = iota
	takenPaid
	takenFree   // its sender pays as usual
	takenExempt // nobody pays, and no report is due
)

// stranger is what a sender has cost a phone while it was unanswered.
type stranger struct {
	paid      uint64 // for its packets, and for the kernel's refusals of them
	greeted   uint64 // bytes taken free
	shunnedAt mono.Time
}

// greets reports whether a packet is within its sender's greeting.
func (s *stranger) greets(packet *frame.Packet) bool {
	return s.paid+s.greeted+uint64(packet.Size) <= greetingBytes
}

// acquaintance is what a phone has had from the session at another phone's address.
type acquaintance struct {
	stranger
	session  uint64            // zero until it has sent something
	answered frame.Incarnation // the session that the phone has last sent to, which may be a later one
}

// acquaintances has an entry for each phone that packets have passed to or from, and ends with the session.
type acquaintances map[session.Address]*acquaintance

func (all *acquaintances) at(address session.Address) *acquaintance {
	a := (*all)[address]
	if a == nil {
		if a = (&acquaintance{}); *all == nil {
			*all = acquaintances{}
		}
		(*all)[address] = a
	}
	return a
}

// charge counts bytes against the plan's limit on strangers, and reports whether they fit.
func (p *phone) charge(s *stranger, bytes int) bool {
	ss := &p.flows.sources
	if ss.unanswered+uint64(bytes) > p.profile.Service.MostUnanswered() {
		return false
	}
	s.paid += uint64(bytes)
	ss.unanswered += uint64(bytes)
	return true
}

// forgive takes what a sender had cost out of that count, once it has been answered.
func (ss *sources) forgive(s *stranger) {
	ss.unanswered -= s.paid
	s.paid = 0
}

// settle reports whether a session has been answered, and if so forgives it.
func (ss *sources) settle(a *acquaintance, id uint64) bool {
	if !a.answered.SameReceiver(frame.PhoneIncarnation(session.ID(id), 0)) {
		return false
	}
	if id == a.session {
		ss.forgive(&a.stranger)
	}
	return true
}

// mayAnswer precedes each packet that the phone sends. It reports false only for a refusal that the
// phone's kernel has sent a stranger unasked, if that is past the limit.
func (b *Beam) mayAnswer(p *phone, ip session.Packet, to frame.Incarnation) bool {
	if !to.Phone() {
		return b.mayAnswerHost(p, ip)
	}
	ss := &p.flows.sources
	a := ss.phones.at(ip.Destination())
	if ip.Rebuff() {
		return ss.settle(a, a.session) || p.charge(&a.stranger, len(ip))
	}
	a.answered = to
	ss.settle(a, a.session)
	b.readmit(p, &a.stranger, ip.Destination())
	return true
}

// welcomes judges the first copy of a packet.
func (b *Beam) welcomes(p *phone, origin *frame.Origin, packet *frame.Packet) welcome {
	if !origin.Phone() {
		return b.welcomesHost(p, origin, packet)
	}
	ss := &p.flows.sources
	a := ss.phones.at(packet.Source)
	if a.session != 0 && a.session < origin.ID { // the address has a new session
		*a = acquaintance{answered: a.answered}
	}
	a.session = max(a.session, origin.ID)
	switch {
	case ss.settle(a, origin.ID) || p.charge(&a.stranger, packet.Size):
		return takenPaid
	case a.greets(packet):
		a.greeted += uint64(packet.Size)
		return takenFree
	}
	b.turnAway(p, &a.stranger, origin, packet)
	return turnedAway
}

// turnAway asks the replicas that carry a packet to send no more from its sender.
func (b *Beam) turnAway(p *phone, s *stranger, origin *frame.Origin, packet *frame.Packet) {
	if b.now.Sub(s.shunnedAt) >= flow.AskEvery {
		s.shunnedAt = b.now
		b.sendNote(p, packet.Source, 0, packet.Class == frame.Voice, &frame.Shun{Session: origin.ID})
	}
}

// readmit undoes turnAway. A replica does so by itself when it carries an answer, but data takes only one leg.
func (b *Beam) readmit(p *phone, s *stranger, address session.Address) {
	if s.shunnedAt != 0 {
		s.shunnedAt = 0
		b.sendNote(p, address, 0, true, &frame.Shun{})
	}
}
