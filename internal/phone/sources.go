package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone can forget no flow of its present epoch without the risk of taking a packet twice, and only its home can
// give it another epoch. So it refuses no flow for lack of room. What it keeps is bounded as a gateway's is: by the pools.
//
// A relayed phone is the exception, since its edge codes all its flows in one step, while other UEs' calls wait. One that is full
// begins no flow from a phone until it can forget another, and asks for a new epoch if that is what this takes.
const (
	// Past fewSources flows from gateways, or from phones, each new one displaces one of an earlier epoch that has been quiet for sourceIdle.
	fewSources = 64
	sourceIdle = 10 * time.Second
	// A relayed phone is full with mostSources flows from phones, or as many counts that are not saved. The last
	// sourcesForGuests of those are only for phones that it has sent to, so that strangers cannot end its calls.
	mostSources, sourcesForGuests = 2048, 256
)

// sources is a phone's end of the flows to its session.
//
// Invariant: a flow that has been forgotten never begins again, so no packet is taken twice.
type sources struct {
	fromGateways []*source
	fromPhones   []*source
	lives        flow.Lives
	byAddress    map[session.Address]senders // of fromPhones
}

// senders is the flows from one address.
type senders struct {
	flows     []*source
	forgotten uint64 // no flow begins for a session up to this one
}

// all visits every flow, those from gateways first.
func (ss *sources) all(yield func(*source) bool) {
	for _, list := range [...][]*source{ss.fromGateways, ss.fromPhones} {
		for _, s := range list {
			if !yield(s) {
				return
			}
		}
	}
}

// incarnation returns what senders are to stamp their packets with.
func (p *phone) incarnation() frame.Incarnation { return frame.PhoneIncarnation(p.id, p.epoch) }

// sourceOf returns the flow that a packet belongs to, which it begins if it may. It returns nil if the phone must not take the packet.
// Call keepSources before the flow is changed.
func (p *phone) sourceOf(origin *frame.Origin, packet *frame.Packet) *source {
	f := p.active()
	own, fenced := f.sources.find(origin, packet.Source, packet.Receiver)
	switch {
	case own != nil || fenced:
		return own
	case origin.Phone() && origin.ID <= f.sources.byAddress[packet.Source].forgotten:
		return nil
	case !f.sources.lives.Begins(packet.Receiver, p.incarnation()):
		p.sendNote(packet.Source, 0, false, &frame.Use{Ask: frame.Ask{Instead: packet.Receiver}, To: p.incarnation()})
		if packet.Closes() && f.sources.lives.Forgot(packet.Receiver, p.incarnation()) { // only the sender's home still has the count
			p.sendNote(packet.Source, 0, false, &frame.Gone{Receiver: packet.Receiver})
		}
		return nil
	case origin.Phone() && p.relayed != nil && !p.hasRoomFor(packet.Source):
		p.refusedFlows++
		return nil
	}
	own = &source{Inbound: flow.Inbound{Origin: origin.ID, Receiver: packet.Receiver}, begunAt: p.now}
	if origin.Phone() {
		own.address = packet.Source
		f.uplink.Doubt(packet.Source, frame.PhoneIncarnation(session.ID(origin.ID), origin.Epoch))
	}
	f.sources.begin(p.now, own, p.incarnation())
	p.noteFlow(own)
	return own
}

// hasRoomFor reports whether a relayed phone may begin a flow from another phone.
func (p *phone) hasRoomFor(sender session.Address) bool {
	f, most := p.flows, mostSources
	if a := f.filter.phones[sender]; a == nil || a.answered == 0 {
		most -= sourcesForGuests
	}
	if len(p.usage.counts) >= most {
		return false
	}
	if len(f.sources.fromPhones) < most {
		return true
	}
	idlest := idlestOf(p.now, f.sources.fromPhones)
	if idlest != nil && idlest.Receiver.Life() >= p.incarnation().Life() {
		p.renewForRoom()
		return false
	}
	return idlest != nil
}

// renewForRoom asks for an epoch under which the present flows can be forgotten. That takes a moment's silence, so it waits for a call's end.
func (p *phone) renewForRoom() {
	r := p.relayed
	if p.state == served && !r.lent && !p.frozen() && !p.voiceFlows(p.now) && r.renewals.Allows(p.now, time.Second, time.Second) {
		p.askForNewEpoch()
	}
}

