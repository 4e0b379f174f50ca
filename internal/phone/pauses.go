package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// A native phone that is given no voice knows that its user has paused. An edge does not: the UE may have lost its radio, or the edge
// itself may have stopped. So it judges each such time when the voice returns, and tells the call's other end of a drop by the numbers.

const (
	// A phone that stops sending whenever its user listens reports one short pause in mutedEvery.
	mutedEvery = 20 * time.Second

	// A call's checkpoint is no older than checkpointLasts when its edge stops.
	checkpointLasts = 4 * time.Second
	// A call that resumes on its ports within redialTakes was not hung up and dialled again.
	redialTakes = 3 * time.Second
)

// inheritedTalk returns until when a phone's user is taken to have talked to its predecessor, if any. A last state says so exactly.
// A call that is in a checkpoint is taken to have lasted.
func (p *phone) inheritedTalk(next session.Packet) mono.Time {
	f := p.flows
	switch {
	case f.talk.madeAt <= f.voiceAt:
		return f.voiceAt
	case f.talk.offeredFrom == 0 || p.predecessorsEnd().Sub(f.voiceAt) > checkpointLasts || !f.goesOnWith(next):
		return 0
	}
	if p.callsPhone() || f.voiceAt.Sub(f.voiceTakenAt) > dropsAfter { // or the numbers of its downlink will tell
		p.judgeTakeover()
	}
	return f.talk.madeAt
}

// predecessorsEnd returns the latest time at which the phone that this one was made from can have run.
func (p *phone) predecessorsEnd() mono.Time {
	t := &p.flows.talk
	if t.madeBy == session.SymptomEdgeRestarted && p.relayed != nil {
		if from, _ := p.relay.LastStop(); from != 0 {
			return min(from, t.madeAt)
		}
	}
	return t.madeAt
}

// endTalk has a new checkpoint taken once a UE's voice has stopped, or a successor would take its call to have lasted.
func (p *phone) endTalk() {
	if p.relayed == nil || p.flows == nil || p.flows.talk.offeredFrom == 0 || p.flows.talk.offeredAt == 0 {
		return
	}
	if t := &p.flows.talk; p.now.Sub(t.offeredAt) > dropsAfter {
		t.offeredFrom = 0
		p.outdate()
	} else if p.now.Sub(t.offeredAt) >= session.InCallFor {
		p.wake(t.offeredAt.Add(dropsAfter + time.Millisecond))
	}
}

// goesOnWith reports whether a frame has the ports of the last that was sent. Another call usually has others.
func (f *flows) goesOnWith(next session.Packet) bool {
	own, far := next.Ports()
	return own == f.spoke.OwnPort && far == f.spoke.Port
}

func (p *phone) callsPhone() bool { return p.cfg.Topology.PeerOf(p.flows.spoke.Far).Phone() }

// judgePause follows a time in which the phone was given no voice.
func (p *phone) judgePause(from mono.Time, next session.Packet) {
	f := p.flows
	farTalked := f.talk.takenFrom.Sub(from) < suspectAfter && p.now.Sub(f.voiceTakenAt) <= dropsAfter
	farPaused := p.now.Sub(from) < redialTakes && from.Sub(f.silentSince()) <= dropsAfter && f.goesOnWith(next)
	symptom := session.SymptomUESilent
	if from == f.talk.madeAt {
		symptom = f.talk.madeBy
	} else if p.isLent() || f.talk.recalledAt > from { // the UE may have spoken to a target
		symptom = session.SymptomHandover
	}
	switch gap := f.talk.rtp.gapBefore(next, from, p.now); {
	case p.relayed == nil, gap == gapPaused:
		if farTalked || f.talk.rtp.reportedAt != 0 {
			p.noteMuted(from)
		}
	case p.edgeStoppedSince(from):
		p.noteUnsent(session.SymptomEdgeRestarted, from)
	case gap == gapLost, farTalked, farPaused && p.callsPhone() && symptom != session.SymptomUESilent && gap != gapBetweenCalls:
		p.noteUnsent(symptom, from)
	case farPaused: // the call may have been hung up. This is only the cause of a drop that its other end has seen.
		p.noteTrouble(trouble{radio.Trouble{Symptom: symptom, Core: p.node.Core(), Cell: p.cell}, from})
	}
}

