package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A call that has its ticket leaves in a lull, so that the time between two frames hides as much of the move as it can.
// Coming down, the move costs a retune and a radio round trip from the last frame taken. Going up, a retune from the last frame sent.
const (
	// frameEvery is the interval that nearly every voice codec uses. A call with another only finds a worse lull.
	frameEvery = 20 * time.Millisecond
	// A lull lasts for lullLeft after a frame is taken.
	lullLeft    = 2 * time.Millisecond
	pausedAfter = session.PausedAfter
)

// nextLull returns when a call should leave, unless it takes another frame first.
func (p *phone) nextLull() mono.Time {
	f := p.flows
	sinceTaken, sinceSent := p.now.Sub(f.voiceTakenAt), p.now.Sub(f.voiceAt)
	if sinceTaken > lullLeft {
		return f.voiceTakenAt.Add(p.lullPatience())
	}
	// To wait for its own next frame shortens the silence going up, and lengthens the one coming down.
	untilSent := frameEvery - sinceSent + time.Millisecond
	if untilSent > 0 && sinceSent > p.roundTrip()+sinceTaken+untilSent {
		return p.now.Add(untilSent)
	}
	return p.now
}

// lullPatience returns how long after its last frame a call waits for the next. A move that began inside a silence would
// add all its length to that. But the call must outlive both, and a source carries on only a phone that it hears.
func (p *phone) lullPatience() time.Duration {
	if p.now.Sub(p.silentSince(p.monitor.shard(p.node.Shard()))) >= steadyGap {
		return pausedAfter
	}
	spare := dropsAfter - p.cfg.Retune - 2*p.roundTrip() - 2*leastPatience
	return max(min(spare, radio.LongestLull-beaconPatience), pausedAfter)
}

// lullEndsAt returns when a phone uses its ticket. Once both directions have paused it waits no longer, since its source then stops carrying it.
func (p *phone) lullEndsAt() mono.Time {
	if p.flows == nil {
		return p.ticket.useBy
	}
	return min(p.ticket.useBy, max(p.flows.voiceAt, p.flows.voiceTakenAt).Add(pausedAfter))
}
