package proxy

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// The source of a handover decides nothing. It goes on serving the UE whenever its gNB says so, since only the target's
// commit ends its epoch. It lets the UE go when it hears of that commit, even if it has cancelled the handover since.
//
// From Lend on the target may be using the UE. No timer ends that, but only the target's word that it has given up, the UE's own
// uplink after a cancel, or a rescue. spec/contexts.pml is the model. The UE may leave at once or seconds later, so the source serves
// it until Freeze or the target's commit, and keeps the target's copy fresh. spec/departures.pml is the model of that.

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
	lent              []attempt // those that were commanded, the present one included, and whose targets may have the UE
	attempt                     // zero unless one is under way, or has been committed
	prepared          bool      // the target has accepted
	outrun            bool      // the phone has sought or taken another epoch since its snapshot
	targetsCoreSilent bool      // see silence.go
	inCall            bool      // by some state that the target has been sent, so that it waits only briefly for the last
	patient           bool      // see Persist
	callRefused       bool      // see MoveWithoutCall
	askedAt           mono.Time
	preparedAt        mono.Time     // zero in a successor
	stayed            time.Duration // from then until its gNB said that it had left, or zero
	stated            bool          // some target has been sent a last state
	returned          [][]byte      // uplink that the target has sent back ahead of its rejection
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

// isCommanded reports whether the UE has been told to go, in the handover that is under way.
func (d *departure) isCommanded() bool { return len(d.lent) > 0 && d.lent[len(d.lent)-1] == d.attempt }

// inDoubt reports whether it may be at the target of one that has been cancelled.
func (d *departure) inDoubt() bool { return len(d.lent) > 0 && d.lent[0] != d.attempt }

// LentTo returns the last edge that a UE was told to go to and that may be serving it, or zero.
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
	if u.inDoubt() && !u.frozen && p.now.Sub(u.thawedAt) >= UplinkProves {
		p.returned(u, slices.DeleteFunc(u.lent, func(a attempt) bool { return a != u.attempt }))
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
	willHear := target != p.self && p.topology.CoreOfEdge(target) != 0 && p.TakesRequests(target, p.beam.HearsVoice(now, id.index()))
	if u.phase == resident && willHear && !p.beam.IsFleeing(now, id.index()) {
		state = p.unlessTooBig(p.beam.Snapshot(now, id.index()))
	}
	if state == nil {
		p.fail(u, session.CauseTargetNotReady, nil)
		return
	}
	u.attempt = attempt{target, move{p.beam.Standing(id.index()).ID, p.random.Uint64() | 1}}
	u.askedAt, u.stayed, u.outrun, u.trailed, u.targetsCoreSilent, u.patient = now, 0, false, false, false, false
	u.inCall, u.callRefused = p.beam.HearsVoice(now, id.index()), false
	p.keepOwn(u)
	p.setDeadline(u, preparePatience)
	p.send(target, &prepare{move: u.move, IMSI: u.imsi, State: state, Data: data})
}

// Persist follows Prepare for a move that no gNB waits for. That then waits for as long as its target keeps the UE, since the home
// may only be slow, and a new attempt would cost it a spare. Below level 7 a target that has lost its records does not say so.
func (p *Proxy) Persist(id UE) {
	if u := p.find(id); u != nil {
		u.patient = p.topology.AtLevel(level.V7)
	}
}

// Persists reports whether a move waits for an answer that its target is sure to give.
func (p *Proxy) Persists(id UE) bool {
	u := p.find(id)
	return u != nil && u.persistsAt(u.target)
}

func (d *departure) persistsAt(edge session.NodeID) bool {
	return d.patient && !d.prepared && d.target == edge && edge != 0
}

// unanswered follows each preparePatience without the target's answer.
func (p *Proxy) unanswered(u *ue) {
	if u.persistsAt(u.target) && p.mesh.Reachable(u.target) && p.now.Sub(u.askedAt) < stagedPatience {
		p.setDeadline(u, preparePatience)
	} else {
		p.fail(u, session.CauseTargetNotReady, nil)
	}
}

