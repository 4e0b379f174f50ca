package phone

import (
	"maps"

	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

// This is strangers.go for the data network. Its addresses are many and can be forged, so all that is kept of them is bounded,
// and a service is answered only for the port that the phone has sent from: see flow.Sender.

const (
	// A phone remembers at least the last keptHosts that it has answered or then heard from, and at most twice as many.
	keptHosts = 1024
	// It keeps apart what so many strangers have cost it. Those that it forgets stay in the sum.
	keptStrangers = 64
	// Each question to a name server has a port of its own, so as many as keptHosts would be easy to hit. It keeps fewer of those.
	keptQueries = 64
)

// hosts is what a phone knows of the data network's senders.
type hosts struct {
	latest       flow.Sender // of those answered, which spares most packets a search
	young, aging map[flow.Sender]struct{}
	strangers    map[flow.Sender]*stranger
	greetings    flow.Rate
	shuns        flow.Rate
	up, down     flow.Datagrams
}

// remember notes an answered sender.
func (h *hosts) remember(s flow.Sender) {
	if h.young == nil || len(h.young) >= keptHosts {
		h.young, h.aging = map[flow.Sender]struct{}{}, h.young
	}
	if s.Query() {
		h.ageQueries()
	}
	h.latest, h.young[s] = s, struct{}{}
}

// ageQueries makes room for another question to a name server.
func (h *hosts) ageQueries() {
	queries := make([]flow.Sender, 0, keptQueries)
	for s := range h.young {
		if s.Query() {
			queries = append(queries, s)
		}
	}
	if len(queries) < keptQueries {
		return
	}
	if h.aging == nil {
		h.aging = map[flow.Sender]struct{}{}
	}
	maps.DeleteFunc(h.aging, func(s flow.Sender, _ struct{}) bool { return s.Query() })
	for _, s := range queries {
		delete(h.young, s)
		h.aging[s] = struct{}{}
	}
}

// recall reports whether the phone has answered a sender, and if so remembers any but a name server afresh.
func (h *hosts) recall(s flow.Sender) bool {
	if s == h.latest && s != 0 {
		return true
	}
	_, young := h.young[s]
	_, aging := h.aging[s]
	if (young || aging) && !s.Query() {
		h.remember(s)
	}
	return young || aging
}

// answered is recall for a packet's sender, or for all of its far end.
func (h *hosts) answered(s flow.Sender, far session.Address) bool {
	return h.recall(s) || h.recall(flow.HostSender(far))
}

// answersAny reports whether the phone has answered an address for some port.
func (h *hosts) answersAny(address session.Address) bool {
	for _, answered := range [...]map[flow.Sender]struct{}{h.young, h.aging} {
		for s := range answered {
			if s.Address() == address {
				return true
			}
		}
	}
	return false
}

func (h *hosts) strangerAt(sender flow.Sender) *stranger {
	s := h.strangers[sender]
	if s == nil {
		if h.strangers == nil || len(h.strangers) >= keptStrangers {
			h.strangers = map[flow.Sender]*stranger{}
		}
		s = &stranger{}
		h.strangers[sender] = s
	}
	return s
}

func (sf *strangerFilter) mayAnswerHost(host filterHost, ip session.Packet) bool {
	h, address := &sf.hosts, ip.Destination()
	sender := flow.HostSender(address)
	if host.answersSockets() {
		sender = h.up.To(ip)
	}
	switch {
	case h.answered(sender, address):
	case host.exemptionOf(address) != session.Charged:
		return true
	case ip.Automatic():
		return sf.charge(host, h.strangerAt(sender), len(ip))
	default:
		sf.answerHost(host, sender)
	}
	h.up.Answered(sender, ip)
	return true
}

// answerHost forgives only what that sender has cost. Otherwise each question to a name server would make room for its forger.
func (sf *strangerFilter) answerHost(host filterHost, sender flow.Sender) {
	h := &sf.hosts
	h.remember(sender)
	host.filterChanged()
	for other, s := range h.strangers {
		if other.Address() == sender.Address() {
			sf.readmit(host, s, sender.Address())
		}
	}
	if s := h.strangers[sender]; s != nil {
		sf.forgive(s)
		delete(h.strangers, sender)
	}
}

func (sf *strangerFilter) welcomesHost(host filterHost, origin *frame.Origin, packet *frame.Packet, ip session.Packet) welcome {
	if host.exemptionOf(packet.Source) != session.Charged {
		return takenExempt
	}
	h, sender := &sf.hosts, flow.HostSender(packet.Source)
	if host.answersSockets() {
		sender = h.down.From(ip)
	}
	if h.answered(sender, packet.Source) {
		h.down.Answered(sender, ip)
		return takenPaid
	}
	s := h.strangerAt(sender)
	switch {
	case sf.charge(host, s, packet.Size):
		return takenPaid
	case s.greets(packet) && meter.AllowsHostGreeting(&h.greetings, host.clock(), packet.Size):
		s.greeted += uint64(packet.Size)
		return takenFree
	}
	// A replica shuns a whole address, so a forger must not have it shun one that the phone has answered.
	if s.shunIsDue(host.clock()) && h.shuns.Allows(host.clock(), flow.AskEvery, keptStrangers*flow.AskEvery) && !h.answersAny(packet.Source) {
		sf.turnAway(host, s, origin, packet)
	}
	return turnedAway
}
