package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// levelLasts is how long a node's word of its level holds. A phone whose call is held back may hear no other.
const levelLasts = time.Second

// load is what a node last said of itself.
type load struct {
	Level uint8
	at    mono.Time
}

func (b *Beam) noteLevel(node session.NodeID, level uint8) {
	b.loads.Put(node, load{level, b.now})
	if level != 0 {
		b.loadedUntil = b.now.Add(levelLasts)
	}
}

func (b *Beam) levelOf(node session.NodeID) triage.Level {
	if b.now >= b.loadedUntil {
		return 0
	}
	if said := b.loads.Get(node); said.Level != 0 && b.now.Sub(said.at) < levelLasts {
		return triage.Level(said.Level)
	}
	return 0
}

// offer sends one leg's copy of a packet, unless its replica would shed it. It reports whether it has.
func (b *Beam) offer(p *phone, to session.NodeID, leg session.Leg, kind radio.Kind, packet *frame.Packet) bool {
	if b.levelOf(to).Sheds(packet, leg) {
		return false
	}
	b.transmitTo(p, to, kind, packet)
	return true
}

// callRefused follows word that some hop has no room for the phone's call.
func (b *Beam) callRefused(p *phone) {
	if p.flows != nil && p.flows.standing.Refused(b.now, b.vary(triage.RedialAfter)) {
		b.recordRefusal()
		b.emit(p, Event{Kind: Refused, Cause: session.CauseFull})
	}
}
