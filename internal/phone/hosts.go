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

func (sf *strangerFilter) mayAnswerHost(host filterHost, ip session.Packet) bool {
	address := ip.Destination()
	switch {
	case sf.hosts.answered(address), host.exemptionOf(address) != session.Charged:
		return true
	case ip.Automatic():
		return sf.charge(host, sf.hosts.strangerAt(address), len(ip))
	}
	sf.hosts.remember(address)
	host.filterChanged()
	if s := sf.hosts.strangers[address]; s != nil {
		sf.forgive(s)
		sf.readmit(host, s, address)
		delete(sf.hosts.strangers, address)
	}
	return true
}

func (sf *strangerFilter) welcomesHost(host filterHost, origin *frame.Origin, packet *frame.Packet) welcome {
	if host.exemptionOf(packet.Source) != session.Charged {
		return takenExempt
	}
	h := &sf.hosts
	if h.answered(packet.Source) {
		return takenPaid
	}
	s := h.strangerAt(packet.Source)
	switch {
	case sf.charge(host, s, packet.Size):
		return takenPaid
	case s.greets(packet) && h.greetings.Allows(host.clock(), flow.Cost(packet.Size, greetingBitsPerS), greetingBurst):
		s.greeted += uint64(packet.Size)
		return takenFree
	}
	sf.turnAway(host, s, origin, packet)
	return turnedAway
}
