package phone

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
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
	portInUseFor  = time.Minute
	// Each question to a name server has a port of its own, which would soon be easy to hit if all were kept.
	queryLasts = 20 * time.Second
)

// queries is the questions to name servers since a time.
type queries struct {
	since mono.Time
	asked map[flow.Sender]struct{}
}

// hosts is what a phone knows of the data network's senders.
type hosts struct {
	latest       flow.Sender // of those answered, which spares most packets a search
	young, aging map[flow.Sender]struct{}
	strangers    map[flow.Sender]*stranger
	greetings    flow.Rate
	shuns        flow.Rate
	up, down     flow.Datagrams
	agedAt       mono.Time
	queries      queries
	// crowded has the hosts whose ports did not fit. Each is answered whole until a time that its own packets do not put off.
	crowded map[session.Address]mono.Time
}

// remember notes an answered sender.
func (h *hosts) remember(now mono.Time, s flow.Sender) {
	if h.young == nil || len(h.young) >= keptHosts {
		h.age(now)
	}
	h.latest, h.young[s] = s, struct{}{}
}

// age forgets the senders that have been silent for longest. If it must do that so soon that their ports may still be
// in use, it answers their hosts whole for portInUseFor, so that a busy phone loses no reply.
func (h *hosts) age(now mono.Time) {
	maps.DeleteFunc(h.crowded, func(_ session.Address, until mono.Time) bool { return until <= now })
	if now.Sub(h.agedAt) < portInUseFor {
		for _, s := range slices.Sorted(maps.Keys(h.aging)) {
			if _, kept := h.young[s]; !kept && s != flow.HostSender(s.Address()) {
				h.crowd(s.Address(), now.Add(portInUseFor))
			}
		}
	}
	maps.DeleteFunc(h.queries.asked, func(s flow.Sender, _ struct{}) bool { _, kept := h.young[s]; return !kept })
	h.young, h.aging, h.agedAt = map[flow.Sender]struct{}{}, h.young, now
}

func (h *hosts) crowd(address session.Address, until mono.Time) {
	if h.crowded == nil {
		h.crowded = map[session.Address]mono.Time{}
	}
	if _, has := h.crowded[address]; has || len(h.crowded) < keptHosts {
		h.crowded[address] = until
	}
}

func (h *hosts) isCrowded(now mono.Time, address session.Address) bool {
	return now < h.crowded[address]
}

// expireQueries precedes each use of a query's port. It forgets those from which no question has gone for queryLasts.
func (h *hosts) expireQueries(now mono.Time) {
	q := &h.queries
	age := now.Sub(q.since)
	if age < queryLasts {
		return
	}
	stale := func(s flow.Sender, _ struct{}) bool {
		_, asked := q.asked[s]
		return s.Query() && (!asked || age >= 2*queryLasts)
	}
	maps.DeleteFunc(h.young, stale)
	maps.DeleteFunc(h.aging, stale)
	h.latest, h.queries = 0, queries{since: now}
}

func (q *queries) ask(s flow.Sender) {
	if q.asked == nil {
		q.asked = map[flow.Sender]struct{}{}
	}
	q.asked[s] = struct{}{}
}

// recall reports whether the phone has answered a sender, and if so remembers it afresh.
func (h *hosts) recall(now mono.Time, s flow.Sender) bool {
	if s == h.latest && s != 0 {
		return true
	}
	_, young := h.young[s]
	_, aging := h.aging[s]
	if young || aging {
		h.remember(now, s)
	}
	return young || aging
}

// answered is recall for a packet's sender, or for all of its host.
func (h *hosts) answered(now mono.Time, s flow.Sender) bool {
	if s.Query() {
		h.expireQueries(now)
	}
	return h.recall(now, s) || h.recall(now, flow.HostSender(s.Address()))
}

// answersAny reports whether the phone has answered an address for some port.
func (h *hosts) answersAny(now mono.Time, address session.Address) bool {
	for _, answered := range [...]map[flow.Sender]struct{}{h.young, h.aging} {
		for s := range answered {
			if s.Address() == address {
				return true
			}
		}
	}
	return h.isCrowded(now, address)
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
	sender := h.up.To(ip)
	switch {
	case h.answered(host.clock(), sender):
	case host.exemptionOf(address) != session.Charged:
		return true
	case ip.Automatic():
		return sf.charge(host, h.strangerAt(sender), frame.Data, len(ip))
	default:
		sf.answerHost(host, sender)
	}
	h.up.Answered(sender, ip)
	if sender.Query() && !ip.Automatic() {
		h.queries.ask(sender)
	}
	return true
}

// answerHost forgives only what that sender has cost. Otherwise each question to a name server would make room for its forger.
func (sf *strangerFilter) answerHost(host filterHost, sender flow.Sender) {
	h := &sf.hosts
	h.remember(host.clock(), sender)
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
	if host.takesFree(packet) {
		return takenExempt
	}
	h := &sf.hosts
	sender := h.down.From(ip)
	if h.answered(host.clock(), sender) || h.isCrowded(host.clock(), packet.Source) {
		h.down.Answered(sender, ip)
		return takenPaid
	}
	s := h.strangerAt(sender)
	switch {
	case sf.charge(host, s, packet.Class, packet.Size):
		return takenPaid
	case s.greets(packet) && meter.AllowsHostGreeting(&h.greetings, host.clock(), packet.Size):
		s.greeted += uint64(packet.Size)
		return takenFree
	}
	// A replica shuns a whole address, so a forger must not have it shun one that the phone has answered.
	if s.shunIsDue(host.clock()) && h.shuns.Allows(host.clock(), flow.AskEvery, keptStrangers*flow.AskEvery) && !h.answersAny(host.clock(), packet.Source) {
		sf.turnAway(host, s, origin, packet)
	}
	return turnedAway
}
