package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A core that is dead or unheard cannot say what became of its calls, and one that refuses a SUCI does not know whose it is.
// So the phone notes its silences and refusals, and tells whichever core serves it next.
//
// A far end may simply stop talking. So a silence counts only if the numbers show a drop, by flow/silence.go, or the phone has seen a cause for it.
// A gateway is the witness of a phone that is lost for good. In turn a phone is that of its gateway, and of another phone.

const (
	// suspectAfter is how long a call hears nothing before its phone looks for a cause. A cause that lasts as long is believed.
	suspectAfter = 100 * time.Millisecond
	// A silence is reported once it has lasted for lastingAfter, since it may never end, and again when it does.
	lastingAfter = time.Second
	// A call that has left is served at its target within arrivesWithin. A UE whose target has died takes longer to register again.
	arrivesWithin = 500 * time.Millisecond
	// After callOverAfter, the next frame begins another call.
	callOverAfter = time.Minute
	// sameRefusalFor is how long a refusal stands for its repeats.
	sameRefusalFor = 30 * time.Second
	maxTroubles    = 8
	troubleRetry   = time.Second
	troubleTries   = 8
)

// talk is what each voice frame notes, so that a later silence can be explained.
type talk struct {
	offeredAt mono.Time      // when its user last gave it voice, which it may have been unable to send
	takenFrom mono.Time      // since when the far end has been heard without a pause
	takenAt   session.CoreID // where it last was
	farHolds  bool           // the far end has sent RTCP in its present silence, and so has only paused
	offeredTo session.Address
	rtp       rtpStream

	offeredFrom mono.Time       // since when its user has given it voice without a pause. A relayed phone clears it in one.
	pausedAt    mono.Time       // and when it had last done so before that
	lost        bool            // it has reported the present silence as the loss of its receiver
	unanswered  bool            // the receiver has answered nothing for a part of it, so that is no mere pause
	talkedOnTo  session.Address // the other phone, if this one has talked on into that silence and awaits its answer
	omits       bool            // its next frame leaves out numbers, to tell its receiver of a silence that it has reported
	frozenAt    mono.Time       // when it was frozen in its call, until its user is heard again
	recalledAt  mono.Time       // when a handover for which its UE had been told to go was last given up
	missed      bool            // it has reported that the call has not arrived

	// A phone that is made from a checkpoint has witnessed nothing before madeAt. madeBy stands for the cause of a silence that it finds.
	madeAt mono.Time
	madeBy session.Symptom
}

// silentSince returns since when a phone knows that it has taken no voice.
func (f *flows) silentSince() mono.Time { return max(f.voiceTakenAt, f.talk.madeAt) }

// troubles is nil until a phone has had any. It outlives the session.
type troubles struct {
	open   silence // if it has a Symptom
	queue  troubleQueue
	losses losses

	refusal            session.Cause
	refusedAt, mutedAt mono.Time
}

type trouble struct {
	radio.Trouble
	from mono.Time
}

// silence is one that is going on. Its symptom has been seen from seenFrom to seenAt.
type silence struct {
	trouble
	seenFrom, seenAt mono.Time
	underWay         bool // the call was, when it began. Otherwise the call was refused, and not dropped.
}

func (p *phone) troubled() *troubles {
	if p.troubles == nil {
		p.troubles = &troubles{}
	}
	return p.troubles
}

func (p *phone) inSilence() bool { return p.troubles != nil && p.troubles.open.Symptom != 0 }

// noteMade follows the making of a phone from a checkpoint.
func (p *phone) noteMade(by session.Symptom) {
	if p.flows != nil {
		p.flows.talk.madeAt, p.flows.talk.madeBy = p.now, by
		p.flows.talk.rtp = rtpStream{} // its predecessor may have carried more
	}
}

// noteFreezing precedes a freeze for a handover.
func (p *phone) noteFreezing() {
	switch {
	case p.frozen() || p.flows == nil:
	case p.voiceFlows(p.now):
		p.flows.talk.frozenAt, p.flows.talk.missed = p.now, false
		p.wake(p.now.Add(arrivesWithin))
	default:
		p.flows.talk.frozenAt = 0
	}
}

// noteThaw follows the end of a freeze that began at some time, or at zero with no call. The target may have died with all that it knew.
func (p *phone) noteThaw(frozenAt mono.Time) {
	if length := p.now.Sub(frozenAt); frozenAt != 0 && length > dropsAfter {
		p.active().talk.omits = true
		p.noteTrouble(trouble{radio.Trouble{Symptom: session.SymptomHandover, Lasting: true, Length: length, Core: p.node.Core(), Cell: p.cell}, frozenAt})
	}
}

