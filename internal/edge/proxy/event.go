package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/peer"
)

// Kind says what has happened to a UE.
type Kind uint8

// The kinds of event. Each names the fields that it sets, beside UE.
const (
	// Challenged asks for the UE's answer to RAND and AUTN. It replaces any earlier challenge.
	Challenged Kind = iota + 1
	// Authenticated says that the answer was right, and gives the IMSI and KAMF. Its ABBA is zero.
	Authenticated
	// Attached says that this edge's core serves the UE, after a registration or a commit. It gives the UE's standing.
	Attached
	// Changed gives a new standing.
	Changed
	// Waiting says that a packet has come for a UE whose downlink is held.
	Waiting
	// Ended says that the UE has no session here, for Cause. That is CauseNone if its handover to this edge was cancelled. No event follows.
	Ended

	// Incoming says that Edge asks to hand a UE over. It gives the IMSI, the standing and the Data of Prepare.
	Incoming
	// Prepared says that the target has accepted, with Data, and that its core holds a grant.
	Prepared
	// Failed says that there will be no handover, for Cause or with the Data of Reject. The UE stays as it was.
	Failed
	// Frozen says that the source has stopped serving the UE, and has sent its last state.
	Frozen
	// Told gives the Data of the other edge's Tell.
	Told
	// Left says that Edge has the UE now. It may follow a Cancel that came too late. Only Told may follow it.
	Left

	// Restored is only given to an Heir. It has a UE of an earlier process: its IMSI, its standing and the Data of Remember.
	// Attached or Ended follows, unless it is still incoming, from Edge. If it has only the Data, the session could not be restored.
	Restored
	// Dormant has no UE. It says that Rescue could take Edge's Session, and gives the IMSI and the latest Data of Remember.
	// If it has a Seal, it gives only the Outline of that Data. Copy names it.
	Dormant
	// DormantDropped has no UE. It says that its Copy has gone.
	DormantDropped

	// Sought has no UE. It says that packets wait for Session, and that its home has lost its core.
	Sought

	// Returned says that a target which it was lent to never took the UE: see LentTo.
	Returned

	// Awaited says that the target of a UE which an earlier process has lent did not have it yet, at some time since this one began.
	Awaited

	// Unproven says that the UE's last counts wait for its gNB to answer a request.
	Unproven

	// Vector gives the Vector that AskVector asked for. It has no UE if the session is only dormant here.
	Vector

	// Deciphered answers AskRescue. It is about no UE.
	Deciphered
	// Afresh says that Edge has begun with no records. Nor is that.
	Afresh

	// Heard gives the Data that Edge passed to Say. It is about no UE.
	Heard
	// Planned gives the core's Plan. Nor is that.
	Planned
	// Roaming gives the answer to AskRoaming, and in Edge the node that sent it. Nor is that.
	Roaming

	// Serials gives the answer to AskSerials. Nor is that.
	Serials

	// Texts says that a core has saved the UE's SMS, or that NextLetter has one.
	Texts

	// VoiceOrdered gives an order of the IMS in Voice, and in Edge the node that brought it.
	VoiceOrdered
)

// Event is one thing that has happened to a UE.
type Event struct {
	Kind       Kind
	UE         UE
	RAND, AUTN [16]byte
	IMSI       session.IMSI
	KAMF       [32]byte

	// The UE's standing.
	Session          session.ID
	Address          session.Address
	Service          session.Service
	Barred, NoCredit bool
	Seal             Seal // of a Dormant session

	Cause      session.Cause
	Edge       session.NodeID
	PassedBy   session.NodeID
	Deciphered *peer.Deciphered
	Data       []byte // which the caller may keep
	Plan       *peer.Coverage
	Vector     *peer.KeeperVector // its key is zero unless the copy here is sealed
	Roaming    *peer.Roaming
	Serials    *peer.Serials
	Voice      *peer.VoiceOrder
}

// Copy names that of Dormant or DormantDropped.
func (e *Event) Copy() Copy { return Copy{e.Session, e.Edge, e.PassedBy} }

