package flow

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// VoiceBitsPerS is a session's allowance of voice in each direction. Past it, marked packets are data.
	VoiceBitsPerS = 256_000
	// VoiceBurst is how far ahead of that rate a call may get.
	VoiceBurst = time.Second
	// A conversation is small while it keeps within smallBitsPerS, give or take smallBurst. G.711 needs 80 kbit/s.
	smallBitsPerS = VoiceBitsPerS / 2
	smallBurst    = VoiceBurst / 4
)

// Rate limits something by the generic cell rate algorithm. It is the time when the limit will have caught up.
type Rate mono.Time

// Allows reports whether the limit is no further behind than burst, and if so adds cost to it.
func (r *Rate) Allows(now mono.Time, cost, burst time.Duration) bool {
	if r.behind(now) > burst {
		return false
	}
	*r = Rate(max(mono.Time(*r), now).Add(cost))
	return true
}

func (r *Rate) behind(now mono.Time) time.Duration { return mono.Time(*r).Sub(now) }

// Cost returns how long some bytes take at a rate.
func Cost(bytes int, bitsPerS uint64) time.Duration {
	return time.Duration(uint64(bytes) * 8 * uint64(time.Second) / bitsPerS)
}

// conversation is the two ends of a UDP exchange. The addresses are folded into one, which is the same both ways.
type conversation struct {
	addresses     session.Address
	port, ownPort uint16
}

// Classifier shares a session's allowance of voice among its marked conversations.
//
// They draw on one bucket, but to different depths, so that none can use up what a more deserving one needs.
// A conversation that answers voice from the other direction comes before one that does not.
// Within each kind, a small one such as sound comes before a large one such as video.
// A small one with a host that is heard counts as answered, since a listener may be muted and still send video.
type Classifier struct {
	allowance Rate
	answered  [2]conversation // the latest first
	measured  [3]struct {
		conversation
		offered Rate // at smallBitsPerS
	}
}

// Heard notes a voice packet that has come the other way.
func (c *Classifier) Heard(ip session.Packet) {
	from, to := ip.Ports()
	c.HeardBetween(ip.Source(), ip.Destination(), from, to)
}

// HeardBetween is Heard for a packet with those addresses and ports.
func (c *Classifier) HeardBetween(source, destination session.Address, from, to uint16) {
	talk := conversation{source ^ destination, from, to}
	if talk != c.answered[0] {
		c.answered = [2]conversation{talk, c.answered[0]}
	}
}

// Class judges a valid packet, and charges it to the allowance if it is voice.
func (c *Classifier) Class(now mono.Time, ip session.Packet) frame.Class {
	if ip.Voice() && c.Admits(now, ip, 1) {
		return frame.Voice
	}
	return frame.Data
}

// Admits charges a marked packet to the allowance, if it is within so many times its conversation's depth.
func (c *Classifier) Admits(now mono.Time, ip session.Packet, times int) bool {
	from, to := ip.Ports()
	talk, depth := conversation{ip.Source() ^ ip.Destination(), to, from}, VoiceBurst/4
	small := c.small(now, talk, len(ip))
	if talk == c.answered[0] || talk == c.answered[1] {
		depth += VoiceBurst / 2
	} else if small && (talk.addresses == c.answered[0].addresses || talk.addresses == c.answered[1].addresses) {
		depth += VoiceBurst * 3 / 8
	}
	if small {
		depth += VoiceBurst / 4
	}
	return c.allowance.Allows(now, Cost(len(ip), VoiceBitsPerS), time.Duration(times)*depth)
}

// small measures a conversation. A steady one keeps its place among those measured, and one that finds no place counts as large.
func (c *Classifier) small(now mono.Time, talk conversation, bytes int) bool {
	place := -1
	for i := range c.measured {
		m := &c.measured[i]
		if m.conversation == talk {
			place = i
			break
		}
		if place < 0 && m.offered.behind(now) < -VoiceBurst {
			place = i
		}
	}
	if place < 0 {
		return false
	}
	m := &c.measured[place]
	m.conversation = talk
	m.offered.Allows(now, Cost(bytes, smallBitsPerS), VoiceBurst)
	return m.offered.behind(now) <= smallBurst
}
