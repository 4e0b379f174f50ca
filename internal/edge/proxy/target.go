package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// The target of a handover commits it, when its gNB has the UE. It waits a moment for the source's last state, since only that says
// which packets the UE has had. It needs no word from the home, and can do without the source's.

// maxKeptUplink bounds the packets that wait for a commit. Further ones are dropped.
const maxKeptUplink = 256

// arrival is a UE's handover to this edge.
type arrival struct {
	source   session.NodeID
	move     move
	inCall   bool // by the source's latest state
	refused  bool // that call is: see MoveWithoutCall
	offered  bool // the core holds a grant
	accepted bool // the edge has answered, with data
	data     []byte
	last     []byte   // the source's last state, until the commit
	uplink   [][]byte // that waits for the commit
	watch    coreWatch
	request  sentRequest
	keptFor  time.Duration // after the answer: see AcceptIdle
	answered bool          // the source has stopped for good
	readyAt  mono.Time     // the earliest that a call can have left its source
	endsAt   mono.Time     // after the commit, when it is forgotten
}

// comeback is a request to take back a UE that has only just left. A Beam has one phone for a session, and the old one has yet to
// pass on the last of its downlink.
type comeback struct {
	from session.NodeID
	*prepare
}

// endLinger retires a UE that has departed, and stages it again if it is coming back.
func (p *Proxy) endLinger(u *ue) {
	back := u.comeback
	if back == nil && p.takesBuffers(u) { // it passes those on too
		p.setDeadline(u, lingerFor)
		return
	}
	p.retire(u)
	if back != nil {
		p.prepareAsked(back.from, nil, back.prepare)
	}
}

// cancelComeback takes the cancel of any move. u may be nil.
func (p *Proxy) cancelComeback(u *ue, from session.NodeID, m move) {
	if u != nil && u.comeback != nil && u.comeback.from == from && u.comeback.move == m {
		u.comeback = nil
		p.keepOwn(u)
	}
}

// prepareAsked stages a UE. held is the one that has its session here already, or nil.
func (p *Proxy) prepareAsked(from session.NodeID, held *ue, m *prepare) {
	if held != nil && held.phase == departed && held.trailed && p.now.Sub(held.leftAt) < stragglersFor {
		held.comeback = &comeback{from, m}
		p.keepOwn(held)
		p.setDeadline(held, stragglersFor-p.now.Sub(held.leftAt))
		return
	}
	if held != nil {
		p.makeWay(held, from, phone.SessionOf(m.State).Epoch)
	}
	i, err := p.beam.Stage(p.now, m.State, p.core)
	if err != nil {
		p.send(from, &rejected{told{move: m.move}, session.CauseTargetNotReady})
		return
	}
	u := p.add(i, incoming)
	u.imsi, u.arrival = m.IMSI, &arrival{source: from, move: m.move, inCall: p.beam.HearsVoice(p.now, i)}
	p.keepState(u, m.State)
	p.keepOwn(u)
	p.setDeadline(u, stagedPatience)
	p.emitStanding(u, Event{Kind: Incoming, Edge: from, Data: m.Data})
}

// makeWay removes a UE whose session is being handed to this edge, if it is only a leftover: of an earlier handover to here, or from before the UE left.
func (p *Proxy) makeWay(held *ue, from session.NodeID, epoch session.Epoch) {
	switch {
	case held.phase == incoming && (held.arrival.source == from || !held.arrival.offered):
		p.end(held, session.CauseNone)
	case held.phase == departed:
		p.retire(held)
	case held.phase != resident || p.beam.Standing(held.id.index()).Epoch >= epoch:
	case held.mayHaveGoneTo(from):
		p.emit(held, Event{Kind: Left, Edge: from})
		p.cancel(held)
		p.retire(held)
	default:
		p.checkWithHome(held)
	}
}

// mayHaveGoneTo reports whether an edge could have taken a UE. Any other can claim a later epoch too, and only the home can tell.
func (u *ue) mayHaveGoneTo(edge session.NodeID) bool {
	return u.prepared && u.target == edge || u.isDue && u.standby.target == edge ||
		slices.ContainsFunc(u.cancelled, func(a attempt) bool { return a.target == edge })
}

// Accept answers Incoming. The source is told once the core holds a grant too.
func (p *Proxy) Accept(now mono.Time, id UE, data []byte) {
	if u := p.at(now, id); u != nil && u.phase == incoming && !u.arrival.accepted {
		u.arrival.accepted, u.arrival.data = true, slices.Clone(data)
		p.answerIfReady(u)
	}
}

// AcceptIdle is Accept for a UE that its source gives up at once. It is kept only for so long after the answer.
func (p *Proxy) AcceptIdle(now mono.Time, id UE, keptFor time.Duration) {
	if u := p.at(now, id); u != nil && u.phase == incoming {
		u.arrival.keptFor = keptFor
		p.Accept(now, id, nil)
	}
}

func (p *Proxy) answerIfReady(u *ue) {
	p.keepOwn(u)
	if a := u.arrival; a.offered && a.accepted {
		if a.keptFor != 0 {
			p.setDeadline(u, a.keptFor)
		}
		a.watch.at = p.now
		if a.inCall {
			a.readyAt = p.now
		} else {
			a.watch.announcedAt = p.now // it has no voice to send for
		}
		p.watchCore(u)
		p.send(a.source, &prepared{told{a.move, a.data}})
		a.data = nil
	}
}

