package host

import (
	"time"

	"baton/internal/base/mono"
)

// Packets come first, so a loop that they all but fill would leave a setting satellite's UEs behind, and one that they overfill would
// queue them for seconds. Such a loop is pressed, and gives way in three steps:
//
//  1. Its calls give up their second legs to its own core, which are a quarter of their cost.
//  2. Signalling gets a quarter of its time, if it wants that.
//  3. Packets that have then waited staleAfter are dropped unread. Every call loses some frames, and none falls silent.
const (
	shareOver          = 200 * time.Millisecond
	mostPacketsPercent = 75
	pressedFor         = time.Second
	staleAfter         = 80 * time.Millisecond
)

// pressure measures how much of the loop's time packets take while other work waits.
type pressure struct {
	since   mono.Time
	packets time.Duration
	until   mono.Time // it is pressed until then
}

// note takes a turn whose packets lasted from began to ended, and reports whether they have taken too much for shareOver.
func (p *pressure) note(began, ended mono.Time, workWaits bool) bool {
	if workWaits {
		p.packets += min(ended.Sub(began), shareOver/2) // one pause of the process is no overload
	}
	over := ended.Sub(p.since)
	if over < shareOver {
		return false
	}
	tooMuch := p.packets > over/100*mostPacketsPercent
	p.since, p.packets = ended, 0
	return tooMuch
}

func (p *pressure) prolong(now mono.Time) { p.until = now.Add(pressedFor) }

// patience returns how long a packet may have waited, and still be carried.
func (p *pressure) patience(now mono.Time) time.Duration {
	if now < p.until {
		return staleAfter
	}
	return mono.Never.Sub(0)
}

// signallingUntil returns until when signalling may go on, after packets that lasted from began to ended.
func (p *pressure) signallingUntil(began, ended mono.Time) mono.Time {
	if ended >= p.until {
		return ended
	}
	return ended.Add(min(ended.Sub(began), 4*packetsFor) * (100 - mostPacketsPercent) / mostPacketsPercent)
}