// stepFrozen is all that a frozen phone does. It reports a call that is not known to have arrived, since a target can die with all
// that it has witnessed. The target may only be cut off, so a history believes that only if the UE registers again.
func (p *phone) stepFrozen() {
	if p.flows == nil || p.flows.talk.frozenAt == 0 || p.state != served {
		return
	}
	t := &p.flows.talk
	if due := t.frozenAt.Add(arrivesWithin); p.now < due {
		p.wake(due)
		return
	}
	if !t.missed {
		t.missed = true
		p.noteTrouble(trouble{radio.Trouble{Symptom: session.SymptomUnarrived, Lasting: true, Length: p.now.Sub(t.frozenAt), Core: p.node.Core(), Cell: p.cell}, t.frozenAt})
	}
	if p.troubles != nil {
		p.troubles.queue.step(p)
	}
}

// CallArrived tells a frozen phone that a core serves its UE at the target.
func (b *Beam) CallArrived(i Index) {
	if p := b.phone(i); p.flows != nil {
		p.flows.talk.frozenAt = 0
	}
}

// CallFrozenAt returns when a phone was frozen in its call, or zero if its user has been heard since.
func (b *Beam) CallFrozenAt(i Index) mono.Time { return b.phone(i).active().talk.frozenAt }

// NoteThaw tells a phone that has been adopted in place of a frozen one what CallFrozenAt said of that.
func (b *Beam) NoteThaw(now mono.Time, i Index, frozenAt mono.Time) { b.at(now, i).noteThaw(frozenAt) }

// offeredVoice precedes the sending of each voice packet.
func (p *phone) offeredVoice(ip session.Packet) {
	f := p.active()
	last := f.talk.offeredAt
	if last == 0 {
		last = p.inheritedTalk(ip)
	}
	f.talk.offeredAt, f.talk.offeredTo, f.talk.frozenAt = p.now, ip.Destination(), 0
	paused := last == 0 || p.now.Sub(last) > dropsAfter
	if paused {
		f.talk.offeredFrom, f.talk.lost, f.talk.unanswered = p.now, false, false
		f.talk.pausedAt = last
		p.endSilence()
	}
	if paused && last != 0 {
		p.judgePause(last, ip)
	}
	f.talk.rtp.take(ip)
	if p.now.Sub(f.voiceTakenAt) >= suspectAfter {
		p.seekCause(!paused)
	}
}

// watchReceiver follows each voice frame that is sent. It reports a call whose far end has fallen silent while the phone talks on,
// once its gateway has stopped acknowledging too, or once another phone has been silent for longer than one takes to hang up.
func (p *phone) watchReceiver(uplink *flow.Flow) {
	f, to := p.flows, uplink.To
	unheard := p.now.Sub(f.silentSince())
	if unheard <= dropsAfter || f.talk.offeredFrom > f.voiceTakenAt || p.inSilence() || f.talk.unanswered {
		return
	}
	if to.Phone() {
		f.talk.talkedOnTo = cmp.Or(f.talk.talkedOnTo, uplink.Far)
		if unheard > session.LostAfter && !f.talk.farHolds {
			p.noteFarEndSilent(0)
		}
	} else if unheard >= lastingAfter && p.now.Sub(f.unacknowledged.since) >= lastingAfter {
		f.talk.unanswered = true
		p.noteFarEndSilent(to.Gateway().Core())
	}
}

// watchFarPhone reports a call whose other phone has fallen silent, and then turns out to have gone. One that has hung up answers Closes.
// This phone's user may have given up by then.
func (p *phone) watchFarPhone() {
	if p.flows == nil || p.flows.talk.talkedOnTo == 0 {
		return
	}
	t := &p.flows.talk
	open, gone := p.wallet.awaitsPhone(t.talkedOnTo)
	if gone {
		t.unanswered = true
		p.noteFarEndSilent(0)
	}
	if gone || !open {
		t.talkedOnTo = 0
	}
}

// noteFarEndSilent reports the present silence, once. A call to another phone has no gateway.
func (p *phone) noteFarEndSilent(gateway session.CoreID) {
	if f := p.flows; !f.talk.lost {
		f.talk.lost = true
		report := radio.Trouble{Symptom: session.SymptomDownlinkLost, Lasting: true, Length: p.now.Sub(f.silentSince()), Core: f.talk.takenAt, Target: gateway, Cell: p.cell}
		p.noteTrouble(trouble{report, f.silentSince()})
	}
}

