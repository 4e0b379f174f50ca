package proxy

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// The source of a handover decides nothing. It goes on serving the UE whenever its gNB says so, since only the target's
// commit ends its epoch. It lets the UE go when it hears of that commit, even if it has cancelled the handover since.
//
// From Freeze on the UE is lent: the target may be using it. No timer ends that, but only the target's word that it has given up,
// the UE's own uplink, or a rescue. spec/contexts.pml is the model.

// maxAttempts is how many of a UE's cancelled handovers may still turn out to have been committed.
const maxAttempts = 8

// attempt is one handover, as its source knows it.
type attempt struct {
	target session.NodeID
	move   move
}

// departure is a UE's handover from this edge.
type departure struct {
	frozen            bool      // the target has been sent the last state, and the phone has not changed since
	lent              []attempt // those that were frozen, the present one included, and whose targets may have the UE
	attempt                     // zero unless one is under way, or has been committed
	prepared          bool      // the target has accepted
	outrun            bool      // the phone has sought or taken another epoch since its snapshot
	targetsCoreSilent bool      // see silence.go
	askedAt           mono.Time
	answer            []byte   // the Data of Accept, while the target has yet to confirm the last state
	returned          [][]byte // uplink that the target has sent back ahead of its rejection
	again             repeat
	cancelled         []attempt
	thawedAt          mono.Time // when the last of those was cancelled
	trailed           bool      // see ExpectStragglers
	leftAt            mono.Time
	comeback          *comeback // that waits for the last of the downlink, or nil
}

func (d *departure) lentTo() session.NodeID {
	if len(d.lent) == 0 {
		return 0
	}
	return d.lent[len(d.lent)-1].target
}

// LentTo returns the last edge that was sent a UE's last state and may be serving it, or zero.
func (p *Proxy) LentTo(id UE) session.NodeID {
	if u := p.find(id); u != nil {
		return u.lentTo()
	}
	return 0
}

// Heard says that a UE has spoken on the connection that it had before any handover. Send says so too.
func (p *Proxy) Heard(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil {
		p.heard(u)
	}
}

func (p *Proxy) heard(u *ue) {
	if len(u.lent) > 0 && !u.frozen && p.now.Sub(u.thawedAt) >= uplinkProves {
		p.returned(u, nil)
	}
}

// Prepare asks another edge to take a UE, in place of any that has been asked. Prepared or Failed follows. The UE is served meanwhile.
func (p *Proxy) Prepare(now mono.Time, id UE, target session.NodeID, data []byte) {
	u := p.at(now, id)
	if u == nil || u.phase == departed {
		return
	}
	p.cancel(u)
	p.figures[handoversBegun]++
	var state []byte
	willHear := target != p.self && p.topology.CoreOfEdge(target) != 0 && p.TakesRequests(target)
	if u.phase == resident && willHear && !p.beam.IsFleeing(now, id.index()) {
		p.beam.ReserveSlice(id.index())
		state = p.beam.Snapshot(now, id.index())
	}
	if state == nil {
		p.fail(u, session.CauseTargetNotReady, nil)
		return
	}
	u.attempt = attempt{target, move{p.beam.Standing(id.index()).ID, p.random.Uint64() | 1}}
	u.askedAt, u.outrun, u.trailed, u.targetsCoreSilent = now, false, false, false
	p.keepOwn(u)
	p.setDeadline(u, preparePatience)
	p.send(target, &prepare{move: u.move, IMSI: u.imsi, State: state, Data: data})
}

// Freeze follows Prepared, when the UE is sent to the target. From then on its packets are passed to the target, in both directions.
// It reports false if the handover is off, and Failed then follows. So it is once the phone has outrun its snapshot: that may have ended the target's grant.
// It is off too if the UE has spent more than its slice of the credit since Prepared, or while the target is silent.
func (p *Proxy) Freeze(now mono.Time, id UE, data []byte) bool {
	u := p.at(now, id)
	switch {
	case u == nil || !u.prepared:
		return false
	case slices.Contains(u.lent, u.attempt):
		return true
	case u.outrun, !u.frozen && !p.beam.WithinSlice(id.index()), p.targetIsSilent(u):
		p.fail(u, session.CauseTargetNotReady, nil)
		return false
	}
	u.lent = append(u.lent, u.attempt)
	if len(u.lent) > maxAttempts { // no rejection will match the oldest that is left, so it stands for those before it
		u.lent = u.lent[1:]
		u.lent[0].move.Number = 0
	}
	p.keepOwn(u)
	if u.frozen {
		p.send(u.target, &frozen{told: told{u.move, data}})
		return true
	}
	p.freeze(u, func(state []byte) message { return &frozen{told{u.move, data}, state} })
	return true
}

// freeze stops a UE's phone, and sends the target its last state in some message.
func (p *Proxy) freeze(u *ue, in func(state []byte) message) {
	u.frozen = true
	p.keepOwn(u)
	p.beam.Freeze(p.now, u.id.index())
	p.oweVerdict(u)
	p.sendLastState(u, in)
	p.beam.ForwardKept(u.id.index())
}

// ExpectStragglers follows Freeze for a UE that is connected, and so may have downlink on its way here. If the target hands it
// straight back, that waits for stragglersFor. The UE is served there meanwhile.
func (p *Proxy) ExpectStragglers(id UE) {
	if u := p.find(id); u != nil {
		u.trailed = true
		p.keepOwn(u)
	}
}

// IsFrozen reports whether a UE's packets are being passed to a target. That can be so from before Prepared.
func (p *Proxy) IsFrozen(id UE) bool {
	u := p.find(id)
	return u != nil && u.frozen
}

