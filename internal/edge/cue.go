package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A call's command waits for a frame. A handover lengthens the time between two frames by as much as the last was old when the UE
// left. So the command goes just behind whichever direction's frame follows the other's closely. On the way to the ground, uplink for
// the data network gains more than it loses, and only the downlink counts.
//
// A direction that pauses has one frame in 160 ms. If that fell into the move, the call would have only 140 ms in hand, and not 280.
// So the command follows those frames too.
const (
	// frameWait is how long after a frame the next is waited for. A fault can make it late, and a handover would add to that silence.
	frameWait = 60 * time.Millisecond
	// pauseWait is that for a frame of a pause. One that a dead replica had comes up to 120 ms late, and must not meet a move too.
	pauseWait = 280 * time.Millisecond
	// closeBehind is a little over half the time between two frames, and closeInPause between two of a pause.
	closeBehind, closeInPause = 11 * time.Millisecond, 95 * time.Millisecond
	// partingLead favours the uplink of an end that goes apart. Its path grows by a crosslink, which its downlink had to cross anyway.
	partingLead = 4 * time.Millisecond
	// n3Lead keeps the command from overtaking that frame in the gNB. loneLead does so for one of a pause, even at a busy edge.
	n3Lead, loneLead = time.Millisecond, 15 * time.Millisecond
)

// cadence is what a call's frames have shown of its pauses.
type cadence struct {
	loneUp, loneDown bool // that direction's last frame came frameWait after the one before
	pauses           bool // two in a row have, which no single fault explains
}

// note takes a frame that has come so long after its direction's last.
func (c *cadence) note(lone *bool, after time.Duration) {
	isLone := after >= frameWait && after < session.DropsAfter
	*lone, c.pauses = isLone, c.pauses || isLone && *lone
}

// direction is one direction of a call, as it stands now.
type direction struct {
	age    time.Duration // of its last frame
	steady bool          // its next frame is due within a frame's time
	paused bool          // or within a pause's. With neither it has stopped.
	lead   time.Duration // by which a command is to follow that frame
}

func (e *Edge) directionOf(v *voiceWatch, last mono.Time, lone bool) direction {
	age := e.now.Sub(last)
	paused := last != 0 && v.cadence.pauses && age < pauseWait && (lone || age >= frameWait)
	return direction{age: age, steady: last != 0 && age < frameWait && !paused, paused: paused}
}

func (e *Edge) uplinkOf(u *ue) direction {
	return e.directionOf(&u.voice, u.voice.spoke, u.voice.cadence.loneUp)
}

func (e *Edge) downlinkOf(u *ue) direction {
	d := e.directionOf(&u.voice, u.voice.listened, u.voice.cadence.loneDown)
	if d.lead = n3Lead; d.paused {
		d.lead = loneLead
	}
	return d
}

// isBehind reports whether the frame that a direction has just had is the one to follow. If not, the other's next is the better.
func (d direction) isBehind(other direction, within time.Duration) bool {
	switch {
	case other.steady:
		return d.steady && other.age <= within
	case other.paused && d.paused:
		return other.age+d.lead <= closeInPause
	case other.paused:
		return other.age >= other.lead && other.age < frameWait
	}
	return true
}

// commandOnCue follows a UE's turn.
func (e *Edge) commandOnCue(u *ue) {
	up, down, wait := e.uplinkOf(u), e.downlinkOf(u), frameWait
	switch {
	case up.paused || down.paused:
		wait = pauseWait
	case !up.steady && !down.steady:
		e.command(u, u.departure.ready)
		return
	}
	u.voice.awaitedBy = u.departure
	e.after(&u.timer, wait, func() { e.commandNow(u) })
}

// spoke follows an uplink frame of voice.
func (e *Edge) spoke(u *ue) {
	v := &u.voice
	v.cadence.note(&v.cadence.loneUp, e.now.Sub(v.spoke))
	v.spoke = e.now
	d := v.awaitedBy
	if d == nil || d.company == together {
		return
	}
	if down := e.downlinkOf(u); (down.paused || !e.uplinkGains(u, d)) && e.uplinkOf(u).isBehind(down, closeBehind+d.uplinkLead()) {
		e.cue(u, 0)
	}
}

// listened follows a downlink frame, within the proxy.
func (e *Edge) listened(u *ue) {
	v := &u.voice
	v.cadence.note(&v.cadence.loneDown, e.now.Sub(v.listened))
	v.listened = e.now
	switch d := v.awaitedBy; {
	case d == nil:
	case d.company == together:
		e.withPeer(u, func(peer *ue, at *Edge) { e.cueBoth(u, peer, at) })
	default:
		up, down := e.uplinkOf(u), e.downlinkOf(u)
		if e.uplinkGains(u, d) && !up.paused || down.isBehind(up, closeBehind-n3Lead-d.uplinkLead()) {
			e.cue(u, down.lead)
		}
	}
}

// uplinkLead returns how much more the uplink's frames count than the downlink's.
func (d *departure) uplinkLead() time.Duration {
	if d.company == apart {
		return partingLead
	}
	return 0
}

func (e *Edge) uplinkGains(u *ue, d *departure) bool {
	return e.goesToGround(d) && e.topology.AnchorOf(u.voice.peer) == 0
}

func (e *Edge) goesToGround(d *departure) bool {
	return e.topology.Is(e.topology.CoreOfEdge(d.to), federation.Ground)
}

// cueBoth follows a downlink frame of one of two ends that go together. peer may be nil.
func (e *Edge) cueBoth(u, peer *ue, at *Edge) {
	switch down := e.downlinkOf(u); {
	case peer == nil || peer.voice.awaitedBy == nil:
		e.cue(u, down.lead)
	case down.isBehind(e.downlinkOf(peer), closeBehind-n3Lead):
		e.cue(u, down.lead)
		at.cue(peer, down.lead)
	}
}

// cue has a command that waits for a frame go after lead.
func (e *Edge) cue(u *ue, lead time.Duration) {
	if d := u.voice.awaitedBy; d != nil && d == u.departure {
		e.promptly(&u.timer, lead, func() { e.commandNow(u) })
	}
	u.voice.awaitedBy = nil
}

func (e *Edge) commandNow(u *ue) {
	u.voice.awaitedBy = nil
	if u.departure.company == apart && u.voice.cadence.pauses { // it may have waited for most of its turn
		e.deferPeer(u)
	}
	e.command(u, u.departure.ready)
}