// Lend follows Prepared, when the UE is told to go to the target. It reports false if the handover is off, and Failed then follows.
// So it is once the phone has outrun its snapshot, since that may have ended the target's grant, and while the target is unfit.
func (p *Proxy) Lend(now mono.Time, id UE) bool {
	u := p.at(now, id)
	switch {
	case u == nil || !u.prepared:
		return false
	case u.isCommanded():
		return true
	case u.outrun || p.targetIsUnfit(u):
		p.fail(u, session.CauseTargetNotReady, nil)
		return false
	}
	u.lent = append(u.lent, u.attempt)
	if len(u.lent) > maxAttempts { // no rejection will match the oldest that is left, so it stands for those before it
		u.lent = u.lent[1:]
		u.lent[0].move.Number = 0
	}
	p.keepOwn(u)
	p.beam.Lend(now, id.index())
	return true
}

func (d *departure) refreshesTarget() bool { return d.target != 0 && !d.frozen }

// refreshAs follows each checkpoint. A target that never gets the last state goes on from the latest of these.
func (p *Proxy) refreshAs(successor mono.Time, u *ue, checkpoint []byte) {
	if u.refreshesTarget() && p.neighbour(u.target).hasRoom() && p.unlessTooBig(checkpoint) != nil {
		ceiling, _ := p.beam.Slices(u.id.index())
		u.inCall = u.inCall || p.beam.HearsVoice(p.now, u.id.index())
		p.send(u.target, &refresh{refreshed{u.move, ceiling, successor}, checkpoint})
	}
}

// Freeze says that a UE which has been lent has left. From then on its packets are passed to the target, in both directions.
func (p *Proxy) Freeze(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil && u.isCommanded() && !u.frozen {
		u.stayed = now.Sub(cmp.Or(u.preparedAt, now))
		p.freeze(u)
	}
}

// freeze stops a UE's phone, and sends the target its last state.
func (p *Proxy) freeze(u *ue) {
	u.frozen, u.stated = true, true
	p.keepOwn(u)
	p.beam.Freeze(p.now, u.id.index())
	p.oweVerdict(u)
	p.sendLastState(u)
	p.beam.ForwardKept(u.id.index())
}

// ExpectStragglers follows Lend for a UE that is connected, and so may have downlink on its way here. If the target hands it
// straight back, that waits for stragglersFor. The UE is served there meanwhile.
func (p *Proxy) ExpectStragglers(id UE) {
	if u := p.find(id); u != nil {
		u.trailed = true
		p.keepOwn(u)
	}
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
	if u.isCommanded() {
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
		if u.phase == resident && !u.prepared {
			u.prepared, u.preparedAt, u.deadline = true, p.now, 0
			p.emit(u, Event{Kind: Prepared, Edge: u.target, Data: m.Data})
		}
	case *inService:
		p.beam.CallArrived(u.id.index())
	case *coreSilent:
		u.targetsCoreSilent = m.Silent
	case *refreshed:
		if !u.frozen {
			p.keepOwn(u)
			p.beam.ConfirmSlice(p.now, u.id.index(), m.Ceiling)
			if m.Successor == p.startedAt && m.Successor != 0 {
				p.emit(u, Event{Kind: Awaited})
			}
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
	if !u.inDoubt() {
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
		if !m.Waits {
			u.again = repeat{}
		}
	}
	p.send(from, &answer)
}

// depart stops a UE's phone for good. The target is sent its last state, unless it may have had an earlier one, or has rescued it.
func (p *Proxy) depart(u *ue, to attempt) {
	owesState := to == u.attempt && !u.frozen || to != u.standby && !u.stated
	if slices.Contains(u.cancelled, to) {
		p.figures[cancelsOvertaken]++
	}
	if u.attempt != to {
		p.cancel(u)
	}
	u.attempt = to
	if owesState {
		p.freeze(u)
	}
	u.phase, u.frozen, u.leftAt = departed, true, p.now
	p.beam.Freeze(p.now, u.id.index())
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
