package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/network/mesh"
	"baton/internal/phone"
)

// Redeliver is given a packet that a gNB has handed back: see phone/handedback.go. It reports whether it has sent that to the UE's gNB,
// and may not call the Proxy.
type Redeliver func(now mono.Time, u UE, h *phone.HandedBack) bool

// OnRedeliver must precede the first UE.
func (p *Proxy) OnRedeliver(r Redeliver) { p.redeliver = r }

// HandBack sends a packet after a UE that has been told to go: to its target edge, or to another gNB of this one.
func (p *Proxy) HandBack(now mono.Time, id UE, h *phone.HandedBack, isLocal bool) {
	switch u := p.at(now, id); {
	case u == nil:
	case isLocal || u.target == 0:
		p.beam.TakeForwarded(now, id.index(), h.Body())
	default:
		p.passBack(u, h, h.Body())
	}
}

// passBack sends it once. Those that are billed can be all that a gNB had buffered, so they wait behind the messages of handovers.
func (p *Proxy) passBack(u *ue, h *phone.HandedBack, body []byte) {
	lane := urgent
	if h.Billed && !h.Voice {
		lane = mesh.Bulk
	}
	p.sendIfRoom(u.target, lane, &downlink{u.move, body})
}

// takesBuffers reports whether a UE has come from an edge whose gNBs' buffers are still arriving. Its own may be among them.
func (p *Proxy) takesBuffers(u *ue) bool {
	if u.arrival == nil {
		return false
	}
	ch := &p.neighbour(u.arrival.source).buffered
	return ch.taken != 0 && p.now.Sub(max(ch.takenAt, p.startedAt)) < lingerFor
}

// HearsSource reports whether a UE has come from an edge that may still Tell this one of it, and whether it takesBuffers.
func (p *Proxy) HearsSource(now mono.Time, id UE) (hears, takesBuffers bool) {
	u := p.at(now, id)
	return u != nil && u.arrival != nil, u != nil && p.takesBuffers(u)
}

func (p observer) Redeliver(i phone.Index, h *phone.HandedBack) bool {
	u := p.ues[i]
	if p.beam.Charges(i, h) {
		p.delivering = p.labelOf(u.id, h.From, len(h.Packet), h.Voice)
		if h.Billed {
			p.delivering[0] |= billedLabel
		}
	}
	sent := p.redeliver != nil && p.redeliver(p.now, u.id, h)
	if p.delivering = noLabel; sent {
		p.dropHeld(u)
	}
	return sent
}
