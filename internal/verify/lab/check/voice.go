package check

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

// judgeVoice measures the phone's calls. If it is the one that answers for them
// (of a local call's two phones, the one with the lower IMSI), it returns their silences.
func (l *life) judgeVoice() []period {
	f := l.figures()
	for e := range l.each(history.Frames) {
		f.Frames.add(Frames{
			Sent: uint64(e.Frames.Sent), Lost: uint64(e.Frames.Sent - min(e.Frames.Heard, e.Frames.Sent)),
			Late: uint64(e.Frames.Late), Duplicated: uint64(e.Frames.Duplicated),
		})
	}
	var dials []mono.Time
	for e := range l.each(history.Dial) {
		dials = append(dials, e.At)
	}
	if len(dials) == 0 {
		return nil
	}
	if l.partner == nil {
		l.countAnchored(dials)
	}
	live := l.mayTalk().within(period{dials[0], l.world.end})
	if l.partner != nil {
		live = live.and(l.partner.mayTalk())
	}
	silences := l.silences(nil, live)
	if slices.ContainsFunc(silences, isLong) {
		l.noteSilences(live)
	}
	if l.partner != nil {
		silences = l.partner.silences(silences, live)
	}
	l.measureGaps(silences, live)
	if l.partner != nil && l.partner.IMSI.String() < l.IMSI.String() {
		return nil
	}

	longest := make([]time.Duration, len(dials))
	for _, s := range silences {
		next, _ := slices.BinarySearch(dials, s.From+1)
		call, step := max(next-1, 0), l.out.step(s.From.Add(history.FrameSpacing)) // when the first frame was missed
		longest[call] = max(longest[call], s.length())
		step.WorstSilenceMs = max(step.WorstSilenceMs, milliseconds(s.length()))
	}
	whole := l.losesFewFrames() && (l.partner == nil || l.partner.losesFewFrames())
	for _, silence := range longest {
		call := Calls{Count: 1, LongestSilenceMs: milliseconds(silence)}
		if silence > history.DropSilence {
			call.Dropped = 1
		} else if whole {
			call.Clear = 1
		}
		f.Calls.add(call)
		f.Silence.Add(silence)
	}
	return silences
}

// losesFewFrames reports whether each of the phone's streams lost under 1%. Frames are counted over all its calls.
func (l *life) losesFewFrames() bool {
	for e := range l.each(history.Frames) {
		if lost := e.Frames.Sent - min(e.Frames.Heard, e.Frames.Sent); lost > 0 && 100*uint64(lost) >= uint64(e.Frames.Sent) {
			return false
		}
	}
	return true
}

// mayTalk returns when the phone was entitled to voice. An emergency call passes any bar, plan and balance.
func (l *life) mayTalk() periods {
	if slices.Contains(l.world.run.Emergency, l.Group) {
		return l.live
	}
	var muted []period
	from := forever
	for _, a := range l.account.actions {
		if a.Kind == history.Replan && !a.Voice {
			from = min(from, a.Requested)
		} else if a.Kind == history.Replan {
			muted, from = append(muted, period{from, a.Answered.Add(revocationLimit)}), forever
		}
	}
	return l.entitled.and(unite(muted, []period{{from, forever}}, l.lastCredit()).not())
}

// lastCreditSettles is the longest from when a UE's last credit is on its way to the word that it is gone.
const lastCreditSettles = time.Second

// lastCredit returns those times. A native phone is told as soon as a packet does not fit. A standard UE loses its PDU session
// at that word, so its edge first waits to hear whether any of its last uplink was lost.
func (l *life) lastCredit() (settling []period) {
	had := true
	for _, e := range l.events {
		if !statesCredit(e) {
			continue
		}
		if had && e.NoCredit && l.standard() && l.couldHaveSpent(e.Version) {
			settling = append(settling, period{e.At.Add(-lastCreditSettles), e.At})
		}
		had = !e.NoCredit
	}
	return settling
}

// silences appends the recorded times between frames, as far as they fall in live.
// They overlap, being of both directions.
func (l *life) silences(into []period, live periods) []period {
	hungUp := forever
	for _, e := range l.events {
		switch e.Kind {
		case history.Answer:
			// Before the clock starts, a call that has not been answered is still being set up.
			into = live.clip(into, period{max(e.Since, 0), e.At})
		case history.Silent:
			into = live.clip(into, period{e.Since, e.At})
		case history.Heard:
			at := e.At
			for _, gap := range e.Gaps {
				into = live.clip(into, period{at, at.Add(gap)})
				at = at.Add(gap)
			}
		case history.HangUp:
			hungUp = e.At
		case history.Dial:
			into, hungUp = live.clip(into, period{hungUp, e.At}), forever
		}
	}
	// A phone hangs up when a core tells it to, and that is no excuse unless the operator gave cause.
	return live.clip(into, period{hungUp, forever})
}

// measureGaps finds the voice gap of each handover. A silence that straddles the edge of the window counts whole.
func (l *life) measureGaps(silences []period, live periods) {
	for i := range l.transfers {
		t := &l.transfers[i]
		if !t.isHandover() || !live.has(t.From) {
			continue
		}
		from, until := t.From.Add(-history.WatchMargin), t.Until.Add(history.WatchMargin)
		longest, began := time.Duration(0), t.From
		for _, s := range silences {
			if s.From < until && from < s.Until && s.length() > longest {
				longest, began = s.length(), s.From.Add(history.FrameSpacing)
			}
		}
		gap, step := max(longest-history.FrameSpacing, 0), l.out.step(began)
		l.figures().Gap.Add(gap)
		step.WorstGapMs = max(step.WorstGapMs, milliseconds(gap))
	}
}
