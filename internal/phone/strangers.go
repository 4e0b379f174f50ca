package phone

import (
	"cmp"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

// A phone pays for what it takes, and anybody can send to it. So it pays for only so much from strangers: the phones and
// hosts that it has not answered, all together, since it cannot tell a new one from one that has another session or address.
// Past that limit it takes a greeting free, so that it can still be called, and has its replicas drop the rest: see guests.go.
// Otherwise it would seem to deny what they send.

// strangerFilter judges each packet of a session by whether the phone has answered its sender.
//
// Invariant: unanswered never rises above the plan's limit, however many strangers there are.
type strangerFilter struct {
	hosts      hosts
	phones     acquaintances
	unanswered uint64 // what strangers have cost the phone, those that are forgotten too
}

// filterHost is all that a strangerFilter needs of its phone.
type filterHost interface {
	noteSender
	clock() mono.Time
	mostUnanswered() uint64
	filterChanged()
	filterChangesOn()
	exemptionOf(far session.Address) session.Exemption
	takesFree(packet *frame.Packet) bool
}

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
	return s.paid+s.greeted+uint64(packet.Size) <= meter.GreetingBytes
}

func (s *stranger) shunIsDue(now mono.Time) bool { return now.Sub(s.shunnedAt) >= flow.AskEvery }

// acquaintance is what a phone has had from the session at another phone's address.
type acquaintance struct {
	stranger
	session  uint64            // zero until it has sent something
	answered frame.Incarnation // the session that the phone has last sent to, which may be a later one
	usedAt   mono.Time
}

// A phone remembers at least the keptAcquaintances that it has answered and last had traffic with, and at most maxAcquaintances.
const keptAcquaintances, maxAcquaintances = 3072, 4096

// acquaintances has an entry for each phone that packets have lately passed to or from.
type acquaintances map[session.Address]*acquaintance

// at precedes each packet to or from an address.
func (all *acquaintances) at(now mono.Time, address session.Address) *acquaintance {
	a := (*all)[address]
	if a == nil {
		a = &acquaintance{}
		if *all == nil {
			*all = acquaintances{}
		}
		if len(*all) >= maxAcquaintances {
			all.forgetOldest()
		}
		(*all)[address] = a
	}
	a.usedAt = now
	return a
}

// forgetOldest makes room. Strangers go first, and what they have cost stays in the sum. A guest that goes is a stranger until it is answered again.
func (all *acquaintances) forgetOldest() {
	var strangers, guests []session.Address
	for address, a := range *all {
		if a.answered == 0 {
			strangers = append(strangers, address)
		} else {
			guests = append(guests, address)
		}
	}
	newestFirst := func(a, b session.Address) int {
		return cmp.Or(cmp.Compare((*all)[b].usedAt, (*all)[a].usedAt), cmp.Compare(a, b))
	}
	slices.SortFunc(guests, newestFirst)
	slices.SortFunc(strangers, newestFirst)
	for _, address := range append(guests, strangers...)[keptAcquaintances:] {
		delete(*all, address)
	}
}

// charge counts bytes against the plan's limit on strangers, and reports whether they fit.
func (sf *strangerFilter) charge(host filterHost, s *stranger, class frame.Class, bytes int) bool {
	if sf.unanswered+uint64(bytes) > host.mostUnanswered() {
		return false
	}
	if class == frame.Voice && s.paid > 0 {
		host.filterChangesOn()
	} else {
		host.filterChanged()
	}
	s.paid += uint64(bytes)
	sf.unanswered += uint64(bytes)
	return true
}

// spent reports whether the limit has no room for a large packet.
func (sf *strangerFilter) spent(host filterHost) bool {
	return sf.unanswered+session.MTU > host.mostUnanswered()
}

// forgive takes what a sender had cost out of that count, once it has been answered.
func (sf *strangerFilter) forgive(s *stranger) {
	sf.unanswered -= s.paid
	s.paid = 0
}

// settle reports whether a session has been answered, and if so forgives it.
func (sf *strangerFilter) settle(a *acquaintance, id uint64) bool {
	if !a.answered.SameReceiver(frame.PhoneIncarnation(session.ID(id), 0)) {
		return false
	}
	if id == a.session {
		sf.forgive(&a.stranger)
	}
	return true
}

// mayAnswer precedes each packet that the phone sends. It reports false only for a refusal or an echo that the
// phone's kernel has sent a stranger unasked, if that is past the limit.
func (sf *strangerFilter) mayAnswer(host filterHost, ip session.Packet, to frame.Incarnation) bool {
	if !to.Phone() {
		return sf.mayAnswerHost(host, ip)
	}
	a := sf.phones.at(host.clock(), ip.Destination())
	if ip.Automatic() {
		return sf.settle(a, a.session) || sf.charge(host, &a.stranger, frame.Data, len(ip))
	}
	if a.answered != to {
		a.answered = to
		host.filterChanged()
	}
	sf.settle(a, a.session)
	sf.readmit(host, &a.stranger, ip.Destination())
	return true
}

// welcomes judges the first copy of a packet.
func (sf *strangerFilter) welcomes(host filterHost, origin *frame.Origin, packet *frame.Packet, ip session.Packet) welcome {
	if !origin.Phone() {
		return sf.welcomesHost(host, origin, packet, ip)
	}
	a := sf.phones.at(host.clock(), packet.Source)
	if a.session != 0 && a.session < origin.ID { // the address has a new session
		*a = acquaintance{answered: a.answered}
	}
	a.session = max(a.session, origin.ID)
	switch {
	case sf.settle(a, origin.ID) || sf.charge(host, &a.stranger, packet.Class, packet.Size):
		return takenPaid
	case a.greets(packet):
		a.greeted += uint64(packet.Size)
		return takenFree
	}
	sf.turnAway(host, &a.stranger, origin, packet)
	return turnedAway
}

// isTalkingTo reports whether plain voice with a far end would change nothing in the filter, and be paid for. It counts as a use of that one.
func (sf *strangerFilter) isTalkingTo(now mono.Time, far session.Address, to frame.Incarnation, from *frame.Origin) bool {
	if !to.Phone() {
		return !from.Phone() && sf.hosts.answered(now, flow.HostSender(far))
	}
	a := sf.phones.at(now, far)
	return from.Phone() && a.answered == to && a.session == from.ID && a.shunnedAt == 0 && sf.settle(a, from.ID)
}

// turnAway asks the replicas that carry a packet to send no more from its sender.
func (sf *strangerFilter) turnAway(host filterHost, s *stranger, origin *frame.Origin, packet *frame.Packet) {
	now := host.clock()
	if s.shunIsDue(now) {
		s.shunnedAt = now
		host.sendNote(packet.Source, 0, packet.Class == frame.Voice, &frame.Shun{Session: origin.ID})
	}
}

// readmit undoes turnAway. A replica does so by itself when it carries an answer, but data takes only one leg.
func (sf *strangerFilter) readmit(host filterHost, s *stranger, address session.Address) {
	if s.shunnedAt != 0 {
		s.shunnedAt = 0
		host.sendNote(address, 0, true, &frame.Shun{})
	}
}
