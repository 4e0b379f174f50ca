package phone

import "baton/internal/base/mono"

// A call's frames are its clock, but in a pause of speech they are 160 ms apart. One that has gone to a dead replica must be
// repeated well before the next. So when a replica is found to be down, the Beam goes round the calls that have leg 0 there.

// One Flush looks at no more than phonesPerPart, and moves no more than callsPerPart.
const phonesPerPart, callsPerPart = 4096, 256

// rounds is how far a Beam has got with that. They begin at least a frame's time apart.
type rounds struct {
	wanted  bool
	left    int // phones, from the first
	beganAt mono.Time
}

// run does a part of a round, and returns when the next is due.
func (r *rounds) run(b *Beam) mono.Time {
	if r.left == 0 && r.wanted && b.now.Sub(r.beganAt) >= frameEvery {
		*r = rounds{left: len(b.phones), beganAt: b.now}
	}
	for end, calls := max(r.left-phonesPerPart, 0), 0; r.left > end && calls < callsPerPart; r.left-- {
		if p := b.phones[r.left-1]; p.hasLostFirstLeg() {
			p.endInterval().tendLegs()
			calls++
		}
	}
	switch {
	case r.left > 0:
		return b.now
	case r.wanted:
		return r.beganAt.Add(frameEvery)
	}
	return mono.Never
}

func (p *phone) hasLostFirstLeg() bool {
	if p.state != served || p.flows == nil || !p.monitor.shard(p.node.Shard()).down.Has(p.node.Replica()) {
		return false
	}
	return p.inCall(p.now) && p.away == 0 && p.now >= p.deafUntil && !p.frozen()
}
