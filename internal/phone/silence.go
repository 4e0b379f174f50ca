package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A phone that another core covers does not wait long for a silent one. Silent means that no replica shows that it hears
// anybody, and that a probe has gone unanswered: a core that is only overloaded keeps its phones. Calls give up first.
// Giving up decides nothing, since the phone keeps its epoch while it asks elsewhere: see search.go.
const (
	// A call probes when it has heard nothing for callSilence, and its core has answered nobody for
	// coreSilence. It gives up callSlack after the answer was due.
	callSilence = 30 * time.Millisecond
	coreSilence = 10 * time.Millisecond
	callSlack   = 20 * time.Millisecond
	// ticketSlack is the same at another core, whose first answer costs it more.
	ticketSlack = 35 * time.Millisecond
	// beforeNextFrame is how far ahead a call sets a timer for that. Its next frame does for anything later.
	beforeNextFrame = 16 * time.Millisecond
	// otherSlack is the same for a phone that is not in a call. It leaves room for a second try.
	otherSlack = 450 * time.Millisecond
	// slowestRoundTrip stands in for a radio that has not been timed.
	slowestRoundTrip = 110 * time.Millisecond
	// A radio is timed every timeEvery, or every timeOften where a phone could leave it. The least of the
	// last second or two counts: a ping that met a storm's queue must not slow every call's escape.
	timeEvery = time.Second
	timeOften = 125 * time.Millisecond
)

// stopwatch times the radio of one core, for all the phones of a Beam.
type stopwatch struct {
	askedAt          mono.Time
	nonce            uint32
	since            mono.Time
	latest, previous time.Duration // the least since then, and in the period before; zero until measured
}

func (b *Beam) stopwatchOf(core session.CoreID) *stopwatch {
	for len(b.stopwatches) <= int(core) {
		b.stopwatches = append(b.stopwatches, stopwatch{})
	}
	return &b.stopwatches[core]
}

// timeRadio pings the core that a phone is tuned to, unless some phone just has.
func (b *Beam) timeRadio(p *phone) {
	w := b.stopwatchOf(p.node.Core())
	every := timeEvery
	if p.hasOtherCover() && w.nonce == 0 {
		every = timeOften
	}
	if w.askedAt != 0 && b.now.Sub(w.askedAt) < every {
		return
	}
	w.askedAt, w.nonce = b.now, b.random.Uint32()|1
	b.clearToLegs(p, true, &radio.Ping{Session: p.id, Nonce: w.nonce})
}

// timed takes the answer to a ping, and reports whether timeRadio had sent it.
func (b *Beam) timed(from session.CoreID, m *radio.Ping) bool {
	w := b.stopwatchOf(from)
	if w.nonce == 0 || m.Nonce != w.nonce {
		return false
	}
	took := max(b.now.Sub(w.askedAt), 1)
	if w.latest == 0 || w.askedAt.Sub(w.since) >= timeEvery {
		w.since, w.previous, w.latest = w.askedAt, w.latest, took
	}
	w.nonce, w.latest = 0, min(w.latest, took)
	return true
}

// roundTrip returns how long the radio of the core that a phone is tuned to takes to answer.
func (b *Beam) roundTrip(p *phone) time.Duration {
	switch w := b.stopwatchOf(p.node.Core()); {
	case w.previous != 0:
		return min(w.latest, w.previous)
	case w.latest != 0:
		return w.latest
	}
	return slowestRoundTrip
}

// answerWithin returns how long a phone waits for the core that it is tuned to, if another covers it.
func (b *Beam) answerWithin(p *phone) time.Duration {
	switch {
	case !p.inCall(b.now):
		return b.roundTrip(p) + otherSlack
	case b.stopwatchOf(p.node.Core()).latest == 0: // the stand-in has slack of its own
		return slowestRoundTrip
	case p.state == moving || p.state == searching && p.node.Shard() != p.servedBy:
		return b.roundTrip(p) + ticketSlack
	}
	return b.roundTrip(p) + callSlack
}

func (p *phone) hasOtherCover() bool { return len(p.beacons) > 1 }

// lastAnswer returns when the shard that a phone is tuned to last showed that it hears the phone, or any other.
func (b *Beam) lastAnswer(p *phone) mono.Time {
	at := p.answeredAt
	for replica := range b.shardSize(p) {
		at = max(at, b.hearingAt[p.node.Shard().Node(replica)])
	}
	return at
}

// abandonAt returns when a phone that asked its core something at that time should try another, or mono.Never.
func (b *Beam) abandonAt(p *phone, askedAt mono.Time) mono.Time {
	if !p.hasOtherCover() {
		return mono.Never
	}
	return max(askedAt, b.lastAnswer(p)).Add(b.answerWithin(p))
}

// watchCore is a call's test of its core. It follows each frame that the call sends, so only a silence needs a timer.
func (b *Beam) watchCore(p *phone) {
	if !p.hasOtherCover() || p.state != served || p.ticket != nil || p.leaveBy != 0 || !p.inCall(b.now) {
		return
	}
	b.timeRadio(p)
	probeAt := p.answeredAt.Add(callSilence)
	if probeAt.Sub(b.now) > beforeNextFrame {
		return
	}
	heardAt := b.lastAnswer(p)
	switch probeAt = max(probeAt, heardAt.Add(coreSilence)); {
	case probeAt.Sub(b.now) > beforeNextFrame:
	case b.now < probeAt:
		b.wake(p, probeAt)
	case p.testedAt <= heardAt || p.testedAt < p.deafUntil: // an answer that came while it was retuning is lost
		p.testedAt = b.now
		b.signalLegs(p, true, b.activation(p))
		b.wake(p, b.abandonAt(p, p.testedAt))
	case b.now < b.abandonAt(p, p.testedAt):
		b.wake(p, b.abandonAt(p, p.testedAt))
	default:
		b.abandon(p)
	}
}

// prepare has a call that will move ask for a way back, so that the target's death costs it no trip to the home.
func (b *Beam) prepare(p *phone) {
	if p.askAt == 0 || !p.inCall(b.now) || b.now < p.deafUntil {
		return
	}
	m := &radio.Prepare{Target: p.nextTarget()}
	if until := p.beacons[p.beacon(p.node.Core())].Until; until != mono.Never {
		m.CoveredFor = until.Sub(b.now)
	}
	b.signalLegs(p, true, m)
}
