package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/peer"
)

// An edge may have a copy of a session without knowing that it is the latest: another edge's checkpoint, or a UE of its own that it
// has lent to a target. It goes on from such a copy in only one way, with a new epoch. So the home decides between the two edges.

// checkEvery bounds the SQNs and the log entries that other edges' claims to one UE can cost its home.
const checkEvery = time.Second

// resident returns the UE that has a session here, or nil.
func (p *Proxy) resident(id session.ID) *ue {
	if u := p.withSession(id); u != nil && u.phase == resident {
		return u
	}
	return nil
}

// IsAhead reports whether a copy is dormant, and of a later epoch than any UE that the edge has of its session.
func (p *Proxy) IsAhead(c Copy) bool {
	h, u := p.headOf(c), p.resident(c.Session)
	return h != nil && (u == nil || p.beam.Standing(u.id.index()).Epoch < h.epoch)
}

// copyNamed returns a copy if that IsAhead, or else the resident UE of its session, or neither.
func (p *Proxy) copyNamed(c Copy) (*dormant, *ue) {
	if p.IsAhead(c) {
		return p.readDormant(c), nil
	}
	return nil, p.resident(c.Session)
}

// LatestCopy returns a session's dormant copy of the latest epoch, or else names the edge's own.
func (p *Proxy) LatestCopy(id session.ID) Copy {
	p.restoreDormant(id)
	latest := &dormantHead{Copy: Copy{Session: id}}
	for _, h := range p.dormants.bySession[id] {
		if h.epoch >= latest.epoch {
			latest = h
		}
	}
	return latest.Copy
}

// SubscriberOf returns the subscriber of a copy. It is empty if there is none, or if that is sealed.
func (p *Proxy) SubscriberOf(c Copy) (imsi session.IMSI) {
	switch d, u := p.copyNamed(c); {
	case d != nil:
		return d.IMSI
	case u != nil:
		return u.imsi
	}
	return imsi
}

// AskVector asks a session's home for a challenge to its SIM, which the edge at is to relay, unless that is zero. Vector follows, with
// that number, unless a message is lost. If the home refuses it because the session has moved on or ended, a UE that this edge has of it ends too.
func (p *Proxy) AskVector(now mono.Time, c Copy, number uint64, at session.NodeID) {
	p.now = now
	var m *peer.AskVector
	switch d, u := p.copyNamed(c); {
	case d != nil && d.Seal == KeysInTheClear:
		m = &peer.AskVector{Held: phone.SessionOf(d.State), Number: number, Tag: d.Claim.SecretTag(p.self, number)}
	case d != nil:
		m = phone.AskVector(d.State, p.self, number)
	case u != nil:
		m = phone.AskVector(p.beam.Checkpoint(nil, u.id.index()), p.self, number)
	}
	switch {
	case m == nil:
	case at != 0 && p.topology.AtLevel(level.V7):
		p.askHome(c.Session, &peer.AskRelayedVector{AskVector: *m, At: at})
	default:
		p.askHome(c.Session, m)
	}
}

func (p *Proxy) askHome(id session.ID, m wire.Coder) {
	home := p.topology.Issuer(id)
	if p.topology.Replicas(home) > 0 { // another edge may have made the ID up
		p.mesh.Send(p.now, p.mesh.Pick(p.now, home, p.leaders[home]), urgent, peer.EdgeMessage(m))
	}
}

// checkWithHome follows another edge's claim that a UE's session has moved on. An edge that was never sent the UE is not believed.
func (p *Proxy) checkWithHome(u *ue) {
	if p.now >= u.checkAt {
		u.checkAt = p.now.Add(checkEvery)
		p.AskVector(p.now, Copy{Session: p.beam.Standing(u.id.index()).ID}, 0, 0)
	}
}

// vectorGiven takes the home's answer to AskVector.
func (p *Proxy) vectorGiven(from session.NodeID, given *peer.KeeperVector) {
	m := &given.Vector
	if !p.topology.MayHold(from.Shard(), m.Held.ID) {
		return
	}
	p.leaders[from.Shard()] = from.Replica()
	event := Event{Kind: Vector, Vector: given}
	u := p.resident(m.Held.ID)
	if u == nil {
		p.events.add(event)
		return
	}
	p.emit(u, event)
	epoch := p.beam.Standing(u.id.index()).Epoch
	movedOn := m.Cause == session.CauseMovedOn && m.Held.Epoch >= epoch || m.Cause == session.CauseNone && m.Held.Epoch > epoch
	switch {
	case movedOn && u.isCommanded():
		p.depart(u, u.attempt)
	case movedOn:
		p.dropCopy(u, session.CauseMovedOn)
	case m.Cause == session.CauseSessionGone:
		p.dropCopy(u, m.Cause)
	}
}

// dropCopy ends a UE that is out of date, with no word to any core: its session may live on elsewhere.
func (p *Proxy) dropCopy(u *ue, cause session.Cause) {
	if p.witness != nil {
		p.witness.Event(p.now, u.id, phone.Event{Kind: phone.Ended, Cause: cause})
	}
	p.emit(u, Event{Kind: Ended, Cause: cause, IMSI: u.imsi})
	p.beam.Hold(u.id.index())
	p.cancel(u)
	p.retire(u)
}

// Rescue makes a session this edge's, whether or not another that has it is alive. Its SIM must just have answered a challenge here.
// It returns zero if the edge has no copy, or a sealed one. It returns the UE that the edge has, if that is the latest and is lent to nobody.
// Otherwise it ends any such UE, and returns a new one, for which Attached or Ended follows.
func (p *Proxy) Rescue(now mono.Time, c Copy) UE {
	p.now = now
	d, own := p.copyNamed(c)
	var frozenAt mono.Time
	switch {
	case d != nil && d.Seal != Unsealed:
		return 0
	case d != nil:
		p.dropDormant(p.headOf(c))
	case own == nil:
		return 0
	case own.lentTo() == 0:
		return own.id
	default:
		last := own.lent[len(own.lent)-1]
		frozenAt = p.beam.CallFrozenAt(own.id.index())
		d = &dormant{&standby{prepare: prepare{last.move, own.imsi, p.beam.Checkpoint(nil, own.id.index()), nil}}, last.target, 0, now}
	}
	switch held := p.withSession(c.Session); {
	case held == nil:
	case held.phase == incoming:
		p.end(held, session.CauseNone)
	case held.phase == resident:
		p.dropCopy(held, session.CauseMovedOn)
	default:
		p.makeWay(held, d.from, phone.SessionOf(d.State).Epoch)
	}
	adopted := p.adopt(d)
	if adopted != 0 && frozenAt != 0 {
		p.beam.NoteThaw(now, adopted.index(), frozenAt)
	}
	return adopted
}

func (p *Proxy) adopt(d *dormant) UE {
	i, err := p.beam.Adopt(p.now, d.State, d.at, p.core)
	if err != nil {
		return 0
	}
	u := p.add(i, resident)
	u.imsi = d.IMSI
	p.figures[rescued]++
	p.keepOwn(u)
	p.beam.Outdate(i)
	if d.from != p.self { // or it has lost its memory since, and has nothing more to say of the UE
		u.arrival = &arrival{source: d.from, move: d.move}
		p.awaitSource(u)
		p.send(d.from, &committed{move: d.move})
	}
	return u.id
}
