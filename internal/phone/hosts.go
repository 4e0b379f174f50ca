package phone

import (
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// This is strangers.go for the data network. Its addresses are many and can be forged, so all that is kept of them is bounded.

const (
	// A phone remembers at least the last keptHosts that it has answered or then heard from, and at most twice as many.
	keptHosts = 1024
	// It keeps apart what so many strangers have cost it. Those that it forgets stay in the sum.
	keptStrangers = 64
	// Free greetings from the data network share one rate, after greetingBytes at once.
	greetingBitsPerS = 8000
	greetingBurst    = greetingBytes * 8 * time.Second / greetingBitsPerS
)

// hosts is what a phone knows of the data network's addresses.
type hosts struct {
	latest       session.Address // of those answered, which spares most packets a search
	young, aging map[session.Address]struct{}
	strangers    map[session.Address]*stranger
	greetings    flow.Rate
}

// remember notes an answered host.
func (h *hosts) remember(address session.Address) {
	if h.young == nil || len(h.young) >= keptHosts {
		h.young, h.aging = map[session.Address]struct{}{}, h.young
	}
	h.latest, h.young[address] = address, struct{}{}
}

// answered reports whether the phone has sent to a host, and if so remembers it afresh.
func (h *hosts) answered(address session.Address) bool {
	if address == h.latest && address != 0 {
		return true
	}
	_, young := h.young[address]
	_, aging := h.aging[address]
	if young || aging {
		h.remember(address)
	}
	return young || aging
}

func (h *hosts) strangerAt(address session.Address) *stranger {
	s := h.strangers[address]
	if s == nil {
		if h.strangers == nil || len(h.strangers) >= keptStrangers {
			h.strangers = map[session.Address]*stranger{}
		}
		s = &stranger{}
		h.strangers[address] = s
	}
	return s
}

func (b *Beam) mayAnswerHost(p *phone, ip session.Packet) bool {
	ss, address := &p.flows.sources, ip.Destination()
	switch {
	case ss.hosts.answered(address), b.exemptionOf(p, address) != session.Charged:
		return true
	case ip.Rebuff():
		return p.charge(ss.hosts.strangerAt(address), len(ip))
	}
	ss.hosts.remember(address)
	if s := ss.hosts.strangers[address]; s != nil {
		ss.forgive(s)
		b.readmit(p, s, address)
		delete(ss.hosts.strangers, address)
	}
	return true
}

func (b *Beam) welcomesHost(p *phone, origin *frame.Origin, packet *frame.Packet) welcome {
	if b.exemptionOf(p, packet.Source) != session.Charged {
		return takenExempt
	}
	h := &p.flows.sources.hosts
	if h.answered(packet.Source) {
		return takenPaid
	}
	s := h.strangerAt(packet.Source)
	switch {
	case p.charge(s, packet.Size):
		return takenPaid
	case s.greets(packet) && h.greetings.Allows(b.now, flow.Cost(packet.Size, greetingBitsPerS), greetingBurst):
		s.greeted += uint64(packet.Size)
		return takenFree
	}
	b.turnAway(p, s, origin, packet)
	return turnedAway
}
