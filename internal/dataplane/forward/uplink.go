package forward

import (
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// maxRepeats bounds the packets that a phone may send unmetered after a
// handover, on the ground that the source has metered them.
const maxRepeats = 64

// uplink takes a packet from a phone that is being served.
func (p *Path) uplink(b *bearer, kind radio.Kind, n session.Number, ip session.Packet) {
	if !b.taken.First(n) {
		p.count(droppedCopy)
		return
	}
	repeat := kind == radio.KindRepeat
	switch {
	case repeat && b.repeats < maxRepeats && (b.entitled(ip) || b.paidFor(n, ip)):
		b.repeats++
	case repeat: // another replica may have metered it, so it is dropped rather than billed
		p.count(droppedPolicy)
		return
	case !p.admit(b, up, ip):
		b.taken.Take(n) // or the phone would repeat it as one that has been metered
		return
	}
	p.count(packetsUp)
	f := frame{kind: kindUplink, spare: repeat, number: n, Ref: b.Ref(), ticket: b.Ticket, ip: ip}
	if p.topology.AnchorOf(ip.Destination()) == 0 {
		p.send(p.pick(b.anchor, b.Address), &f)
		return
	}
	switch to := p.onBoard.Get(ip.Destination()); {
	case to == nil:
		p.passToNextShard(&f)
	case to.Phase == serving.Staged:
		// The other end may be a moment behind in the same handover, or still far away.
		if ip.Voice() && p.justArrived(b) {
			p.switchOnBoard(to, &f, true)
		}
		p.send(p.pick(b.anchor, b.Address), &f)
	case !repeat:
		if p.switchOnBoard(to, &f, false); ip.Voice() {
			p.partner(b, to.ID)
		}
	case ip.Voice():
		p.switchOnBoard(to, &f, true)
	case !p.passingOn(to, b.Source): // the two were apart, so only the anchor knows whether the original got through
		p.send(p.pick(b.anchor, b.Address), &f)
	}
}

// switchOnBoard hands an uplink frame to the replica that carries its receiver.
// If the receiver has left, this replica passes it on: by then that one may have dropped the session.
func (p *Path) switchOnBoard(to *bearer, f *frame, spare bool) {
	carrier := p.self
	if to.Phase <= serving.Serving {
		carrier = p.pick(p.self.Shard(), to.Address)
	}
	p.send(carrier, &frame{kind: kindDownlink, spare: spare, number: f.number, Ref: to.Ref(), ip: f.ip})
}

// downNumber returns the number that a phone's packet keeps on its way down. Data needs one only as a spare.
func downNumber(f *frame) session.Number {
	if f.ip.Voice() || f.spare {
		return f.number
	}
	return 0
}

// passToNextShard sends a packet for another phone round the shards of this
// core, one of which may hold the receiver. Back at its own, it goes to the anchor.
func (p *Path) passToNextShard(f *frame) {
	shards := len(p.topology.Core(p.self.Core()).Shards)
	f.kind = kindOnBoard
	p.send(p.pick(p.self.Core().Shard((p.self.Shard().Index()+1)%shards), f.ip.Source()), f)
}

func (p *Path) visit(f *frame) {
	if p.topology.ServingShard(p.self.Core(), f.ID) == p.self.Shard() {
		f.kind = kindUplink
		p.send(p.pick(p.topology.AnchorOf(f.ip.Source()), f.ip.Source()), f)
	} else if to := p.onBoard.Get(f.ip.Destination()); to != nil && to.Phase != serving.Staged {
		p.switchOnBoard(to, f, f.spare)
	} else {
		p.passToNextShard(f)
	}
}
