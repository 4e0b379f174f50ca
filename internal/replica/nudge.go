package replica

import (
	"time"

	"baton/internal/base/mono"
)

// A replica that copies a snapshot or a log cannot tell by a timer whether an answer is lost or still crossing a thin link,
// and asking again would only lengthen the queue. So it nudges its source, which answers twice: at once, to show that it
// lives, and on the bulk lane, behind all that it has sent. What is missing when that answer comes has been lost.
const (
	nudgeEvery = 500 * time.Millisecond
	// copyPatience is how long a copy waits for a silent source.
	copyPatience = 5 * time.Second
	// maxVainRepeats is how often it asks again with no result, from a source that lives and may have dropped the copy.
	maxVainRepeats = 8
)

// waiting is a replica's wait for the answers to its requests.
type waiting struct {
	number           uint64 // of the nudges since the last request
	heardAt, nudgeAt mono.Time
	repeats          int  // since the last result
	due              bool // a request is to be made, or made again
}

// progress follows a result.
func (w *waiting) progress(now mono.Time) {
	w.heardAt, w.nudgeAt, w.repeats = now, now.Add(nudgeEvery), 0
}

// asked follows a request.
func (r *Replica) asked(now mono.Time, w *waiting) {
	r.streams++
	w.number, w.due, w.nudgeAt = r.streams, false, now.Add(nudgeEvery)
}

func (w *waiting) hopeless(now mono.Time) bool {
	return now.Sub(w.heardAt) > copyPatience || w.repeats > maxVainRepeats
}

// await nudges the source if that is due, and returns when it next will be.
func (r *Replica) await(now mono.Time, w *waiting, source int) mono.Time {
	if now >= w.nudgeAt {
		w.nudgeAt = now.Add(nudgeEvery)
		r.send(source, false, &nudge{w.number}, 0)
	}
	return w.nudgeAt
}

// answerNudge follows the sending of all that a peer has asked for. It keeps what the peer is copying.
func (r *Replica) answerNudge(now mono.Time, to int) {
	p := &r.peers[to]
	p.upload.askedAt, p.needsUntil = now, max(p.needsUntil, now.Add(copyPatience))
	r.send(to, false, &nudged{nudge{p.nudge}, false}, 0)
	r.send(to, true, &nudged{nudge{p.nudge}, true}, 0)
	p.nudge = 0
}

func (r *Replica) receiveNudged(now mono.Time, m *nudged) {
	var w *waiting
	switch {
	case r.download != nil:
		w = &r.download.waiting
	case r.recovery != nil:
		w = &r.recovery.waiting
	default:
		return
	}
	if m.number != w.number {
		return
	}
	w.heardAt = now
	if m.behind && !w.due {
		w.due, w.repeats = true, w.repeats+1
	}
}