// symptom returns what keeps a phone's call from being heard now, as far as it can tell.
func (p *phone) symptom() session.Symptom {
	if p.inInterval { // which rules out the others
		return p.coreSymptom()
	}
	limited, sends := !p.inEmergency(), p.state == served || p.state == searching && p.speaksUnanswered()
	switch {
	case limited && (p.wallet.profile.Barred || !p.wallet.profile.Service.Voice && !p.wallet.profile.Service.Data):
		return session.SymptomBarred
	case p.wallet.outOfCredit() && p.callNeedsCredit():
		return session.SymptomNoCredit
	case limited && p.flows.standing.Held(p.now):
		return session.SymptomNoRoom
	case len(p.beacons) == 0 || p.state == served && !p.covered(p.node.Core()):
		return session.SymptomNoCover
	case p.state == searching && p.surrendered != session.Tag{}:
		return session.SymptomSurrendered
	case !sends && (p.state == searching || p.state == moving && p.renounced):
		return session.SymptomCoreSilent
	case !sends || p.away != 0 || p.now < p.deafUntil:
		return session.SymptomHandover
	}
	return p.coreSymptom()
}

func (p *phone) coreSymptom() session.Symptom {
	switch a := p.monitor.known(p.node.Shard()); {
	case a == nil || !a.listened(p.now):
		return session.SymptomNone
	case p.now.Sub(p.silentSince(a)) >= beaconPatience:
		return session.SymptomCoreSilent
	case !a.reaches(p.cfg.Topology.AnchorOf(p.address)):
		return session.SymptomNoAnchor
	}
	return session.SymptomNone
}

// callNeedsCredit reports whether the last frame that the user gave it was for neither a free nor an emergency destination.
func (p *phone) callNeedsCredit() bool {
	return p.exemptionOf(cmp.Or(p.flows.talk.offeredTo, p.flows.spoke.Far)) == session.Charged
}

// seekCause follows a frame that is sent while nothing is heard. A silence keeps its first symptom, since the others follow from that.
func (p *phone) seekCause(underWay bool) {
	f, symptom := p.flows, p.symptom()
	if symptom == session.SymptomNone {
		if p.inSilence() && p.now.Sub(p.troubles.open.seenAt) > p.silencePatience() {
			p.endSilence()
		}
		return
	}
	s := &p.troubled().open
	if s.Symptom == session.SymptomNone {
		*s = silence{trouble: trouble{radio.Trouble{Symptom: symptom, Core: p.node.Core(), Cell: p.cell}, p.now}, seenFrom: p.now, underWay: underWay}
		if f.voiceTakenAt != 0 && p.now.Sub(f.voiceTakenAt) <= dropsAfter {
			s.from, s.Core = f.voiceTakenAt, f.talk.takenAt
		}
	}
	s.seenAt = p.now
	if s.Target == 0 && p.node.Core() != s.Core {
		s.Target = p.node.Core()
	}
	if !s.Lasting && p.now.Sub(s.from) >= lastingAfter {
		s.Lasting = true
		p.noteSilence(s, p.now)
	}
}

// silencePatience returns for how long a silence outlasts its symptom. No voice will end one whose far end was not talking, but Acks do.
func (p *phone) silencePatience() time.Duration {
	f := p.flows
	if since := f.unacknowledged.since; p.troubles.open.from != f.voiceTakenAt && (since == 0 || p.now.Sub(since) < ackedWithin) {
		return suspectAfter
	}
	return lastingAfter
}

// endSilence ends one whose cause has gone or whose user has hung up, with the far end still unheard.
func (p *phone) endSilence() {
	if !p.inSilence() {
		return
	}
	s := &p.troubles.open
	if s.seenAt.Sub(s.seenFrom) >= suspectAfter {
		s.Lasting = false
		p.noteSilence(s, s.seenAt)
	}
	*s = silence{}
}

// takingVoice precedes the taking of a first copy of voice.
func (p *phone) takingVoice(from *source, number frame.Number) {
	f := p.flows
	switch gap := p.now.Sub(f.voiceTakenAt); {
	case f.voiceTakenAt != 0 && gap < suspectAfter:
	case f.voiceTakenAt != 0 && gap <= dropsAfter:
		if p.troubles != nil {
			p.troubles.open = silence{}
		}
	default:
		f.talk.takenFrom = p.now
		p.heardAgain(from, number)
	}
	f.talk.takenAt = p.node.Core()
}

