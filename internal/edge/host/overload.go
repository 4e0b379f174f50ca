package host

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
)

// Packets come first, and a loop that is short of time gives way in three steps:
//
//  1. While a turn's packets take yieldAfter, signalling that can wait gets only one part in leastShare of the time. With none,
//     a full loop would never make the handovers that relieve it. That doubles once signalling has been behind for
//     starvedAfter, since a UE that is left under a setting satellite loses more than some frames.
//     One that is waking does not, so those get little of that part while packets have waited wakingWaitsAfter.
//  2. Once they take mostPacketsPercent of shareOver, the loop is pressed. Its calls give up their second legs to its own core,
//     which are a quarter of their cost. Half that share is enough while signalling has been behind for laggingAfter.
//  3. A pressed loop drops the packets that have waited staleAfter, unread. Every call loses some frames, and none falls silent.
const (
	yieldAfter         = 3 * time.Millisecond
	wakingWaitsAfter   = 20 * time.Millisecond
	leastShare         = 8
	starvedAfter       = 2 * time.Second
	laggingAfter       = 200 * time.Millisecond
	shareOver          = 100 * time.Millisecond
	mostPacketsPercent = 70
	pressedFor         = time.Second
	staleAfter         = 80 * time.Millisecond
	// Any loop drops the packets that have waited uselessAfter, as they have behind a pause of its process. They would be billed,
	// though their senders have given them up, and could pass a bar that came meanwhile.
	uselessAfter = edge.UselessAfter
)

// pressure measures how much of the loop's time packets take while other work waits.
type pressure struct {
	since      mono.Time
	packets    time.Duration
	lastTook   time.Duration // the packets of the last turn
	until      mono.Time     // it is pressed until then
	signalAt   mono.Time     // when signalling is next due its least share
	caughtUpAt mono.Time     // when it last had nothing left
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
	if now < p.until {
		return staleAfter
	}
	return uselessAfter
}

// yields reports whether signalling is to wait, in a turn whose packets lasted from began to ended.
func (p *pressure) yields(began, ended mono.Time) bool {
	return ended.Sub(began) >= yieldAfter && ended < p.signalAt
}

// signalled takes a piece of signalling. One that seems longer than packetsFor was paused.
func (p *pressure) signalled(began, ended mono.Time, unfinished bool) {
	if !unfinished {
		p.caughtUpAt = ended
	}
	parts := time.Duration(leastShare)
	if ended.Sub(p.caughtUpAt) >= starvedAfter {
		parts /= 2
	}
	dueAt := min(max(p.signalAt, began.Add(-2*packetsFor)), began) // it may have had to wait for the end of a turn
	p.signalAt = dueAt.Add(parts * min(ended.Sub(began), packetsFor))
}

// visit is a turn's time at one socket. Its packetsFor begins after the last batch that was all stale, or else a loop that is
// far behind could spend every visit on dropping, and carry nothing. That may take dropsFor.
type visit struct{ began, until mono.Time }

const dropsFor = 8 * packetsFor

func beginVisit(now mono.Time) visit { return visit{now, now.Add(packetsFor)} }

// goesOn follows a batch.
func (v *visit) goesOn(now mono.Time, allStale bool) bool {
	if allStale {
		v.until = min(now, v.began.Add(dropsFor)).Add(packetsFor)
	}
	return now < v.until
}
