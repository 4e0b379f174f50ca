package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A core that is dead or unheard cannot say what became of its calls, and one that refuses a SUCI does not know whose it is.
// So the phone notes its silences and refusals, and tells whichever core serves it next. This changes nothing that the phone does.
//
// A far end may simply stop talking. So a silence counts only if frames turn out to be missing, or the phone has seen a cause for it.

const (
	// suspectAfter is how long a call hears nothing before its phone looks for a cause. A cause that lasts as long is believed.
	suspectAfter = 100 * time.Millisecond
	// A silence is reported once it has lasted for lastingAfter, since it may never end, and again when it does.
	lastingAfter = time.Second
	// After callOverAfter, the next frame begins another call.
	callOverAfter = time.Minute
	// sameRefusalFor is how long a refusal stands for its repeats.
	sameRefusalFor = 30 * time.Second
	// A phone that stops sending whenever its user listens reports one such pause in mutedEvery.
	mutedEvery = 20 * time.Second

	// A call that resumes within redialTakes was not hung up and dialled again.
	redialTakes = 3 * time.Second

	maxTroubles  = 8
	troubleRetry = time.Second
	troubleTries = 8
)

// talk is what each voice frame notes for that.
type talk struct {
	offeredAt mono.Time      // when its user last gave it voice, which it may have been unable to send
	takenFrom mono.Time      // since when the far end has been heard without a pause
	takenAt   session.CoreID // where it last was
}

