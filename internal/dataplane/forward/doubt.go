package forward

import (
	"slices"
	"time"

	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replay window dies with its process. So a replica doubts each bearer that it
// opens before it first forwards: the first forwarding lease waits for all that
// was committed when this life began, so no earlier life held any later bearer.
//
// A doubted bearer takes only Activate, which does nothing new the second time.
// It answers every record with Restarted, and holds packets back. The phone's Live
// names this life, so no higher counter can have reached an earlier one, and it
// says which of the held packets cannot have either.

const (
	// maxAge bounds the age that a replica states, and so what the clocks' drift can add to it.
	maxAge = time.Second
	// maxAhead keeps a packet that is so old that its number has wrapped from seeming new.
	maxAhead = 1 << 16
)

// takeDoubted takes an authentic record that may be a replay.
func (p *Path) takeDoubted(b *bearer, from session.Endpoint, kind radio.Kind, body []byte) {
	if kind == radio.KindSignal {
		switch m := radio.SignalOf(body).(type) {
		case *radio.Live:
			if m.Stream == p.boot {
				p.endDoubt(b, from, m.Oldest)
				return
			}
		case *radio.Activate:
			p.activate(b, m)
		}
	} else if n, ip, ok := radio.PacketOf(body); ok && ip.Source() == b.Address {
		t := b.inTransit()
		t.doubtful = p.keepIn(t.doubtful, kept{number: n, ip: ip, uplink: kind})
	}
	p.count(recordsDoubted)
	p.signalTo(from, b, &radio.Restarted{Age: min(p.now.Sub(p.caughtUpAt), maxAge)})
}

// endDoubt closes the replay window behind the phone's Live, and takes the held packets from oldest on.
func (p *Path) endDoubt(b *bearer, from session.Endpoint, oldest session.Number) {
	moved := from != b.Radio
	b.doubted, b.records = false, session.WindowUpTo(b.records.High())
	if b.Radio, b.present = from, true; moved && b.Phase == serving.Serving {
		p.logActivation(b)
	}
	if b.transit == nil {
		return
	}
	held := slices.DeleteFunc(b.doubtful, func(k kept) bool {
		return oldest == 0 || k.number-oldest >= maxAhead || p.now.Sub(k.at) > keptLifetime
	})
	b.doubtful = nil
	for _, k := range held {
		if b.Phase == serving.Staged {
			p.keep(b, k)
		} else {
			p.uplink(b, k.uplink, k.number, k.ip)
		}
	}
}
