package edge

import (
	"time"

	"baton/internal/base/mono"
)

// An edge asks far more often than TS 29.281 7.2.1 allows, so a gNB or its firewall may skip requests. A skipped request looks like
// a lost one. But a limit depends on how much the edge asks, and a cut does not. So the edge tests for a limit, just when an answer
// has shown that N3 is whole: at the gNB's first answer, and after requests have gone unanswered.
//
// A trial begins with a burst. A gNB that answers the end of it has no limit that matters. One that answers only the start has run
// out, and the edge goes on asking at its full pace to see how many requests in a row that gNB skips. From then on it asks so seldom
// that the limit skips none. So every later gap is evidence of loss, even if the trial had only met a full queue. A gNB that skips too many is treated as one that never answers.
//
// A large quota passes a burst, and runs out later. So each burst that is answered is followed by another, until the gNB has answered
// more than it did before its last gap. That at most doubles the requests, and the gNB never has more than one burst to read.
const (
	// burstLength is more than a second's requests. Any of the last burstEnd stands for them all, since N3 may lose some.
	burstLength = 64
	burstEnd    = 8
	// longTrial is more than a minute's requests. A gNB's first trial has so many, and a later one more only if its gaps are regular.
	longTrial = 3200
	// A burst that draws no answer at all may have been lost. It is sent again at the next answers, up to mostBursts in all.
	mostBursts = 8
	// A trial lasts trialRounds, which is 3 s. Of those a gNB may skip mostSkipped in a row, and still have rounds.
	trialRounds = 150
	mostSkipped = 60
	// After a gap, a limit is tried again once in retryLimited, since it may have changed, or after retryTooSlow if it left no rounds.
	retryLimited = time.Minute
	retryTooSlow = time.Hour
)

// echoLimit is what an edge knows of the limit on one gNB's answers.
type echoLimit struct {
	excused uint64 // how many requests in a row it may skip at the full pace, which the edge then leaves out itself
	// A limit explains the gaps of a first trial, which ended in firstEndedIn. One that appears later is as likely a full queue.
	isFirst      bool
	firstEndedIn uint64
	askedAt      mono.Time
	heardIn      uint64 // the last round that had been asked about when the latest answer came
	tooSlowUntil mono.Time
	// A trial has used up its quota between these rounds.
	provokedFrom, provokedTo uint64

	// A run is the answers between two gaps.
	run, lastRun uint64
	nextTrial    uint64 // how many requests that has to see answered, beyond its first burst

	triedAt mono.Time // zero until its first trial since it set up, or the process started
	trials  backoff
	trial   trial
	// repeats says that the last trial may have met a cut. The next answer starts another.
	repeats bool
	// suspect says that the gNB has never passed a trial, or that this one is the repeat. Its outcome then stands, whatever it is.
	suspect bool
}

// trial is one that is under way. The zero trial is none.
type trial struct {
	endsIn uint64 // its last round
	// A series is a burst, and length more. The latest has still to be followed by more.
	length, more uint64
	deep         bool   // a burst of this series has been answered
	again        bool   // this is not the first series
	ranOut       bool   // and it has ended in the middle of a burst too
	bursts       int    // how often the latest has been sent
	answered     uint64 // a bit for each of its requests
	skipped      uint64 // the most requests in a row since the first
}

func (l *echoLimit) isOnTrial() bool { return l.trial.endsIn != 0 }

func (l *echoLimit) isUndecided() bool { return l.isOnTrial() || l.repeats }

// explains reports whether the gNB may have skipped so many requests before a round's.
func (l *echoLimit) explains(skipped, round uint64) bool {
	return skipped == 0 || skipped <= l.excused && round <= l.firstEndedIn || l.provokedFrom < round && round <= l.provokedTo
}

// isPaced reports whether requests are spaced out for a limit.
func (l *echoLimit) isPaced() bool { return l.excused > 0 && !l.isOnTrial() }

// nextAt returns when the next request may go.
func (l *echoLimit) nextAt() mono.Time {
	if !l.isPaced() {
		return 0
	}
	return l.askedAt.Add(time.Duration(l.excused+1) * proveAfter)
}

// patience returns for how many more looks the gNB may be silent, before its path is down.
func (l *echoLimit) patience() int {
	rounds := l.excused
	if l.isUndecided() {
		rounds = trialRounds
	}
	return int(time.Duration(rounds) * proveAfter / pathEvery)
}

// A burst's requests are numbered from 1, in both octets. No round has such a number, and it reads the same in either byte order.
func burstSequence(place int) uint16 { return uint16(place+1) * 0x0101 }

func burstPlace(sequence uint16) (place int, inBurst bool) {
	place = int(sequence&0xff) - 1
	return place, place >= 0 && place < burstLength && sequence == burstSequence(place)
}

