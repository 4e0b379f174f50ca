package phone

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone pays for what it takes, and no firewall stands between two phones. So it takes only so much from all
// that it has not answered: it cannot tell a new stranger from one that has attached again. It then has its replicas drop the rest, or it would seem to deny what they send.

// greetingBytes are taken from a session however much others have sent, so that a flood keeps no caller out.
const greetingBytes = 4096

// acquaintance is what a phone has had from the session at one address.
type acquaintance struct {
	session   uint64            // zero until it has sent something
	answered  frame.Incarnation // the session that the phone has last sent to, which may be a later one
	bytes     uint64            // taken, or sent in rebuffs, while it was unanswered
	shunnedAt mono.Time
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

// owe counts bytes that a session has cost while it was unanswered.
func (ss *sources) owe(a *acquaintance, bytes uint64) {
	a.bytes += bytes
	ss.unanswered += bytes
}

// settle reports whether a session has been answered, and if so forgets what it had cost until then.
func (ss *sources) settle(a *acquaintance, id uint64) bool {
	if !a.answered.SameReceiver(frame.PhoneIncarnation(session.ID(id), 0)) {
		return false
	}
	if id == a.session {
		ss.unanswered, a.bytes = ss.unanswered-a.bytes, 0
	}
	return true
}

// sentTo notes a packet for another phone. Data takes only one leg, so the other's replica is told to shun nobody at that address.
func (b *Beam) sentTo(p *phone, ip session.Packet, to frame.Incarnation) {
	ss := &p.flows.sources
	a := ss.phones.at(ip.Destination())
	if ip.Rebuff() { // its kernel sent that unasked, and it pays for it too
		ss.owe(a, uint64(len(ip)))
		return
	}
	a.answered = to
	ss.settle(a, a.session)
	if a.shunnedAt != 0 {
		a.shunnedAt = 0
		b.sendNote(p, ip.Destination(), 0, true, &frame.Shun{})
	}
}

// welcomes reports whether the phone takes the first copy of a packet from another phone.
func (b *Beam) welcomes(p *phone, origin *frame.Origin, packet *frame.Packet) bool {
	ss := &p.flows.sources
	a := ss.phones.at(packet.Source)
	if a.session != 0 && a.session < origin.ID { // the address has a new session
		*a = acquaintance{answered: a.answered}
	}
	a.session = max(a.session, origin.ID)
	if ss.settle(a, origin.ID) {
		return true
	}
	size, most := uint64(packet.Size), p.profile.Service.MostUnanswered()
	if ss.unanswered+size <= most || a.bytes+size <= min(greetingBytes, most) {
		ss.owe(a, size)
		return true
	}
	if b.now.Sub(a.shunnedAt) >= flow.AskEvery {
		a.shunnedAt = b.now
		b.sendNote(p, packet.Source, 0, packet.Class == frame.Voice, &frame.Shun{Session: origin.ID})
	}
	return false
}