// Reject gives up a UE that is incoming, at any time before Commit. No event follows.
func (p *Proxy) Reject(now mono.Time, id UE, data []byte) {
	if u := p.at(now, id); u != nil && u.phase == incoming {
		p.reject(u, session.CauseNone, data)
	}
}

func (p *Proxy) reject(u *ue, cause session.Cause, data []byte) {
	for _, ip := range u.arrival.uplink {
		p.sendOnce(u.arrival.source, &uplink{u.arrival.move, ip})
	}
	p.send(u.arrival.source, &rejected{told{u.arrival.move, data}, cause})
	p.remove(u)
}

// fromSource takes a message about the handover that brings a UE, or has brought it.
func (p *Proxy) fromSource(u *ue, received message) {
	a, i := u.arrival, u.id.index()
	switch m := received.(type) {
	case *told:
		p.emitUnlessClosing(u, Event{Kind: Told, Edge: a.source, Data: m.Data})
	case *frozen:
		a.watch.at = 0
		if u.phase != departed {
			p.emitUnlessClosing(u, Event{Kind: Frozen, Edge: a.source})
		}
		if a.last == nil && (u.phase == incoming || u.phase == committing) {
			a.last = m.State
			p.keepOwn(u)
			if a.readyAt != 0 {
				a.readyAt = a.readyAt.Add(m.Stayed)
			}
		}
		if u.phase == committing {
			p.commit(u)
		}
	case *refresh:
		if a.last == nil && (u.phase == incoming || u.phase == committing) && p.beam.Refresh(p.now, i, m.State) {
			a.inCall = p.beam.HearsVoice(p.now, i) && !a.refused
			p.keepState(u, m.State)
			p.keepOwn(u)
			p.send(a.source, &m.refreshed)
		}
	case *cancel:
		if u.phase == incoming {
			p.end(u, session.CauseNone)
		}
	case *uplink:
		p.sendUp(u, m.Packet)
	case *downlink:
		p.takeDownlink(u, m)
	case *gone:
		if u.phase == committing { // any last state would have come first
			p.commit(u)
		}
		if a.endsAt != 0 && !a.answered {
			p.beam.SourceSpent(p.now, i, m.Spent)
			a.answered, a.endsAt = true, p.wake(u, lingerFor)
			p.keepOwn(u)
		}
	}
}

func (p *Proxy) takeDownlink(u *ue, m *downlink) {
	if u.phase != closing {
		p.beam.TakeForwarded(p.now, u.id.index(), m.Body)
	}
}

func (p *Proxy) emitUnlessClosing(u *ue, e Event) {
	if u.phase != closing {
		p.emit(u, e)
	}
}

func (p *Proxy) keepUplink(u *ue, ip []byte) {
	if a := u.arrival; len(a.uplink) < maxKeptUplink {
		a.uplink = append(a.uplink, slices.Clone(ip))
	} else {
		p.figures[forwardsDropped]++
	}
}

// Commit takes a UE that has been accepted, when it has reached this edge's gNB. Attached follows, and Left at the source.
// It reports false if the handover is off, though the edge has yet to take that event. The UE is then its source's.
func (p *Proxy) Commit(now mono.Time, id UE) bool {
	u := p.at(now, id)
	switch {
	case u == nil || u.phase != incoming:
		return false
	case u.arrival.last != nil:
		p.commit(u)
		p.send(u.arrival.source, &committed{move: u.arrival.move})
	default:
		u.phase = committing
		p.keepOwn(u)
		p.awaitLastState(u)
		p.askForLastState(u)
	}
	return true
}

// awaitLastState waits longer in a successor, to which the source must first send it again. To go on without it would silence the
// downlink for a round trip to the gateway.
func (p *Proxy) awaitLastState(u *ue) {
	patience := quietLastStatePatience
	if u.arrival.inCall {
		patience = lastStatePatience
	}
	p.setDeadline(u, max(patience, p.startedAt.Add(resendTakes).Sub(p.now)))
}

// askForLastState tells a source that may still be serving the UE, since its gNB need not say that the UE has left.
func (p *Proxy) askForLastState(u *ue) {
	a := u.arrival
	m := &committed{move: a.move, Waits: true}
	p.send(a.source, m)
	if a.inCall {
		p.express(a.source, m)
	}
}

func (p *Proxy) commit(u *ue) {
	a := u.arrival
	u.phase, u.deadline = resident, 0
	whole := p.beam.Commit(p.now, u.id.index(), a.source, a.last)
	p.noteLateArrival(u)
	p.awaitVerdict(u)
	p.figures[handoversIn]++
	if !whole {
		p.figures[lastStatesMissed]++
	}
	for _, ip := range a.uplink {
		p.sendUp(u, ip)
	}
	a.last, a.uplink = nil, nil
	p.awaitSource(u)
}

// awaitSource keeps an arrival until its source has answered the word of its commit.
func (p *Proxy) awaitSource(u *ue) {
	p.keepOwn(u)
	u.arrival.endsAt = p.wake(u, unansweredFor)
}

// tendArrival forgets one that is over.
func (p *Proxy) tendArrival(u *ue) {
	switch a := u.arrival; {
	case a == nil || a.endsAt == 0 || p.now < a.endsAt:
	case p.takesBuffers(u):
		a.endsAt = p.wake(u, lingerFor)
	default:
		u.arrival, u.cameBy = nil, attempt{a.source, a.move}
	}
}
