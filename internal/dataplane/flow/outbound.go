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
)

// Rate limits something by the generic cell rate algorithm. It is the time when the limit will have caught up.
type Rate mono.Time

// Allows reports whether the limit is no further behind than burst, and if so adds cost to it.
func (r *Rate) Allows(now mono.Time, cost, burst time.Duration) bool {
	if mono.Time(*r).Sub(now) > burst {
		return false
	}
	r.add(now, cost)
	return true
}

func (r *Rate) add(now mono.Time, cost time.Duration) { *r = Rate(max(mono.Time(*r), now).Add(cost)) }

// Cost returns how long some bytes take at a rate.
func Cost(bytes int, bitsPerS uint64) time.Duration {
	return time.Duration(uint64(bytes) * 8 * uint64(time.Second) / bitsPerS)
}

// conversation is the two ends of a UDP exchange. The addresses are folded into one, which is the same both ways.
type conversation struct {
	addresses     session.Address
	port, ownPort uint16
}

// Outbound is an origin's end of a session's flows: it classes and numbers each packet.
//
// Marked packets that answer voice from the other direction are a call, and have the first
// claim on the allowance. Others get what is left, so nothing that they send can use it up.
type Outbound struct {
	numbers    [frame.Classes]frame.Number
	calls, all Rate
	answered   [2]conversation // the latest first
}

// Heard notes a voice packet that has come the other way.
func (o *Outbound) Heard(ip session.Packet) {
	from, to := ip.Ports()
	c := conversation{ip.Source() ^ ip.Destination(), from, to}
	if c != o.answered[0] {
		o.answered = [2]conversation{c, o.answered[0]}
	}
}

// Stamp packs a valid packet into room, with its class and the next number of that class.
func (o *Outbound) Stamp(now mono.Time, room []byte, ip session.Packet) frame.Packet {
	class := o.classOf(now, ip)
	o.numbers[class]++
	return frame.Pack(room, class, o.numbers[class], ip)
}

func (o *Outbound) classOf(now mono.Time, ip session.Packet) frame.Class {
	if !ip.Voice() {
		return frame.Data
	}
	from, to := ip.Ports()
	c, cost := conversation{ip.Source() ^ ip.Destination(), to, from}, Cost(len(ip), VoiceBitsPerS)
	switch {
	case c != o.answered[0] && c != o.answered[1]:
		if o.all.Allows(now, cost, VoiceBurst) {
			return frame.Voice
		}
	case o.calls.Allows(now, cost, VoiceBurst):
		o.all.add(now, cost)
		return frame.Voice
	}
	return frame.Data
}
