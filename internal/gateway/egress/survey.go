package egress

import (
	"iter"
	"net/netip"
	"slices"

	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/tun"
)

// survey puts made-up flows to the kernel: from a few of the phones' addresses to a few addresses of each area.
type survey struct {
	*Egress
	sources []session.Address
	probing probing
	probes  int // that it may yet send

	// entry is an address on the data network, and entryLink the link to it. They are zero until a way out has been found.
	entry     session.Address
	entryLink uint32
}

// probing is which of a survey's flows are probed.
type probing uint8

const (
	promising  probing = iota // those with no route, in an area that is promising
	unrouted                  // all with no route
	everything                // also those that have one
)

// mostProbes bounds one survey. The widest areas have them first.
const mostProbes = 256

// traffic is what a survey tries to send: a call, the web and a ping. A rule or a firewall may pass only one of them.
var traffic = []flowKey{
	{protocol: unix.IPPROTO_UDP, fromPort: samplePort, toPort: 5060},
	{protocol: unix.IPPROTO_TCP, fromPort: samplePort, toPort: 443},
	{protocol: unix.IPPROTO_ICMP},
}

// finding is how most of an area's addresses fare.
type finding struct {
	area
	open    bool
	allowed bool // by the policy, for one of the addresses that are open
	failure fate // of one that is not
}

// spread returns up to n addresses that lie evenly between two.
func spread(first, last session.Address, n uint64) (addresses []session.Address) {
	for i := range n {
		addresses = append(addresses, first+session.Address((uint64(last-first)+1)*(2*i+1)/(2*n)))
	}
	return slices.Compact(addresses)
}

func samplesOf(p netip.Prefix) []session.Address {
	n := uint64(5)
	if p.Bits() < narrowEnough {
		n = 9 // such an area has holes of every size
	}
	return spread(session.AddressOf(p.Addr()), session.AddressOf(netipx.PrefixLastIP(p)), n)
}

// find calls an area open if at least half of its samples are. A narrower route or hole then decides nothing about it.
func (s *survey) find(a area) finding {
	found, samples := finding{area: a}, samplesOf(a.Prefix)
	var open, closed int
	for i, to := range samples {
		if holding(martian, to.Addr()) >= 0 {
			continue
		}
		switch f := s.try(to, a.promising); {
		case f.outcome == out, f.outcome == toMachine && (s.kernel.serves(f) || s.allows(true, to, f)):
			open++
			found.allowed = found.allowed || s.allows(true, to, f)
		case f.outcome < broadcast:
			closed++
			found.failure = better(found.failure, f)
		}
		if left := len(samples) - 1 - i; closed > open+left || found.allowed && open >= closed+left {
			break
		}
	}
	found.open = open > 0 && open >= closed
	return found
}

// try returns the best fate that any of the survey's flows to an address has. It probes only if the routes leave that open.
func (s *survey) try(to session.Address, promises bool) (best fate) {
	routes := map[flowKey]fate{}
	for f := range s.flowsTo(to) {
		route := s.kernel.route(f, s.kernel.own)
		if route.outcome == out && s.entryLink == 0 {
			s.entry, s.entryLink = to, route.link
		}
		if route.outcome >= broadcast && (route.outcome != out || s.probing != everything) {
			return route
		}
		routes[f] = route
	}
	for f := range s.flowsTo(to) {
		got := routes[f]
		if got.outcome != deadHop && (promises || s.probing != promising) {
			got = s.probe(f, got)
		}
		if got.outcome == out {
			return got
		}
		best = better(best, got)
	}
	return best
}

func (s *survey) flowsTo(to session.Address) iter.Seq[flowKey] {
	return func(yield func(flowKey) bool) {
		for _, from := range s.sources {
			for _, f := range traffic {
				f.from, f.to = from, to
				if !yield(f) {
					return
				}
			}
		}
	}
}

// better returns the fate of the packet that got further.
func better(a, b fate) fate {
	if b.outcome > a.outcome {
		return b
	}
	return a
}

// probe corrects a route's answer. A proxy on the machine that takes the probe is no way out.
func (s *survey) probe(f flowKey, route fate) fate {
	if s.probes == 0 {
		return route
	}
	s.probes--
	got, _ := s.kernel.probe(f.packet())
	if route.outcome == out && got.outcome != out {
		s.misled.Store(true)
		route = fate{outcome: filtered}
	}
	if got.outcome == out || got.outcome == noCarrier {
		return got
	}
	return route
}

// wayBack returns how most packets from the data network to some addresses of a pool fare.
func (s *survey) wayBack(samples []session.Address) (f fate) {
	good := 0
	for _, to := range samples {
		got := fate{outcome: noRoute}
		if s.entryLink != 0 {
			got = s.kernel.route(flowKey{from: s.entry, to: to}, s.entryLink)
		}
		if got.outcome < noCarrier {
			got = s.kernel.route(flowKey{to: to}, 0)
		}
		if got.outcome == backToPhones {
			good++
		} else {
			f = got
		}
	}
	if 2*good >= len(samples) {
		return fate{backToPhones, s.kernel.own}
	}
	return f
}

// lacking returns the first stretches of addresses with no way, as many as a gateway reports. The findings are the widest first.
// If there are areas that were not asked about, any address may have a way, unless none that was asked about has.
func lacking(findings []finding, more bool) (stretches []peer.Stretch) {
	if more && slices.ContainsFunc(findings, func(f finding) bool { return f.open }) {
		return nil
	}
	var set netipx.IPSetBuilder
	set.AddPrefix(everywhere)
	for _, f := range findings {
		if f.open {
			set.RemovePrefix(f.Prefix)
		} else {
			set.AddPrefix(f.Prefix)
		}
	}
	ranges := tun.Built(&set).Ranges()
	for _, r := range ranges[:min(len(ranges), peer.MaxStretches)] {
		stretches = append(stretches, peer.Stretch{First: session.AddressOf(r.From()), Last: session.AddressOf(r.To())})
	}
	return stretches
}