// troubles is nil until a phone has had any. It outlives the session.
type troubles struct {
	open       silence // if it has a Symptom
	unreported []trouble
	numbers    uint8
	tries      uint8
	reportAt   mono.Time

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

// offeredVoice precedes the sending of each voice packet.
func (b *Beam) offeredVoice(p *phone) {
	f := p.active()
	last := f.talk.offeredAt
	f.talk.offeredAt = b.now
	paused := last == 0 || b.now.Sub(last) > dropsAfter
	unheard := b.now.Sub(f.voiceTakenAt)
	if paused {
		b.endSilence(p)
	}
	if paused && last != 0 && f.talk.takenFrom <= last && unheard <= dropsAfter || b.pausedBothWays(p, last) {
		b.notePause(p, last)
	}
	if unheard >= suspectAfter {
		b.seekCause(p, !paused)
	}
}

// pausedBothWays reports whether a UE's call is resuming after a short time without voice in either direction.
// That is all that an edge sees when two UEs in a call with each other lose their radio together.
func (b *Beam) pausedBothWays(p *phone, since mono.Time) bool {
	pause := b.now.Sub(since)
	return p.relayed != nil && pause > dropsAfter && pause < redialTakes && since.Sub(p.flows.voiceTakenAt) < suspectAfter
}

// notePause notes that the phone was given nothing for a while in a call. A gateway takes that for a drop.
func (b *Beam) notePause(p *phone, from mono.Time) {
	t, symptom := p.troubled(), session.SymptomUESilent
	if p.relayed == nil {
		if t.mutedAt != 0 && from.Sub(t.mutedAt) < mutedEvery {
			return
		}
		t.mutedAt, symptom = from, session.SymptomMuted
	}
	b.noteTrouble(p, trouble{radio.Trouble{Symptom: symptom, Length: b.now.Sub(from), Core: p.node.Core(), Cell: p.cell}, from})
}

// symptom returns what keeps a phone's call from being heard now, as far as it can tell.
func (b *Beam) symptom(p *phone) session.Symptom {
	limited := !b.inEmergency(p)
	switch a := b.airs.Get(p.node.Shard()); {
	case limited && (p.profile.Barred || !p.profile.Service.Voice && !p.profile.Service.Data):
		return session.SymptomBarred
	case limited && p.outOfCredit():
		return session.SymptomNoCredit
	case limited && p.flows.standing.Held(b.now):
		return session.SymptomNoRoom
	case len(p.beacons) == 0 || p.state == served && !p.covered(p.node.Core()):
		return session.SymptomNoCover
	case p.state == searching && p.surrendered != session.Tag{}:
		return session.SymptomSurrendered
	case p.state == searching || p.state == moving && p.renounced:
		return session.SymptomCoreSilent
	case p.state != served || p.away != 0 || b.now < p.deafUntil:
		return session.SymptomHandover
	case a == nil || !a.listened(b.now):
		return session.SymptomNone
	case b.now.Sub(b.silentSince(p, a)) >= beaconPatience:
		return session.SymptomCoreSilent
	case !a.reaches(b.cfg.Topology.AnchorOf(p.address)):
		return session.SymptomNoAnchor
	}
	return session.SymptomNone
}

// seekCause follows a frame that is sent while nothing is heard. A silence keeps its first symptom, since the others follow from that.
func (b *Beam) seekCause(p *phone, underWay bool) {
	f, symptom := p.flows, b.symptom(p)
	if symptom == session.SymptomNone {
		if p.inSilence() && b.now.Sub(p.troubles.open.seenAt) > lastingAfter {
			b.endSilence(p)
		}
		return
	}
	s := &p.troubled().open
	if s.Symptom == session.SymptomNone {
		*s = silence{trouble: trouble{radio.Trouble{Symptom: symptom, Core: p.node.Core(), Cell: p.cell}, b.now}, seenFrom: b.now, underWay: underWay}
		if f.voiceTakenAt != 0 && b.now.Sub(f.voiceTakenAt) <= dropsAfter {
			s.from, s.Core = f.voiceTakenAt, f.talk.takenAt
		}
	}
	s.seenAt = b.now
	if s.Target == 0 && p.node.Core() != s.Core {
		s.Target = p.node.Core()
	}
	if !s.Lasting && b.now.Sub(s.from) >= lastingAfter {
		s.Lasting = true
		b.noteSilence(p, s, b.now)
	}
}

// endSilence ends one whose cause has gone or whose user has hung up, with the far end still unheard.
func (b *Beam) endSilence(p *phone) {
	if !p.inSilence() {
		return
	}
	s := &p.troubles.open
	if s.seenAt.Sub(s.seenFrom) >= suspectAfter {
		s.Lasting = false
		b.noteSilence(p, s, s.seenAt)
	}
	*s = silence{}
}

// takingVoice precedes the taking of a first copy of voice.
func (b *Beam) takingVoice(p *phone, from *source, number frame.Number) {
	f := p.flows
	switch gap := b.now.Sub(f.voiceTakenAt); {
	case f.voiceTakenAt != 0 && gap < suspectAfter:
	case f.voiceTakenAt != 0 && gap <= dropsAfter:
		if p.troubles != nil {
			p.troubles.open = silence{}
		}
	default:
		f.talk.takenFrom = b.now
		b.heardAgain(p, from, number)
	}
	f.talk.takenAt = p.node.Core()
}

// heardAgain judges a time without voice that has just ended, and was long enough to drop a call.
func (b *Beam) heardAgain(p *phone, from *source, number frame.Number) {
	f := p.flows
	high, _ := from.Window(frame.Voice).Latest()
	missing := from.Began(frame.Voice) && number > high+1 && b.now.Sub(f.voiceTakenAt) < callOverAfter
	explained := p.inSilence() && p.troubles.open.from == f.voiceTakenAt && b.now.Sub(p.troubles.open.seenAt) <= dropsAfter
	if !missing && !explained {
		b.endSilence(p)
		return
	}
	s := &p.troubled().open
	if s.Symptom == session.SymptomNone {
		s.Symptom, s.Cell = session.SymptomDownlinkLost, p.cell
	}
	s.from, s.Core, s.Lasting, s.underWay = f.voiceTakenAt, f.talk.takenAt, false, true
	b.noteSilence(p, s, b.now)
	*s = silence{}
}

// refusalOf has the cause for which a call that never began is refused.
var refusalOf = map[session.Symptom]session.Cause{session.SymptomBarred: session.CauseBarred, session.SymptomNoCredit: session.CauseNoCredit}

func (b *Beam) noteSilence(p *phone, s *silence, until mono.Time) {
	s.Length = until.Sub(s.from)
	switch {
	case s.Length <= dropsAfter:
	case !s.underWay && refusalOf[s.Symptom] != session.CauseNone:
		b.noteRefusal(p, refusalOf[s.Symptom])
	default:
		b.noteTrouble(p, s.trouble)
	}
}

// noteEvent follows whatever the phone's user is told.
func (b *Beam) noteEvent(p *phone, e *Event) {
	switch {
	case e.Kind == Refused:
		b.noteRefusal(p, e.Cause)
	case e.Kind == Told && e.NoCredit && p.relayed != nil && p.flows != nil && b.now.Sub(p.flows.talk.offeredAt) <= dropsAfter:
		// The edge ends the UE's PDU session, so no further frame will show the silence.
		b.noteTrouble(p, trouble{radio.Trouble{Symptom: session.SymptomNoCredit, Lasting: true, Core: p.node.Core(), Cell: p.cell}, b.now})
	}
}

func (b *Beam) noteRefusal(p *phone, cause session.Cause) {
	if cause.Passing() {
		return
	}
	t := p.troubled()
	if cause != t.refusal || b.now.Sub(t.refusedAt) >= sameRefusalFor {
		t.refusal, t.refusedAt = cause, b.now
		b.noteTrouble(p, trouble{radio.Trouble{Cause: cause, Core: p.node.Core(), Cell: p.cell}, b.now})
	}
}

// noteTrouble keeps the latest for the next core that serves the phone.
func (b *Beam) noteTrouble(p *phone, news trouble) {
	if !b.cfg.Topology.AtLevel(level.V4) {
		return
	}
	t := p.troubled()
	t.numbers++
	news.Number = t.numbers
	t.unreported, t.tries = append(t.unreported[max(len(t.unreported)+1-maxTroubles, 0):], news), 0
	t.reportAt = max(t.reportAt, b.now.Add(suspectAfter)) // the call's own signals go first
	if p.state == served {
		b.wake(p, t.reportAt)
	}
}

// stepTroubles is a step of a phone that is served.
func (b *Beam) stepTroubles(p *phone) {
	t := p.troubles
	if t == nil {
		return
	}
	if over := t.open.seenAt.Add(lastingAfter); p.inSilence() && b.now < over {
		b.wake(p, over)
	} else {
		b.endSilence(p)
	}
	if len(t.unreported) == 0 {
		return
	}
	if b.now >= t.reportAt {
		for i := range t.unreported {
			m := &t.unreported[i]
			m.Ago = b.now.Sub(m.from)
			b.signal(p, p.node, &m.Trouble)
		}
		t.reportAt = b.now.Add(troubleRetry << (t.tries / 2))
		t.tries = min(t.tries+1, troubleTries)
	}
	b.wake(p, t.reportAt)
}

func (p *phone) troubleNoted(number uint8) {
	if t := p.troubles; t != nil {
		t.unreported = slices.DeleteFunc(t.unreported, func(m trouble) bool { return m.Number == number })
	}
}
