package triage

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
)

const (
	// A call has proved that there is room for it once no hop has refused it for provedAfter.
	// It keeps that standing through pauses, handovers and changes of replica, until it has been silent for overAfter.
	provedAfter = 400 * time.Millisecond
	overAfter   = time.Minute
	// An established call is given up once it has been refused for givenUpAfter, with no break of refusalLasts. It has dropped by then.
	givenUpAfter = 300 * time.Millisecond
	refusalLasts = 150 * time.Millisecond
	// RedialAfter is about how long a call is held back.
	RedialAfter = 2 * time.Second
	// refuseEvery is how many frames of a call a hop sheds for each time that it tells the origin.
	refuseEvery = 4
)

// Call is the standing of one address's voice, which its origin keeps. The zero Call has not begun.
type Call struct {
	provedAt                mono.Time
	spokeAt, heldUntil      mono.Time
	refusedSince, refusedAt mono.Time
}

// Held reports whether the origin is to send no voice now.
func (c *Call) Held(now mono.Time) bool { return now < c.heldUntil }

// Redials reports whether a call that was refused is trying again, and has yet to prove that there is room.
func (c *Call) Redials(now mono.Time) bool { return c.heldUntil != 0 && now < c.provedAt }

// InDoubt reports whether the call is new, held back or being refused.
func (c *Call) InDoubt(now mono.Time) bool {
	return now < c.provedAt || c.Held(now) || c.refusedAt != 0 && now.Sub(c.refusedAt) <= refusalLasts
}

// Speak notes a voice packet that the origin has just packed, and marks it if the call is not established yet.
func (c *Call) Speak(now mono.Time, p *frame.Packet) {
	if c.spokeAt == 0 || now.Sub(c.spokeAt) > overAfter {
		c.provedAt = now.Add(provedAfter)
	}
	c.spokeAt = now
	if now < c.provedAt {
		p.MarkUnproved()
	}
}

// Answered notes a voice packet from the call's other end. If that has dialled again and got through, this end waits no longer.
func (c *Call) Answered(p *frame.Packet) {
	if p.Unproved() {
		c.heldUntil = 0
	}
}

// Disprove makes an established call a new one.
func (c *Call) Disprove(now mono.Time) { c.provedAt = now.Add(provedAfter) }

// Refused notes that some hop has no room for the call by either leg. It reports whether the call is
// now held back, for wait. It will then try again as a new one. Origins must vary wait, so that they do not all return together.
func (c *Call) Refused(now mono.Time, wait time.Duration) (held bool) {
	if c.spokeAt == 0 {
		return false
	}
	if now.Sub(c.refusedAt) > refusalLasts {
		c.refusedSince = now
	}
	c.refusedAt = now
	if now >= c.provedAt && now.Sub(c.refusedSince) < givenUpAfter {
		return false
	}
	c.Hold(now, wait)
	return true
}

// Hold holds the call back for wait from now, even if it is held already. It will then try again as a new one.
func (c *Call) Hold(now mono.Time, wait time.Duration) { *c = Call{heldUntil: now.Add(wait)} }

// WorthRefusing reports whether a hop that has shed both copies of a packet is to tell its origin. It needs no memory of the call.
func WorthRefusing(p *frame.Packet) bool { return p.Class == frame.Voice && p.Number%refuseEvery == 1 }
