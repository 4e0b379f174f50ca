package host

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
)

// What keeps a promise is done in every turn: see docs/design/edges.md. Packets come next, and a loop that is short of time gives way
// in three steps:
//
//  1. While a turn's packets take yieldAfter, other signalling gets only a share of the time. That grows with the wait of its oldest
//     message or timer, from leastPercent to mostPercent, since a UE that is left under a setting satellite loses more than some frames.
//     One that is waking does not, so those get only what the rest leaves of that share.
//  2. Once they take mostPacketsPercent of shareOver, the loop is pressed. Its calls give up their second legs to its own core,
//     which are a quarter of their cost. Half that share is enough while signalling has been behind for laggingAfter.
//  3. A pressed loop drops the packets that have waited staleAfter, unread. Every call loses some frames, and none falls silent.
//     For each further shareOver in which its queue stands, it halves that patience, up to mostHaste times.
const (
	yieldAfter                = 3 * time.Millisecond
	leastPercent, mostPercent = 12, 75
	waitPerPercent            = 20 * time.Millisecond
	signalsFor                = 5 * packetsFor
	laggingAfter              = 200 * time.Millisecond
	shareOver                 = 100 * time.Millisecond
	mostPacketsPercent        = 70
	pressedFor                = time.Second
	staleAfter                = 80 * time.Millisecond
	mostHaste                 = 3
	// A queue stands if the loop never sleeps, and no turn finds it shorter than standsAt.
	standsAt = 15 * time.Millisecond
	// While packets wait holdRequestsAfter, which only those of its older calls outlast, it takes no new handover.
	holdRequestsAfter = staleAfter * 5 / 4
	// A full edge's successor would carry its backlog for seconds, and a call between two of its UEs would wait in it twice.
	// So for catchUpFor it drops what has waited catchUpPatience.
	catchUpPatience = 20 * time.Millisecond
	catchUpFor      = 500 * time.Millisecond
	// Any loop drops the packets that have waited uselessAfter, as they have behind a pause of its process. They would be billed,
	// though their senders have given them up, and could pass a bar that came meanwhile.
	uselessAfter = edge.UselessAfter
)

// pressure measures how much of the loop's time packets take while other work waits.
type pressure struct {
	since          mono.Time
	packets        time.Duration
	lastTook       time.Duration // the packets of the last turn
	until          mono.Time     // it is pressed until then
	catchesUpUntil mono.Time
	first          firstFrames
	signalAt       mono.Time     // when signalling is next due its share
	pieceTook      time.Duration // its last piece
	caughtUpAt     mono.Time     // when it last had nothing left
	queue          queue
}

// queue is how long the loop's packets have kept waiting.
type queue struct {
	since    mono.Time
	drained  bool // in some turn since then
	stoodFor int  // how many more times it has stood than not, lately
}

// note takes a turn, and the longest that a datagram of it had waited.
func (q *queue) note(now mono.Time, waited time.Duration, slept bool) {
	q.drained = q.drained || slept || waited < standsAt
	if now.Sub(q.since) < shareOver {
		return
	}
	if q.drained {
		q.stoodFor = max(q.stoodFor-1, 0)
	} else {
		q.stoodFor = min(q.stoodFor+1, mostHaste+1)
	}
	q.since, q.drained = now, false
}

// haste returns how often the patience is to be halved. One stall makes a queue stand once.
func (p *pressure) haste(now mono.Time) int {
	if now < p.catchesUpUntil {
		return 0
	}
	return max(p.queue.stoodFor-1, 0)
}

// note takes a turn whose packets lasted from began to ended, and reports whether they have taken too much for shareOver.
func (p *pressure) note(began, ended mono.Time, workWaits bool) bool {
	took := ended.Sub(began)
	if workWaits {
		p.packets += min(took, max(shareOver/4, p.lastTook)) // one pause of the process is no overload
	}
	p.lastTook = took
	over := ended.Sub(p.since)
	if over < shareOver {
		return false
	}
	most := over / 100 * mostPacketsPercent
	if ended.Sub(p.caughtUpAt) >= laggingAfter {
		most /= 2
	}
	tooMuch := p.packets > most
	p.since, p.packets = ended, 0
	return tooMuch
}

func (p *pressure) prolong(now mono.Time) { p.until = now.Add(pressedFor) }

// patience returns how long a packet may have waited, and still be carried.
func (p *pressure) patience(now mono.Time) time.Duration {
	switch {
	case now < p.catchesUpUntil:
		return catchUpPatience
	case now < p.until:
		return staleAfter
	}
	return uselessAfter
}

// owesSignalling reports whether signalling has had less than its share.
func (p *pressure) owesSignalling(now mono.Time) bool { return now >= p.signalAt }

// signalsOn reports whether a turn that has been signalling since some time has another piece. Its packets leave only after the last.
func (p *pressure) signalsOn(since, now mono.Time) bool {
	return p.owesSignalling(now) && now.Sub(since) < signalsFor
}

// signalled takes a piece of signalling, and how long the oldest that is left has waited. One piece that is far longer than the last was paused.
func (p *pressure) signalled(began, ended mono.Time, unfinished bool, waited time.Duration) {
	if !unfinished {
		p.caughtUpAt = ended
	}
	took := min(ended.Sub(began), max(packetsFor, 2*p.pieceTook))
	percent := min(max(waited/waitPerPercent, leastPercent), mostPercent)
	dueAt := min(max(p.signalAt, began.Add(-2*packetsFor)), began) // it may have had to wait for the end of a turn
	p.signalAt, p.pieceTook = dueAt.Add(took*100/percent), took
}

// visitFor returns how long a turn may stay at a socket, given the last part that it has taken there. A queue that is too long for
// every call is first cut down: it also has the cores' answers to handovers, and the signalling that it would yield to begins more of those.
// So is a successor's backlog, once its calls have had their first frames.
func (p *pressure) visitFor(now mono.Time, part []udp.Datagram) time.Duration {
	if len(part) == 0 || p.first.owed != bothWays {
		return packetsFor
	}
	switch waited := part[len(part)-1].Waited; {
	case now < p.catchesUpUntil && waited > catchUpPatience, waited > 2*staleAfter>>min(p.haste(now), 2):
		return 6 * packetsFor
	}
	return packetsFor
}
