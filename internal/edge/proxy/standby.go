package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// A UE cannot renounce a core that has died, as a phone can. So its edge keeps a second edge supplied with its checkpoints.
// If the UE turns up there, that edge renounces for it: it commits a handover that has no last state, and needs no word from the first.

const (
	// dormantFor is how long an edge keeps a checkpoint. It outlasts a satellite's pass.
	dormantFor = 10 * time.Minute
	renewAfter = dormantFor / 2
	// gatherFor is longer than a procedure takes.
	gatherFor = 200 * time.Millisecond
)

// Standby has another edge keep a UE's checkpoint and what the edge Remembers of it, in place of any that does. Zero is none.
// It lasts for as long as the UE is here, if it is called every few minutes. Left follows if that edge rescues the UE.
// If the UE is due there, it may be served through that edge's core if its own fails. If not, the copy is sealed.
func (p *Proxy) Standby(now mono.Time, id UE, edge session.NodeID, isDue bool) {
	u := p.at(now, id)
	if u == nil || u.phase != resident && u.phase != committing || edge == p.self {
		return
	}
	if u.standby.target == edge && u.isDue == isDue && (!u.standsBy || u.stoodByAt != 0 && now.Sub(u.stoodByAt) < renewAfter) {
		return
	}
	if u.standby.target != edge {
		p.endStandby(u)
	}
	if u.standby.target == 0 && p.topology.CoreOfEdge(edge) != 0 {
		u.standby = attempt{edge, move{p.beam.Standing(id.index()).ID, p.random.Uint64() | 1}}
	}
	if u.standsBy && u.isDue != isDue {
		p.keepOwn(u)
	}
	u.isDue = isDue && u.standby.target != 0
	p.setRefuge(u)
	if !p.gathers(u) {
		p.refreshStandby(u)
	}
}

// gathers reports whether a change waits for others, since no move of its UE is near. A procedure makes several.
func (p *Proxy) gathers(u *ue) bool {
	if u.isDue || u.standby.target == 0 {
		return false
	}
	switch {
	case u.standbyAt != 0:
	case u.arrival != nil && !u.standsBy: // its source withdraws its own copy, so the first leaves in the turn that tells that
		u.standbyAt = p.wake(u, 0)
	default:
		u.standbyAt = p.wake(u, gatherFor)
	}
	return true
}

// gathersCheckpoint reports whether a phone's new checkpoint waits for a copy that is about to be sent. One of a new epoch cannot, since
// the home refuses the last. Any other is taken when half of the numbers that a rescue skips are left, which last far longer than gatherFor.
func (u *ue) gathersCheckpoint(state []byte) bool {
	return u.standbyAt != 0 && u.standsBy && phone.SessionOf(state).Epoch == u.stoodByIn
}

func (p *Proxy) tendStandby(u *ue) {
	if u.standbyAt != 0 && p.now >= u.standbyAt {
		u.standbyAt = 0
		p.refreshStandby(u)
	}
}

func (p *Proxy) refreshStandby(u *ue) {
	switch {
	case !p.standbyTakes(u):
	case u.phase == committing: // its source is about to let it go, so the latest state from there must outlive this edge
		p.sendStandby(u, p.recentCheckpoint(u, preparePatience))
	default:
		p.sendStandby(u, p.recentCheckpoint(u, 0))
	}
}

// standbyTakes reports whether a UE's new checkpoint is to be sent now. If not, it withdraws the last or leaves this one owed, as is due.
func (p *Proxy) standbyTakes(u *ue) bool {
	switch {
	case u.standby.target == 0 || u.phase != resident && u.phase != committing:
	case !p.hasRoomForCheckpoint(u.standby.target):
		p.oweCheckpoint(u)
	default:
		return true
	}
	return false
}

func (p *Proxy) sendStandby(u *ue, state []byte) {
	if !u.standsBy {
		p.keepOwn(u)
	}
	u.standsBy, u.owedTo, u.standbyAt, u.stoodByAt, u.stoodByIn = true, 0, 0, p.now, phone.SessionOf(state).Epoch
	m := &p.sealing.message
	if *m = (standby{prepare: prepare{u.standby.move, u.imsi, state, u.data}}); !u.isDue {
		p.seal(u, m)
	}
	p.sendOnce(u.standby.target, m)
}

func (p *Proxy) endStandby(u *ue) {
	if u.standsBy {
		p.withdraw(u.standby)
		p.keepOwn(u)
	}
	u.standby, u.standsBy, u.isDue = attempt{}, false, false
}

// copyAt returns a UE's standby if that has been sent a checkpoint, or else zero.
func (u *ue) copyAt() attempt {
	if !u.standsBy {
		return attempt{}
	}
	return u.standby
}

// withdraw has a standby edge drop a checkpoint, which has the UE's keys. One that is long away lets that expire.
func (p *Proxy) withdraw(at attempt) {
	if at.target != 0 && p.takesMessages(at.target) {
		p.send(at.target, &standby{prepare: prepare{move: at.move}})
	}
}
