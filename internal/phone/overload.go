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

func (mon *monitor) noteLevel(now mono.Time, node session.NodeID, level uint8) {
	mon.loads.Put(node, load{level, now})
	if level != 0 {
		mon.loadedUntil = now.Add(levelLasts)
	}
}

func (mon *monitor) levelOf(now mono.Time, node session.NodeID) triage.Level {
	if now >= mon.loadedUntil {
		return 0
	}
	if said := mon.loads.Get(node); said.Level != 0 && now.Sub(said.at) < levelLasts {
		return triage.Level(said.Level)
	}
	return 0
}

// overloaded reports whether a shard has lately said that it has no time for new calls, or for optional beacons.
func (mon *monitor) overloaded(now mono.Time, shard session.ShardID) bool {
	a := mon.shard(shard)
	for replica := range a.replicas {
		if mon.levelOf(now, shard.Node(replica)) >= triage.NewCalls {
			return true
		}
	}
	return a.dismissed(now)
}

// offer sends one leg's copy of a packet, unless its replica would shed it. It reports whether it has.
func (p *phone) offer(to session.NodeID, leg session.Leg, kind radio.Kind, packet *frame.Packet) bool {
	if p.monitor.levelOf(p.now, to).Sheds(packet, leg) {
		return false
	}
	p.transmitTo(to, kind, packet)
	return true
}

// takeFull takes a Full note. A call that has no place at all is given up at once, as a new one is.
func (p *phone) takeFull(source session.Address) {
	if source == frame.AnyFarEnd && p.flows != nil {
		p.flows.standing.Disprove(p.now)
	}
	p.callRefused()
}

// callRefused follows word that some hop has no room for the phone's call.
func (p *phone) callRefused() {
	p.endInterval()
	if p.flows != nil && p.flows.standing.Refused(p.now, p.vary(triage.RedialAfter)) {
		p.recordRefusal()
		p.refusalUntold = true
	}
	if p.requestedAt == 0 || p.now.Sub(p.requestedAt) > corePatience { // or it is the target's refusal, and follows the arrival there
		p.tellRefusal()
	}
}

func (p *phone) tellRefusal() {
	if p.refusalUntold {
		p.refusalUntold = false
		p.emit(Event{Kind: Refused, Cause: session.CauseFull})
	}
}