// RefusedFlows counts the packets that have been dropped because they would have begun a flow at a phone which has too many.
func (b *Beam) RefusedFlows() uint64 { return b.refusedFlows }

// find returns an origin's flow to a receiver. That is nil if it has not begun, or another from the same address fences it.
func (ss *sources) find(origin *frame.Origin, from session.Address, receiver frame.Incarnation) (own *source, fenced bool) {
	known := ss.fromGateways
	if origin.Phone() {
		known = ss.byAddress[from].flows
	}
	for _, s := range known {
		switch {
		case s.Origin == origin.ID && s.Receiver == receiver:
			own = s
		case origin.Phone() && s.Fences(origin):
			return nil, true
		}
	}
	return own, false
}

// begin adds a flow, and forgets those that it may.
func (ss *sources) begin(now mono.Time, s *source, current frame.Incarnation) {
	list := ss.fromGateways
	if s.address != 0 {
		list = ss.fromPhones
	}
	if idlest := idlestOf(now, list); len(list) >= fewSources && idlest != nil && ss.lives.Forget(idlest.Receiver, current) {
		ss.forget(idlest)
	}
	if s.address != 0 {
		ss.forgetEarlierSessions(s.address)
	}
	ss.add(s)
}

func (ss *sources) add(s *source) {
	if s.address == 0 {
		ss.fromGateways = append(ss.fromGateways, s)
		return
	}
	ss.fromPhones = append(ss.fromPhones, s)
	if ss.byAddress == nil {
		ss.byAddress = map[session.Address]senders{}
	}
	at := ss.byAddress[s.address]
	ss.byAddress[s.address] = senders{append(at.flows, s), at.forgotten}
}

// idlestOf returns the quiet flow of the earliest epoch, or nil.
func idlestOf(now mono.Time, list []*source) (idlest *source) {
	for _, s := range list {
		if now.Sub(max(s.TakenAt, s.begunAt)) >= sourceIdle && (idlest == nil || s.Receiver < idlest.Receiver) {
			idlest = s
		}
	}
	return idlest
}

// forgetEarlierSessions drops the flows from an address that a later session there has long outlived.
func (ss *sources) forgetEarlierSessions(address session.Address) {
	at := ss.byAddress[address]
	if len(at.flows) == 0 {
		return
	}
	latest := slices.MaxFunc(at.flows, func(a, b *source) int { return cmp.Compare(a.TakenAt, b.TakenAt) })
	for _, s := range slices.Clone(at.flows) {
		if s.Origin < latest.Origin && latest.TakenAt.Sub(max(s.TakenAt, s.begunAt)) > flow.ForgetAfter {
			at.forgotten = max(at.forgotten, s.Origin)
			ss.forget(s)
		}
	}
	ss.byAddress[address] = senders{ss.byAddress[address].flows, at.forgotten}
}

func (ss *sources) forget(s *source) {
	is := func(other *source) bool { return other == s }
	if s.address == 0 {
		ss.fromGateways = slices.DeleteFunc(ss.fromGateways, is)
		return
	}
	at := ss.byAddress[s.address]
	ss.fromPhones, ss.byAddress[s.address] = slices.DeleteFunc(ss.fromPhones, is), senders{slices.DeleteFunc(at.flows, is), at.forgotten}
	if at = ss.byAddress[s.address]; len(at.flows) == 0 && at.forgotten == 0 {
		delete(ss.byAddress, s.address)
	}
}

// senderAt returns the incarnation of the phone that has lately sent from an address, or zero.
func (p *phone) senderAt(address session.Address) frame.Incarnation {
	var latest *source
	for _, s := range p.flows.sources.byAddress[address].flows {
		if p.now.Sub(s.TakenAt) < flow.TrustedFor && (latest == nil || s.TakenAt > latest.TakenAt) {
			latest = s
		}
	}
	if latest == nil {
		return 0
	}
	return frame.PhoneIncarnation(session.ID(latest.Origin), latest.Epoch)
}
