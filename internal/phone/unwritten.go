package phone

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone counts what its user took. A user that writes packets in batches says so later (see Config.Write).
// Until then they wait here, and the phone does nothing but take further data from the same sender.
// So no report, answer or change of credit ever sees a packet that is delivered and not counted.

// unwritten is the packets that the Observer has been given, and has yet to write.
//
// Invariant: they are all of one phone and one flow.
type unwritten struct {
	phone    *phone
	source   *source
	origin   frame.Origin
	receiver frame.Incarnation
	class    frame.Class
	packets  []delivery // oldest first
	bytes    uint64
}

type delivery struct {
	bytes  int
	paid   bool
	tagged bool
}

func (u *unwritten) add(p *phone, s *source, origin *frame.Origin, packet *frame.Packet, paid bool) {
	u.phone, u.source, u.origin, u.receiver, u.class = p, s, *origin, packet.Receiver, packet.Class
	u.packets, u.bytes = append(u.packets, delivery{packet.Size, paid, packet.Tagged()}), u.bytes+uint64(packet.Size)
}

// continues reports whether a packet may be taken before those that wait are counted.
func (u *unwritten) continues(p *phone, origin *frame.Origin, packet *frame.Packet) bool {
	same := p == u.phone && *origin == u.origin && packet.Receiver == u.receiver && !packet.Note() && packet.Class == frame.Data
	return same && p.wallet.covers(u.bytes+uint64(packet.Size))
}

// deliver gives a packet to the Observer, and counts it once that has written it. Voice does not wait, unless it is tallied.
func (p *phone) deliver(from Stamp, s *source, origin *frame.Origin, packet *frame.Packet, ip []byte, paid bool) {
	if p.delivering = p; p.inInterval {
		p.observer.Packet(p.now, p.index, from, origin.Epoch, ip)
		return
	}
	u := &p.unwritten
	u.add(p, s, origin, packet, paid)
	if p.cfg.Write == nil && p.relayed == nil {
		u.count([]bool{true})
	}
	p.observer.Packet(p.now, p.index, from, origin.Epoch, ip)
	if p.relayed != nil { // so that no checkpoint counts a packet which its edge has yet to queue
		u.count([]bool{true})
	}
	if packet.Class == frame.Voice {
		p.settle()
	}
}

// settle has the packets that wait written, and so counted.
func (e *env) settle() {
	if len(e.unwritten.packets) > 0 {
		e.cfg.Write()
	}
}

// Written says of each packet that the Observer has been given since the last call whether the user took it.
func (b *Beam) Written(now mono.Time, taken []bool) {
	b.advance(now)
	b.unwritten.count(taken)
}

// count has the phone count those of the packets that its user took, and forgets them all.
func (u *unwritten) count(taken []bool) {
	packets, paid := u.packets, false
	u.packets, u.bytes = u.packets[:0], 0
	for i, d := range packets {
		proofs := u.phone.presentRound(make([]rise, 0, 1), d.bytes)
		if taken[i] && u.origin.Phone() {
			u.phone.countReceipt(u.source, &u.origin, d.bytes, proofs)
		}
		if taken[i] && d.paid && d.tagged {
			u.phone.countIMS(session.IMSReceived, u.class, d.bytes, u.phone.now)
		}
		if taken[i] && d.paid {
			u.phone.countDownlink(u.class, 1, d.bytes, proofs)
			paid = true
		}
	}
	if paid && u.phone.usage.downlinkIsDue(u.phone.now, u.class) {
		u.phone.report()
	}
}