// heardAgain judges a time without voice that has just ended, and was long enough to drop a call.
func (p *phone) heardAgain(from *source, number frame.Number) {
	f := p.flows
	high, _ := from.Window(frame.Voice).Latest()
	// The numbers of another flow, such as that of a new session or gateway node, say no more than a leap.
	numbered := from.Began(frame.Voice) && from.TakenAt >= f.voiceTakenAt && !flow.Leaps(high, number)
	talked := !f.talk.farHolds && (f.talk.talkedOnTo != 0 || f.talk.offeredFrom != 0 && f.talk.offeredFrom <= f.voiceTakenAt && p.now.Sub(f.talk.offeredAt) <= dropsAfter)
	missing := (numbered && flow.LostInSilence(high, number, talked) || !numbered && talked || f.talk.unanswered) && p.now.Sub(f.voiceTakenAt) < callOverAfter
	explained := p.inSilence() && p.troubles.open.from == f.voiceTakenAt && p.now.Sub(p.troubles.open.seenAt) <= dropsAfter
	if f.talk.lost && !f.talk.unanswered && from.Began(frame.Voice) && number == high+1 { // the far end had only paused
		p.notePause(f.silentSince(), f.talk.takenAt)
	}
	f.talk.lost, f.talk.unanswered, f.talk.talkedOnTo = false, false, 0
	if !missing && !explained {
		p.endSilence()
		return
	}
	if numbered && flow.LostInSilence(high, number, false) && f.voiceTakenAt < f.talk.madeAt { // its books have the last number before the stop
		p.judgeTakeover()
	}
	s := &p.troubled().open
	if s.Symptom == session.SymptomNone {
		s.Symptom, s.Cell = session.SymptomDownlinkLost, p.cell
	}
	s.from, s.Core, s.Lasting, s.underWay = f.voiceTakenAt, f.talk.takenAt, false, true
	if f.talk.offeredFrom > s.from && f.talk.pausedAt.Sub(s.from) < suspectAfter && p.now.Sub(f.talk.offeredFrom) > dropsAfter { // it is of another call
		s.from = f.talk.offeredFrom
	}
	p.noteSilence(s, p.now)
	*s = silence{}
}

// refusalOf has the cause for which a call that never began is refused.
var refusalOf = map[session.Symptom]session.Cause{session.SymptomBarred: session.CauseBarred, session.SymptomNoCredit: session.CauseNoCredit}

func (p *phone) noteSilence(s *silence, until mono.Time) {
	s.Length = until.Sub(s.from)
	var t talk
	if p.flows != nil { // the silence may have outlived its session
		t = p.flows.talk
	}
	switch {
	case s.Length <= dropsAfter:
	case t.madeAt != 0 && s.from < t.madeAt.Add(suspectAfter) && refusalOf[s.Symptom] == session.CauseNone:
		found := s.trouble // however short, it explains what another has witnessed
		found.from = max(s.from, t.madeAt)
		found.Symptom, found.Length = t.madeBy, until.Sub(found.from)
		p.noteTrouble(found)
	case !s.underWay && refusalOf[s.Symptom] != session.CauseNone:
		p.noteRefusal(refusalOf[s.Symptom])
	default:
		p.noteTrouble(s.trouble)
	}
}

// noteEvent follows whatever the phone's user is told.
func (p *phone) noteEvent(e *Event) {
	p.noteStay(e)
	switch {
	case e.Kind == Refused:
		p.noteRefusal(e.Cause)
	case e.Kind == Told && e.NoCredit && p.relayed != nil && p.flows != nil && p.now.Sub(p.flows.talk.offeredAt) <= dropsAfter && p.callNeedsCredit():
		// The edge may end the UE's PDU session, so no further frame will show the silence.
		p.noteTrouble(trouble{radio.Trouble{Symptom: session.SymptomNoCredit, Lasting: true, Core: p.node.Core(), Cell: p.cell}, p.now})
	}
}

// NoteRefusal has a phone report a refusal that its edge has made.
func (b *Beam) NoteRefusal(now mono.Time, i Index, cause session.Cause) {
	b.at(now, i).noteRefusal(cause)
}

func (p *phone) noteRefusal(cause session.Cause) {
	if cause.Passing() {
		return
	}
	t := p.troubled()
	if cause != t.refusal || p.now.Sub(t.refusedAt) >= sameRefusalFor {
		t.refusal, t.refusedAt = cause, p.now
		p.noteTrouble(trouble{radio.Trouble{Cause: cause, Core: p.node.Core(), Cell: p.cell}, p.now})
	}
}

// noteTrouble keeps the latest for the next core that serves the phone.
func (p *phone) noteTrouble(news trouble) {
	due := p.troubled().queue.add(p.now, news)
	if p.state == served {
		p.wake(due)
	}
}

// stepTroubles is a step of a phone that is served.
func (p *phone) stepTroubles() {
	p.watchFarPhone()
	p.endTalk()
	t := p.troubles
	if t == nil {
		return
	}
	if over := t.open.seenAt.Add(lastingAfter); p.inSilence() && p.now < over {
		p.wake(over)
	} else {
		p.endSilence()
	}
	p.stepLosses(&t.losses)
	t.queue.step(p)
}

func (p *phone) troubleNoted(number uint8) {
	if t := p.troubles; t != nil {
		t.queue.noted(number)
	}
}
