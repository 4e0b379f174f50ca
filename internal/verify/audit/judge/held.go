package judge

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	// openFor is how much of its last traffic may be unreported or unconfirmed when a phone or its edge loses its memory.
	openFor = 3 * time.Second
	// Each replica of a shard may have counted those bytes, and the home adds their figures up.
	heldTimes = 5
	allCredit = 1 << 60
)

// mostHeld returns how much of a prepaid phone's credit may be held at some time, because it or its edge had lost its memory.
func (c *court) mostHeld(l *life, at time.Duration) (bytes int64) {
	for _, loss := range c.memoryLosses(l) {
		switch {
		case loss.from > at:
		case c.ownerMayBeSilent(l, loss):
			return allCredit
		default:
			bytes += heldTimes * openAround(l, loss)
		}
	}
	return bytes
}

// memoryLosses returns the times from each such loss until the phone's next attach.
func (c *court) memoryLosses(l *life) (losses []span) {
	for _, restart := range l.restarts {
		losses = append(losses, span{from: restart.At})
	}
	if l.Standard {
		losses = append(losses, c.unaware(l)...)
	}
	for i := range losses {
		losses[i].until = never
		if next := slices.IndexFunc(l.attaches, func(e *record.Event) bool { return e.At > losses[i].from }); next >= 0 {
			losses[i].until = l.attaches[next].At
		}
	}
	return losses
}

// ownerMayBeSilent reports whether a core of the session that was lost may have been out of its home's reach, so that all credit is held.
func (c *court) ownerMayBeSilent(l *life, loss span) bool {
	return slices.ContainsFunc(c.faults, func(f Fault) bool {
		whole := f.Kind == Cut || f.Kind == Gone || f.Kind == Down || f.Kind == Blackout
		return whole && f.mended().meets(loss) && (c.carries(f, l) || l.homedAt(f.Core, loss))
	})
}

// openAround returns the bytes that passed, or were lost, from just before a loss until its end. Earlier uplink that was lost may be open too.
func openAround(l *life, loss span) (bytes int64) {
	loss.from -= openFor
	for _, e := range l.of(record.Uplink, record.Downlink, record.Untaken, record.Lost) {
		switch {
		case e.Kind != record.Lost:
			bytes += within(e, loss)
		case e.Since <= loss.until && (e.At >= loss.from || e.Text == string(record.Uplink)):
			bytes += int64(e.Units) * session.MTU
		}
	}
	return bytes
}
