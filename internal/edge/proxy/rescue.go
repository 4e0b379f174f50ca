package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/peer"
)

// An edge may have a copy of a session without knowing that it is the latest: another edge's checkpoint, or a UE of its own that it
// has lent to a target. It goes on from such a copy in only one way, with a new epoch. So the home decides between the two edges.

// checkEvery bounds the SQNs and the log entries that other edges' claims to one UE can cost its home.
const checkEvery = time.Second

// latestCopy returns the copy of a session that has the latest epoch here: a dormant one, or else a resident UE, or neither.
func (p *Proxy) latestCopy(id session.ID) (*dormant, *ue) {
	u := p.withSession(id)
	if u != nil && u.phase != resident {
		u = nil
	}
	p.restoreDormant(id)
	held := p.dormants.bySession[id]
	if held == nil || u != nil && p.beam.Standing(u.id.index()).Epoch >= held.Value.(*dormantHead).epoch {
		return nil, u
	}
	return p.readDormant(id), nil
}

// PrefersDormant reports whether Rescue would go on from the session's dormant copy.
func (p *Proxy) PrefersDormant(id session.ID) bool {
	d, _ := p.latestCopy(id)
	return d != nil
}

// SubscriberOf returns the subscriber of the copy that Rescue would go on from. It is empty if there is none.
func (p *Proxy) SubscriberOf(id session.ID) (imsi session.IMSI) {
	switch d, u := p.latestCopy(id); {
	case d != nil:
		return d.IMSI
	case u != nil:
		return u.imsi
	}
	return imsi
}

// AskVector asks a session's home for a challenge to its SIM. Vector follows, with that number, unless a message is lost.
// If the home refuses it because the session has moved on or ended, a UE that this edge has of it ends too.
func (p *Proxy) AskVector(now mono.Time, id session.ID, number uint64) {
	p.now = now
	var m *peer.AskVector
	switch d, u := p.latestCopy(id); {
	case d != nil && d.isSealed():
		m = &peer.AskVector{Held: phone.SessionOf(d.State), Number: number, Tag: d.Claim.SecretTag(p.self, number)}
	case d != nil:
		m = phone.AskVector(d.State, p.self, number)
	case u != nil:
		m = phone.AskVector(p.beam.Checkpoint(nil, u.id.index()), p.self, number)
	}
	if m != nil {
		home := p.topology.Issuer(id)
		p.mesh.Send(now, p.mesh.Pick(now, home, p.leaders[home]), urgent, peer.EdgeMessage(m))
	}
}

// checkWithHome follows another edge's claim that a UE's session has moved on. An edge that was never sent the UE is not believed.
func (p *Proxy) checkWithHome(u *ue) {
	if p.now >= u.checkAt {
		u.checkAt = p.now.Add(checkEvery)
		p.AskVector(p.now, p.beam.Standing(u.id.index()).ID, 0)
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
	u := p.withSession(m.Held.ID)
	if u == nil || u.phase != resident {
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
	p.emit(u, Event{Kind: Ended, Cause: cause})
	p.beam.Hold(u.id.index())
	p.cancel(u)
	p.retire(u)
}

// Rescue makes a session this edge's, whether or not another that has it is alive. Its SIM must just have answered a challenge here.
// It returns zero if the edge has no copy, or a sealed one. It returns the UE that the edge has, if that is the latest and is lent to nobody.
// Otherwise it ends any such UE, and returns a new one, for which Attached or Ended follows.
func (p *Proxy) Rescue(now mono.Time, id session.ID) UE {
	p.now = now
	d, own := p.latestCopy(id)
	var frozenAt mono.Time
	switch {
	case d != nil && d.isSealed():
		return 0
	case d != nil:
		p.dropDormant(p.dormants.bySession[id])
	case own == nil:
		return 0
	case own.lentTo() == 0:
		return own.id
	default:
		last := own.lent[len(own.lent)-1]
		frozenAt = p.beam.CallFrozenAt(own.id.index())
		d = &dormant{&standby{prepare: prepare{last.move, own.imsi, p.beam.Checkpoint(nil, own.id.index()), nil}}, last.target, now}
	}
	switch held := p.withSession(id); {
	case held == nil:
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
	u.imsi, u.arrival = d.IMSI, &arrival{source: d.from, move: d.move}
	p.figures[rescued]++
	p.keepOwn(u)
	p.beam.Outdate(i)
	p.awaitSource(u)
	p.send(d.from, &committed{move: d.move})
	return u.id
}