// judgeTakeover follows a sign that a restored call was going on when its edge stopped. That may have run for a beat after it last said so.
func (p *phone) judgeTakeover() {
	from, until := p.relay.LastStop()
	restored := p.flows.talk.madeBy == session.SymptomEdgeRestarted
	if restored && !p.flows.talk.omits && from != 0 && until.Sub(from) > dropsAfter+peer.EdgeAliveEvery && p.now.Sub(max(until, p.flows.talk.madeAt)) < session.InCallFor {
		p.noteUnsent(session.SymptomEdgeRestarted, from)
	}
}

// edgeStoppedSince reports whether a stop of its edge accounts for all the time since a phone's last frame.
func (p *phone) edgeStoppedSince(last mono.Time) bool {
	from, until := p.relay.LastStop()
	return last < until && from.Sub(last) < session.InCallFor && p.now.Sub(until) < session.InCallFor
}

// noteUnsent reports a silence of a UE's uplink that ends now, and passes it on to the call's other end.
func (p *phone) noteUnsent(symptom session.Symptom, from mono.Time) {
	p.active().talk.omits = true
	p.noteTrouble(trouble{radio.Trouble{Symptom: symptom, Length: p.now.Sub(from), Core: p.node.Core(), Cell: p.cell}, from})
}

// noteMuted reports a pause that ends now, which a gateway takes for a drop.
func (p *phone) noteMuted(from mono.Time) {
	if t := p.troubled(); t.mutedAt == 0 || from.Sub(t.mutedAt) >= mutedEvery || p.now.Sub(from) >= session.LostAfter {
		t.mutedAt = from
		p.notePause(from, p.node.Core())
	}
}

func (p *phone) notePause(from mono.Time, at session.CoreID) {
	p.noteTrouble(trouble{radio.Trouble{Symptom: session.SymptomMuted, Length: p.now.Sub(from), Core: at, Cell: p.cell}, from})
}

// noteOffer precedes the sending of each packet.
func (p *phone) noteOffer(ip session.Packet) {
	switch f := p.flows; {
	case f != nil && ip.Destination() == f.spoke.Far && ip.RTCP():
		p.offeredReport()
	case ip.Voice():
		p.offeredVoice(ip)
	}
}

// offeredReport takes RTCP from a user who sends no voice for a pause. A held call may end with no further frame.
func (p *phone) offeredReport() {
	f := p.flows
	last := cmp.Or(f.talk.offeredAt, f.voiceAt)
	if p.now.Sub(last) <= dropsAfter || p.now.Sub(f.talk.rtp.reportedAt) < lastingAfter {
		return
	}
	f.talk.rtp.reportedAt = p.now
	if p.now.Sub(f.voiceTakenAt) <= dropsAfter {
		p.notePause(last, p.node.Core())
	}
}

// tookFromFarEnd follows each packet from the call's other end, and precedes its being noted as voice.
func (p *phone) tookFromFarEnd(ip session.Packet, class frame.Class) {
	f := p.flows
	switch {
	case !ip.RTCP():
		f.talk.farHolds = f.talk.farHolds && class != frame.Voice
	case p.now.Sub(f.silentSince()) > dropsAfter && !f.talk.farHolds:
		f.talk.farHolds = true
		if f.talk.lost && !f.talk.unanswered {
			p.notePause(f.silentSince(), f.talk.takenAt)
		}
	}
}

// NoteLostGNB has a phone report that its UE's gNB has gone, if that may be why its voice has stopped. An edge can take seconds to learn so.
// If the voice had only just stopped the report is lasting, since no other witness may be left.
func (b *Beam) NoteLostGNB(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.flows == nil || p.flows.talk.offeredAt == 0 || p.now.Sub(p.flows.talk.offeredAt) > callOverAfter || p.frozen() {
		return
	}
	last, core := p.flows.talk.offeredAt, p.node.Core()
	p.noteTrouble(trouble{radio.Trouble{Symptom: session.SymptomUESilent, Lasting: p.now.Sub(last) < session.InCallFor, Core: core, Target: core, Cell: p.cell}, last})
}

// NoteStop has a phone report that its call has been silent since some time, because its edge did not run.
func (b *Beam) NoteStop(now mono.Time, i Index, since mono.Time) {
	b.at(now, i).noteUnsent(session.SymptomEdgeRestarted, since)
}