// watchLimit takes an answer that follows some skipped requests, or none. It may start a trial.
func (e *Edge) watchLimit(g *gnb, skipped uint64) {
	p, l := &g.path, &g.path.limit
	if skipped > 0 {
		l.endRun()
	}
	l.run, l.heardIn = l.run+1, p.Asked
	switch {
	case l.isOnTrial():
		if skipped > 0 && l.trial.takeGap(skipped) {
			e.sendBurst(g)
		}
	case l.wantsTrial(e.now, skipped):
		l.isFirst = l.triedAt == 0 || l.isFirst && l.repeats
		l.trial = trial{endsIn: p.Asked + trialRounds, length: l.nextTrial / burstLength, more: l.nextTrial / burstLength}
		l.triedAt, l.repeats, l.nextTrial = e.now, false, 0
		e.sendBurst(g)
		e.askSoon(g)
	}
}

// takeGap reports whether to send a burst. A quota's first gap may have been only the end of its period, so a second series measures a
// whole one. If that is short too, the quota lets the usual pace through.
func (t *trial) takeGap(skipped uint64) bool {
	t.skipped = max(t.skipped, skipped)
	if t.deep {
		if t.more = t.length; t.again && t.skipped <= mostSkipped {
			t.more, t.ranOut = 0, t.answered != 0
		}
		t.deep, t.again, t.bursts, t.answered = false, true, 0, 0
	}
	return t.answered == 0 && t.bursts < mostBursts
}

// endRun follows a gap.
func (l *echoLimit) endRun() {
	l.nextTrial = l.run + burstLength
	if regular := max(l.run, l.lastRun)-min(l.run, l.lastRun) <= l.run/8; !regular {
		l.nextTrial = min(l.nextTrial, longTrial)
	}
	l.run, l.lastRun = 0, l.run
}

// beginAgain precedes a gNB's first rounds. It may have had some before, until a trial ended its run.
func (l *echoLimit) beginAgain() {
	*l = echoLimit{suspect: true, nextTrial: max(longTrial, l.run+burstLength)}
}

func (l *echoLimit) wantsTrial(now mono.Time, skipped uint64) bool {
	switch {
	case l.triedAt == 0, l.repeats:
		return true
	case skipped > 0 && !l.isPaced():
		return l.trials.due(now)
	}
	return skipped > 0 && now.Sub(l.triedAt) >= retryLimited
}

func (e *Edge) sendBurst(g *gnb) {
	g.path.limit.trial.bursts++
	for place := range burstLength {
		if g.path.echoes {
			e.sendEcho(g, burstSequence(place))
		} else {
			e.sendStray(g, burstSequence(place))
		}
	}
}

// burstAnswered takes the answer to one request of a burst. It counts also after the trial, since the gNB may have stalled.
func (e *Edge) burstAnswered(g *gnb, place int) {
	p, l := &g.path, &g.path.limit
	l.run++
	l.trial.answered |= 1 << place
	if place < burstLength-burstEnd {
		return
	}
	if t := &l.trial; t.more > 0 && isPrefix(t.answered) {
		if t.deep = true; place == burstLength-1 {
			t.more, t.bursts, t.answered = t.more-1, 0, 0
			e.sendBurst(g)
		}
		return
	}
	if l.isOnTrial() && !p.owes() {
		e.stop(&p.prover)
	}
	if l.trial.ranOut {
		l.provokedFrom, l.provokedTo = l.trial.endsIn-trialRounds, p.latest
	}
	l.tooSlowUntil = 0
	l.decide(0)
	e.settlePath(g)
}

func isPrefix(answered uint64) bool { return answered&(answered+1) == 0 }

// trialIsOver waits for a gNB whose answers are only late. The requests that it has yet to read say nothing of a limit.
func (p *path) trialIsOver() bool {
	l := &p.limit
	return l.isOnTrial() && p.Asked >= l.trial.endsIn && (p.latest+mostSkipped >= l.trial.endsIn || p.Asked-l.heardIn > mostSkipped)
}

// endTrial follows the last round of a trial whose burst has not been answered to its end.
func (e *Edge) endTrial(g *gnb) {
	p, l := &g.path, &g.path.limit
	skipped := max(l.trial.skipped, p.Asked-l.heardIn)
	if l.isFirst {
		l.firstEndedIn = p.Asked + 1
	}
	switch {
	case !isPrefix(l.trial.answered): // a limit would have passed its start, and then nothing. This N3 loses datagrams.
		l.decide(0)
	case skipped > mostSkipped && !l.suspect:
		l.trial, l.repeats, l.suspect = trial{}, true, true
	case skipped > mostSkipped:
		l.decide(0)
		l.tooSlowUntil = e.now.Add(retryTooSlow)
		e.endRounds(g)
	case skipped == 0:
		l.decide(0)
	default:
		l.decide(skipped + skipped/4 + 2) // for jitter, and for the few requests that go out of turn
	}
	e.settlePath(g)
}

func (l *echoLimit) decide(excused uint64) {
	if (excused == 0) != (l.excused == 0) { // a deep bucket passes a burst when it is full, and soon runs out again
		l.trials = backoff{}
	}
	l.excused, l.trial, l.repeats, l.suspect = excused, trial{}, false, false
}