// accepted takes the target's answer. If the UE has spent more than its slice of the credit, the target must have the last state before
// the UE is told to go. The UE is silent meanwhile, so the source waits little longer than that answer took.
func (p *Proxy) accepted(u *ue, m *prepared) {
	if p.beam.WithinSlice(u.id.index()) {
		p.ready(u, m.Data)
		return
	}
	u.answer = m.Data
	p.setDeadline(u, p.now.Sub(u.askedAt)+lastStatePatience)
	p.freeze(u, func(state []byte) message { return &lastState{told{u.move, state}} })
}

func (p *Proxy) ready(u *ue, data []byte) {
	u.prepared, u.deadline, u.answer = true, 0, nil
	p.emit(u, Event{Kind: Prepared, Edge: u.target, Data: data})
}

// Cancel gives up a UE's handover, and serves it here again. Left still follows if the target has committed.
func (p *Proxy) Cancel(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil && u.phase == resident && u.target != 0 {
		p.figures[handoversCancelled]++
		p.cancel(u)
	}
}

func (p *Proxy) cancel(u *ue) {
	if u.target == 0 {
		return
	}
	p.send(u.target, &cancel{u.move})
	if u.prepared {
		u.cancelled = append(u.cancelled[max(len(u.cancelled)+1-maxAttempts, 0):], u.attempt)
	}
	if slices.Contains(u.lent, u.attempt) {
		p.beginDoubt(u)
	}
	u.attempt, u.prepared, u.frozen, u.deadline = attempt{}, false, false, 0
	p.keepOwn(u)
	p.beam.Thaw(p.now, u.id.index())
	for _, ip := range u.returned {
		p.sendUp(u, ip)
	}
	u.returned = nil
}

func (p *Proxy) fail(u *ue, cause session.Cause, data []byte) {
	p.figures[handoversFailed]++
	p.emit(u, Event{Kind: Failed, Cause: cause, Data: data})
	p.cancel(u)
}

// fromTarget takes a message about the handover that is under way.
func (p *Proxy) fromTarget(u *ue, received message) {
	switch m := received.(type) {
	case *told:
		p.emit(u, Event{Kind: Told, Edge: u.target, Data: m.Data})
	case *prepared:
		if u.phase == resident && !u.prepared && !u.frozen {
			p.accepted(u, m)
		}
	case *coreSilent:
		u.targetsCoreSilent = m.Silent
	case *hasLastState:
		if u.phase == resident && !u.prepared && u.frozen {
			p.ready(u, u.answer)
		}
	case *uplink:
		u.returned = append(u.returned[:min(len(u.returned), maxKeptUplink-1)], m.Packet)
	case *rejected:
		if u.phase == resident {
			this := u.attempt
			p.fail(u, m.Cause, m.Data)
			p.gaveUp(u, this, m.Cause)
		}
	}
}

// fromFormerTarget takes a message about a handover that has been cancelled.
func (p *Proxy) fromFormerTarget(u *ue, this attempt, received message) {
	switch m := received.(type) {
	case *uplink:
		p.sendUp(u, m.Packet)
	case *rejected:
		p.gaveUp(u, this, m.Cause)
	}
}

func (p *Proxy) beginDoubt(u *ue) {
	u.thawedAt = p.now
	p.beam.Doubt(p.now, u.id.index(), p.now.Add(doubtFor))
}

// gaveUp takes a target's word that it has not committed, and never will.
func (p *Proxy) gaveUp(u *ue, this attempt, cause session.Cause) {
	if i := slices.Index(u.lent, this); i >= 0 {
		p.returned(u, slices.Delete(u.lent, i, i+1))
	}
	if cause == session.CauseMovedOn || cause == session.CauseSessionGone {
		p.checkWithHome(u)
	}
}

// returned leaves a UE lent only to some targets, or to none.
func (p *Proxy) returned(u *ue, stillLent []attempt) {
	u.lent = stillLent
	p.keepOwn(u)
	p.emitUnlessClosing(u, Event{Kind: Returned})
	if len(u.lent) == 0 {
		p.beam.Doubt(p.now, u.id.index(), 0)
	}
}

// committedAt takes a target's word that it has a UE, which may be nil. It always answers, so that the target stops waiting.
func (p *Proxy) committedAt(from session.NodeID, u *ue, m *committed) {
	switch this := (attempt{from, m.move}); {
	case u == nil || u.phase != resident:
	case u.attempt == this || u.standby == this || slices.Contains(u.cancelled, this):
		p.depart(u, this)
	default:
		p.checkWithHome(u)
	}
	answer := gone{move: m.move}
	if u != nil && u.phase == departed && u.attempt == (attempt{from, m.move}) {
		answer.Spent = p.beam.SpentOrOpen(u.id.index())
	}
	p.send(from, &answer)
}

// depart stops a UE's phone for good.
func (p *Proxy) depart(u *ue, to attempt) {
	if slices.Contains(u.cancelled, to) {
		p.figures[cancelsOvertaken]++
	}
	if u.attempt != to {
		p.cancel(u)
	}
	p.beam.Freeze(p.now, u.id.index())
	u.phase, u.attempt, u.frozen, u.leftAt = departed, to, true, p.now
	p.keepOwn(u)
	p.endStandby(u)
	p.figures[handoversOut]++
	p.emit(u, Event{Kind: Left, Edge: to.target})
	p.setDeadline(u, lingerFor)
}

// retire follows a UE's departure. Its phone stays to hand in the counts that no core has saved. The target may lack them, or die with them.
func (p *Proxy) retire(u *ue) {
	u.departure = departure{leftAt: u.leftAt}
	p.beam.Retire(p.now, u.id.index())
	p.close(u)
}
