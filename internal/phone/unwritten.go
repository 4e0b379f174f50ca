package phone

import (
	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
)

// A phone counts what its user took. A user that writes packets in batches says so later (see Config.Write).
// Until then they wait here, and the phone does nothing but take further data from the same sender.
// So no report, answer or change of credit ever sees a packet that is delivered and not counted.

// unwritten is the packets that the Observer has been given, and has yet to write.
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
	bytes int
	paid  bool
}

// continues reports whether a packet may be taken before those that wait are counted.
func (u *unwritten) continues(p *phone, origin *frame.Origin, packet *frame.Packet) bool {
	same := p == u.phone && *origin == u.origin && packet.Receiver == u.receiver && !packet.Note() && packet.Class == frame.Data
	return same && (!p.profile.Prepaid || p.open+u.bytes+uint64(packet.Size) <= p.credit.Left(&p.profile))
}

// deliver gives a packet to the Observer, and counts it once that has written it. Voice does not wait.
func (b *Beam) deliver(p *phone, from Stamp, s *source, origin *frame.Origin, packet *frame.Packet, paid bool) (ip []byte) {
	u := &b.unwritten
	u.phone, u.source, u.origin, u.receiver, u.class = p, s, *origin, packet.Receiver, packet.Class
	u.packets, u.bytes = append(u.packets, delivery{packet.Size, paid}), u.bytes+uint64(packet.Size)
	if b.cfg.Write == nil && p.relayed == nil {
		b.Written(b.now, []bool{true})
	}
	ip = packet.Unpack(&b.unpacked)
	b.observer.Packet(b.now, p.index, from, origin.Epoch, ip)
	if p.relayed != nil { // so that no checkpoint counts a packet which its edge has yet to queue
		b.Written(b.now, []bool{true})
	}
	if packet.Class == frame.Voice {
		b.settle()
	}
	return ip
}

// settle has the packets that wait written, and so counted.
func (b *Beam) settle() {
	if len(b.unwritten.packets) > 0 {
		b.cfg.Write()
	}
}

// Written says of each packet that the Observer has been given since the last call whether the user took it.
func (b *Beam) Written(now mono.Time, taken []bool) {
	b.advance(now)
	u := &b.unwritten
	packets, paid := u.packets, false
	u.packets, u.bytes = u.packets[:0], 0
	for i, d := range packets {
		if taken[i] && u.origin.Phone() {
			b.countReceipt(u.phone, u.source, &u.origin, d.bytes)
		}
		if taken[i] && d.paid {
			b.countDownlink(u.phone, u.class, d.bytes)
			paid = true
		}
	}
	if paid {
		b.reportDownlink(u.phone, u.class)
	}
}