// queue holds the events that the edge has yet to take. Each follows from a datagram, a call or a timer, so the edge's turn bounds it.
type queue struct {
	events []Event
	taken  int
}

// Next returns the oldest event that it has not returned, if there is one. Call it until there is none after any other method.
func (p *Proxy) Next() (e Event, ok bool) {
	p.doChores()
	q := &p.events
	if q.taken == len(q.events) {
		clear(q.events)
		q.events, q.taken = q.events[:0], 0
		return e, false
	}
	q.taken++
	return q.events[q.taken-1], true
}

func (p *Proxy) emit(u *ue, e Event) {
	e.UE = u.id
	p.events.add(e)
}

func (q *queue) add(e Event) { q.events = append(q.events, e) }

func (p *Proxy) emitStanding(u *ue, e Event) { p.emit(u, p.withStanding(u, e)) }

func (p *Proxy) withStanding(u *ue, e Event) Event {
	s := p.beam.Standing(u.id.index())
	e.IMSI, e.Session, e.Address, e.Service, e.Barred, e.NoCredit = u.imsi, s.ID, s.Address, s.Service, s.Barred, s.NoCredit
	return e
}

// observer is the Proxy as a phone.Observer and a phone.Relay.
type observer struct{ *Proxy }

func (p observer) Event(now mono.Time, i phone.Index, e phone.Event) {
	u := p.ues[i]
	if p.witness != nil {
		p.witness.Event(now, u.id, e)
	}
	if u.phase == closing || u.phase == departed {
		return
	}
	switch e.Kind {
	case phone.Attached, phone.Arrived:
		p.served(u)
	case phone.Left:
		u.outrun = u.outrun || e.Renounced
	case phone.Told:
		p.emitStanding(u, Event{Kind: Changed})
	case phone.Refused:
		p.refused(u, e.Cause)
	case phone.Ended:
		p.later(func() { p.end(u, e.Cause) })
	default:
	}
}

func (p observer) Packet(now mono.Time, i phone.Index, from phone.Stamp, carried session.Epoch, ip []byte) {
	if p.witness != nil {
		p.witness.Packet(now, p.ues[i].id, from, carried, ip)
	}
	p.dropHeld(p.ues[i])
	p.deliverCounted(now, i, ip)
}

func (p observer) Challenge(i phone.Index, rand, autn [16]byte) {
	u := p.ues[i]
	p.setDeadline(u, answerPatience)
	p.emit(u, Event{Kind: Challenged, RAND: rand, AUTN: autn})
}

func (p observer) AskSecret(m *peer.AskSecret, mayWait bool) {
	if mayWait {
		p.askForSecretSoon(m)
	} else {
		p.askForSecret(m)
	}
	u := p.withSession(m.Held.ID)
	if u == nil { // it is only now being staged
		return
	}
	u.outrun = true
	if m.Core != p.core && p.beam.InCall(p.now, u.id.index()) {
		p.announceCall(m.Held.ID, p.topology.ServingShard(m.Core, m.Held.ID), 0)
	}
}

func (p observer) Offered(i phone.Index) {
	u := p.ues[i]
	u.arrival.offered = true
	p.answerIfReady(u)
}

func (p observer) Waiting(i phone.Index) {
	if u := p.ues[i]; u.phase != closing {
		p.keepHeld(u)
		p.emit(u, Event{Kind: Waiting})
	}
}

func (p observer) Outdated(i phone.Index) {
	u := p.ues[i]
	state := p.checkpoint(u)
	p.keepState(u, state)
	copies := !u.gathersCheckpoint(state) && p.standbyTakes(u)
	if copies || u.refreshesTarget() {
		state = p.forAnotherEdge(u, state)
	}
	p.refreshAs(0, u, state)
	if copies {
		p.sendStandby(u, state)
	}
}

func (p observer) Forward(i phone.Index, body []byte) {
	p.dropHeld(p.ues[i])
	p.forwardDownlink(p.ues[i], body)
}
