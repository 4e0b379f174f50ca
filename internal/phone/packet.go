package phone

import (
	"math"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A phone keeps its last packets, to send again at a new core.
	maxRecent      = 64
	recentLifetime = 250 * time.Millisecond
	// overtaking is how far the target's way to the anchor may be ahead of the
	// source's. The anchor fences what the source still has in flight then, so
	// the phone repeats even packets that the source took, and the anchor drops the doubles.
	overtaking = 80 * time.Millisecond
)

// fate says what a core knows of a packet.
type fate uint8

const (
	unsent   fate = iota // no core has taken it
	inFlight             // a core may have taken and metered it
	finished             // it needs no repeating
)

type sent struct {
	at     mono.Time
	number session.Number
	fate   fate
	via    session.NodeID // the only replica that may have had it, or zero
	ip     session.Packet
}

// recent is a ring that grows only while its oldest packet is still needed.
type recent struct {
	ring   []sent
	oldest int
}

func (r *recent) add(now mono.Time, n session.Number, ip session.Packet) *sent {
	if len(r.ring) == 0 || len(r.ring) < maxRecent && now.Sub(r.ring[r.oldest].at) < recentLifetime {
		r.ring = slices.Insert(r.ring, r.oldest, sent{})
	}
	s := &r.ring[r.oldest]
	if r.oldest++; r.oldest == len(r.ring) {
		r.oldest = 0
	}
	*s = sent{now, n, unsent, 0, append(s.ip[:0], ip...)}
	return s
}

func (r *recent) each(visit func(*sent)) {
	for i := range r.ring {
		visit(&r.ring[(r.oldest+i)%len(r.ring)])
	}
}

// doubt notes that a replica may have restarted, and so forgotten what it took.
func (r *recent) doubt(node session.NodeID) {
	r.each(func(s *sent) {
		if s.via == node {
			s.via = 0
		}
	})
}

// sortOut decides, at a release, what to send again. taken is one
// replica's word, so it settles only the packets that no other can have had.
func (r *recent) sortOut(now mono.Time, taken session.Window, by session.NodeID) {
	var lastVoice mono.Time
	r.each(func(s *sent) {
		if s.ip.Voice() && taken.Has(s.number) {
			lastVoice = s.at
		}
	})
	r.each(func(s *sent) {
		switch age, exact := now.Sub(s.at), s.via == by; {
		case age > recentLifetime:
			s.fate = finished
		case exact && taken.Lacks(s.number) && s.ip.Voice() && s.at < lastVoice: // it would be paid for, and dropped as out of turn
			s.fate = finished
		case exact && taken.Lacks(s.number):
			s.fate = unsent
		case exact && age > overtaking:
			s.fate = finished
		}
	})
}

// SendPacket sends an IPv4 packet of at most session.MTU bytes. Between cores
// the phone keeps the last few; without a session it drops them.
func (b *Beam) SendPacket(now mono.Time, i Index, ip []byte) {
	p := b.at(now, i)
	if p.address == 0 || !session.Packet(ip).Valid() {
		return
	}
	p.number = p.number.Next()
	s := p.recent.add(now, p.number, ip)
	if s.ip.Voice() {
		p.voiceAt = now
	}
	switch {
	case p.state == moving && p.tries > 0:
		b.transmit(p, s)
	case p.state != served:
	case p.counter > math.MaxUint32-1<<16: // a new epoch brings a new key
		b.signal(p, p.node, &radio.Leave{})
	case p.barred || p.noCredit:
		// The packet will go unanswered, but the session may have ended unheard.
		b.transmit(p, s)
		s.fate = finished // no core has metered it, so a repeat would go free
		b.expect(p, deniedPatience)
		b.wake(p, p.probeAt)
	case s.ip.Voice():
		// The frames are their own clock, which spares a timer for each.
		if b.transmit(p, s); p.probeAt != 0 && now >= p.probeAt {
			b.step(p)
		}
		b.expect(p, voicePatience)
	default:
		b.transmit(p, s)
		b.expect(p, dataPatience)
		b.wake(p, p.probeAt)
	}
}

func (b *Beam) transmit(p *phone, s *sent) {
	kind := radio.KindPacket
	if s.via = p.node; s.fate == inFlight {
		kind, s.via = radio.KindRepeat, 0
	}
	s.fate = inFlight
	b.writer.Packet(b.path(p.node), p.cipher, p.header(kind), s.number, s.ip)
}

// repeat sends a new core the packets that may not have got through the old one.
func (b *Beam) repeat(p *phone) {
	p.recent.each(func(s *sent) {
		if s.fate != finished && b.now.Sub(s.at) <= 2*recentLifetime {
			b.transmit(p, s)
		}
	})
}

func (b *Beam) sendUnsent(p *phone) {
	p.recent.each(func(s *sent) {
		if s.fate == unsent && b.now.Sub(s.at) <= recentLifetime {
			b.transmit(p, s)
		}
	})
}
