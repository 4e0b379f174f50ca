package phone

import (
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// maxSources is how many flows from gateways and phones a phone remembers. To begin another it forgets
	// one that has been quiet for sourceIdle, and is of an earlier epoch.
	maxSources = 64
	sourceIdle = 10 * time.Second
	// With crowdedSources that it cannot forget, it asks for a new epoch.
	crowdedSources = maxSources * 3 / 4
)

// sources is a phone's end of the flows to its session.
type sources struct {
	all    []source
	lives  flow.Lives
	phones acquaintances
}

// incarnation returns what senders are to stamp their packets with.
func (p *phone) incarnation() frame.Incarnation { return frame.PhoneIncarnation(p.id, p.epoch) }

// sourceOf returns the flow that a packet belongs to, which it begins if it may. It returns nil if the phone must not take the packet.
func (b *Beam) sourceOf(p *phone, origin *frame.Origin, packet *frame.Packet) *source {
	s := b.flowOf(p, origin, packet)
	if s != nil && origin.Phone() && !packet.Note() && s.Judge(origin.Epoch, packet) == flow.First && !b.welcomes(p, origin, packet) {
		return nil
	}
	return s
}

func (b *Beam) flowOf(p *phone, origin *frame.Origin, packet *frame.Packet) *source {
	var own *source
	f := p.active()
	for i := range f.sources.all {
		switch s := &f.sources.all[i]; {
		case s.Origin == origin.ID && s.Receiver == packet.Receiver:
			own = s
		case origin.Phone() && s.address == packet.Source && s.Fences(b.now, origin):
			return nil
		}
	}
	if own != nil {
		return own
	}
	if !f.sources.lives.Begins(packet.Receiver, p.incarnation()) {
		b.sendNote(p, packet.Source, 0, false, &frame.Use{Ask: frame.Ask{Instead: packet.Receiver}, To: p.incarnation()})
		return nil
	}
	own = b.placeForSource(p)
	if own == nil {
		return nil
	}
	*own = source{Inbound: flow.Inbound{Origin: origin.ID, Receiver: packet.Receiver}}
	if origin.Phone() {
		own.address = packet.Source
		f.uplink.Doubt(packet.Source, frame.PhoneIncarnation(session.ID(origin.ID), origin.Epoch))
	}
	return own
}

// placeForSource returns room for another flow, or nil.
func (b *Beam) placeForSource(p *phone) *source {
	var idlest *source
	sources, current, kept := &p.flows.sources, p.incarnation(), 0
	for i := range sources.all {
		switch s := &sources.all[i]; {
		case s.Receiver == current:
			kept++
		case b.now.Sub(s.TakenAt) >= sourceIdle && (idlest == nil || s.Receiver < idlest.Receiver):
			idlest = s
		}
	}
	if kept >= crowdedSources && !p.voiceFlows(b.now) {
		b.askForNewEpoch(p)
	}
	switch {
	case len(sources.all) < maxSources:
		sources.all = append(sources.all, source{})
		return &sources.all[len(sources.all)-1]
	case idlest != nil && sources.lives.Forget(idlest.Receiver, current):
		return idlest
	}
	return nil
}

// senderAt returns the incarnation of the phone that has lately sent from an address, or zero.
func (b *Beam) senderAt(p *phone, address session.Address) frame.Incarnation {
	var latest *source
	for i := range p.flows.sources.all {
		s := &p.flows.sources.all[i]
		if s.address == address && b.now.Sub(s.TakenAt) < flow.TrustedFor && (latest == nil || s.TakenAt > latest.TakenAt) {
			latest = s
		}
	}
	if latest == nil {
		return 0
	}
	return frame.PhoneIncarnation(session.ID(latest.Origin), latest.Epoch)
}
