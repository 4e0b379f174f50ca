package proxy

import (
	"container/list"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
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
	// maxDormant bounds those that it keeps. Past it the oldest is dropped.
	maxDormant = 1 << 18
)

// dormant is a checkpoint of a UE that another edge has.
type dormant struct {
	*standby
	from session.NodeID
	at   mono.Time
}

// dormants lists the latest of each session. Few are ever used, so the rest of each is only in its record.
type dormants struct {
	bySession map[session.ID]*list.Element
	byAge     list.List // of *dormantHead, oldest first
}

type dormantHead struct {
	move
	from  session.NodeID
	epoch session.Epoch
	at    mono.Time
}

// Standby has another edge keep a UE's checkpoint and what the edge Remembers of it, in place of any that does. Zero is none.
// It lasts for as long as the UE is here, if it is called every few minutes. Left follows if that edge rescues the UE.
// If the UE is due there, it may be served through that edge's core if its own fails. If not, the copy is sealed.
func (p *Proxy) Standby(now mono.Time, id UE, edge session.NodeID, isDue bool) {
	u := p.at(now, id)
	if u == nil || u.phase != resident || edge == p.self {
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
	if u.standbyAt == 0 {
		u.standbyAt = p.wake(u, gatherFor)
	}
	return true
}

// gathersCheckpoint reports whether a phone's new checkpoint waits for a copy that is about to be sent. One of a new epoch cannot, since
// the home refuses the last. Any other is taken when half of the numbers that a rescue skips are left, which last far longer than gatherFor.
func (u *ue) gathersCheckpoint(state []byte) bool {
	return u.standbyAt != 0 && !u.isDue && u.standsBy && phone.SessionOf(state).Epoch == u.stoodByIn
}

func (p *Proxy) tendStandby(u *ue) {
	if u.standbyAt != 0 && p.now >= u.standbyAt {
		u.standbyAt = 0
		p.refreshStandby(u)
	}
}

// PassCopy sends another edge a dormant session. Its SIM must just have answered a challenge there.
func (p *Proxy) PassCopy(now mono.Time, id session.ID, to session.NodeID) {
	p.now = now
	if d, _ := p.latestCopy(id); d != nil {
		p.sendOnce(to, &passedCopy{*d.standby, d.from})
	}
}

func (p *Proxy) refreshStandby(u *ue) {
	if p.standbyTakes(u) {
		p.sendStandby(u, p.checkpoint(u))
	}
}

// standbyTakes reports whether a UE's new checkpoint is to be sent now. If not, it withdraws the last or leaves this one owed, as is due.
func (p *Proxy) standbyTakes(u *ue) bool {
	switch {
	case u.standby.target == 0 || u.phase != resident:
	case !p.hasRoomForCheckpoint(u.standby.target):
		p.oweCheckpoint(u)
	default:
		return true
	}
	return false
}

func (p *Proxy) sendStandby(u *ue, state []byte) {
	state = p.forAnotherEdge(u, state)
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

// standbyAsked keeps a checkpoint, or drops the one that its sender has withdrawn.
func (p *Proxy) standbyAsked(from session.NodeID, m *standby) {
	p.restoreDormant(m.Session)
	held := p.dormants.bySession[m.Session]
	if held != nil {
		d := held.Value.(*dormantHead)
		switch {
		case len(m.State) == 0 && (d.from != from || d.move != m.move):
			return
		case len(m.State) == 0:
			p.dropDormant(held)
			return
		case phone.SessionOf(m.State).Epoch < d.epoch: // it is late, from an edge that the UE has left
			return
		}
		p.dormants.byAge.Remove(held)
	}
	if len(m.State) == 0 {
		return
	}
	d := &dormant{m, from, p.now}
	p.addDormant(d)
	p.keepDormant(d)
}

func (p *Proxy) addDormant(d *dormant) {
	p.dormants.bySession[d.Session] = p.dormants.byAge.PushBack(&dormantHead{d.move, d.from, phone.SessionOf(d.State).Epoch, d.at})
	p.announceDormant(d)
}

func (p *Proxy) announceDormant(d *dormant) {
	p.events.add(Event{Kind: Dormant, Session: d.Session, IMSI: d.IMSI, Edge: d.from, Data: d.Data, Sealed: d.isSealed()})
}

func (p *Proxy) dropDormant(held *list.Element) {
	d := p.dormants.byAge.Remove(held).(*dormantHead)
	delete(p.dormants.bySession, d.Session)
	p.records.Delete(records.Dormant, uint64(d.Session))
	p.events.add(Event{Kind: DormantDropped, Session: d.Session})
}

func (p *Proxy) expireDormants() {
	for left := timersPerFlush; left > 0 && p.dormants.byAge.Len() > 0; left-- {
		oldest := p.dormants.byAge.Front()
		if p.dormants.byAge.Len() <= maxDormant && p.now.Sub(oldest.Value.(*dormantHead).at) < dormantFor {
			return
		}
		p.dropDormant(oldest)
	}
}
