package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Status is whether a gateway's machine can do its work.
type Status struct {
	// Cause is why the node's phones should go to other nodes, or nil.
	Cause error
	// Lacks is where the machine cannot send to, whatever the Policy. It covers every address, since the anchors may go by a later file than the gateway.
	Lacks []peer.Stretch

	stranded []pool // whose phones no answer could reach
	doubts   bool   // a route is no proof that a packet gets out
}

func (s *Status) strands(phone session.Address) bool {
	return slices.ContainsFunc(s.stranded, func(p pool) bool { return p.has(phone) })
}

func (s *Status) equals(t *Status) bool {
	return fmt.Sprint(s.Cause) == fmt.Sprint(t.Cause) && slices.Equal(s.Lacks, t.Lacks) && slices.Equal(s.stranded, t.stranded) && s.doubts == t.doubts
}

// pool is a ground core's addresses.
type pool struct {
	core        string
	first, last session.Address
}

func (p pool) has(a session.Address) bool { return p.first <= a && a <= p.last }

func (p pool) samples() []session.Address { return spread(p.first, p.last, 5) }

// watch is what one Look leaves to the next.
type watch struct {
	areas atomic.Pointer[areas]
	// widest is the length of the widest area that has been open in each of the gateway's routes. A machine that
	// loses its default route still reaches its neighbours, so it is ready only with one as wide.
	widest map[netip.Prefix]int

	lastForwarded uint64
	lastLeft      bool    // the last Look was shown a packet that left
	proven        flowKey // the last that was seen to leave
	doubtLooks    int     // that are left before routes are believed again
}

const (
	// doubtLooks is how long routes stay in doubt after they have last misled: ten seconds.
	doubtLooks = 40
	// notOpen stands for the length of the widest open area where there is none.
	notOpen = 33
)

// Look finds out whether the phones' packets get out, and their answers back. Call it every tun.MendEvery, with what is wrong with the interface, if anything.
func (e *Egress) Look(down error) {
	device, policy := e.kernel.device, e.policy.Load()
	whole, err := e.kernel.trap.mend()
	if err != nil {
		down = errors.Join(down, fmt.Errorf("its table of nftables is gone: %w", err))
	}
	if down != nil {
		e.publish(&Status{Cause: fmt.Errorf("%s: %w", device.Place.Name, down), Lacks: lacking(nil, false), stranded: []pool{{last: ^session.Address(0)}}})
		return
	}
	suspects, misled := e.suspects(), e.misled.Swap(false)
	if suspects && whole || misled && e.doubtLooks > 0 {
		e.doubtLooks = doubtLooks
	}
	// A kernel that checks reverse paths refuses a pool whose route the gateway has withdrawn, so those say nothing of the machine.
	routes := device.Routes()
	pools := poolsIn(policy.Topology, routes)
	if len(pools) == 0 {
		return
	}
	status := e.examine(policy, pools, e.doubtLooks > 0)
	if e.doubtLooks > 0 && e.kernel.lags() {
		e.doubtLooks = 0
		status = e.examine(policy, pools, false)
	}
	e.doubtLooks = max(e.doubtLooks-1, 0)
	if slices.Equal(routes, device.Routes()) {
		e.publish(status)
	}
}

func (e *Egress) publish(s *Status) {
	if !s.equals(e.Status()) {
		e.status.Store(s)
	}
}

// suspects reports whether packets have been let out that did not leave: none was seen to, or one was seen on its way to a dead link.
// A packet may be reported just before it is counted, so one that the last Look was shown counts too.
func (e *Egress) suspects() bool {
	forwarded := e.forwarded.Load()
	var left, lost bool
	for s := range sightings(e.kernel.trap.traffic) {
		if e.kernel.fateOf(s).outcome != out {
			lost = true
			continue
		}
		left = true
		if f := keyOf(s.packet); !f.tail {
			e.proven = f
		}
	}
	unseen := forwarded != e.lastForwarded && !left && !e.lastLeft
	e.lastForwarded, e.lastLeft = forwarded, left
	return lost || unseen
}

func poolsIn(t *federation.Topology, routes []netip.Prefix) (pools []pool) {
	for _, id := range t.Grounds {
		core := t.Core(id)
		for _, p := range core.Pools() {
			if first := session.AddressOf(p.First); holding(routes, p.First) >= 0 {
				pools = append(pools, pool{core.Name, first, first + session.Address(p.Size-1)})
			}
		}
	}
	return pools
}

// examine surveys the machine with as few probes as show it to be ready.
func (e *Egress) examine(policy *Policy, pools []pool, doubts bool) *Status {
	known := e.areas.Load()
	s := &survey{Egress: e, sources: e.sourcesIn(pools, known.sources)}
	tries := []probing{promising, unrouted}
	if doubts && !e.provenLeaves(s.sources[0]) {
		tries = []probing{everything}
	}
	status := &Status{doubts: doubts}
	for _, s.probing = range tries {
		s.probes = mostProbes
		var findings []finding
		for _, a := range known.with(policy.Routes) {
			findings = append(findings, s.find(a))
		}
		status.Cause, status.Lacks = nil, lacking(findings, known.more)
		for _, route := range policy.Routes {
			status.Cause = errors.Join(status.Cause, e.needs(route.Masked(), findings))
		}
		if status.Cause == nil {
			break
		}
	}
	for _, p := range pools {
		if back := s.wayBack(p.samples()); back.outcome != backToPhones {
			status.stranded = append(status.stranded, p)
			status.Cause = errors.Join(status.Cause, fmt.Errorf("a packet for the pool of %s does not get to %s: %s", p.core, e.kernel.device.Place.Name, e.kernel.explain(back)))
		}
	}
	return status
}

// provenLeaves reports whether a flow like the last that was seen to leave still would. A firewall that passes only
// some destinations may pass none of a survey's. The flow's own source may have been translated.
func (e *Egress) provenLeaves(from session.Address) bool {
	f := e.proven
	if f.to == 0 {
		return false
	}
	f.from, f.fromPort = from, samplePort
	got, _ := e.kernel.probe(f.packet())
	return got.outcome == out
}

// sourcesIn returns an address of each pool that is not the machine's own, and one of each part of them that a rule singles out.
func (e *Egress) sourcesIn(pools []pool, ruled []netip.Prefix) (sources []session.Address) {
	const mostRuled = 4
	for _, p := range pools {
		samples := p.samples()
		i := slices.IndexFunc(samples, func(a session.Address) bool { return e.kernel.route(flowKey{to: a}, 0).outcome != toMachine })
		sources = append(sources, samples[max(i, 0)])
	}
	for _, prefix := range ruled {
		samples := samplesOf(prefix)
		a := samples[len(samples)/2]
		if len(sources) < len(pools)+mostRuled && slices.ContainsFunc(pools, func(p pool) bool { return p.has(a) }) {
			sources = append(sources, a)
		}
	}
	return sources
}

// needs returns why the node cannot serve one of its routes, or nil. It must have an open area within the
// route that phones may reach, as wide as any that it has had, and all of it if the way for all of it only lacks a carrier.
func (e *Egress) needs(route netip.Prefix, findings []finding) error {
	had, known := e.widest[route]
	if !known {
		had = notOpen - 1
	}
	has, why := notOpen, ""
	for _, f := range findings {
		if f.Bits() < route.Bits() || !route.Contains(f.Addr()) {
			continue
		}
		if f.open && f.allowed {
			has = min(has, f.Bits())
		}
		if f.Prefix == route && !f.open && (f.failure.outcome == noCarrier || f.failure.outcome == deadHop) {
			had = route.Bits()
		}
		if !f.open && (f.Prefix == route || f.Bits() == had) {
			why = e.kernel.explain(f.failure)
		}
		if f.open && !f.allowed && had == notOpen-1 {
			why = fmt.Sprintf("it has a way to %v, but phones may not go there unless a route or --reach names it", f.Prefix)
		}
	}
	e.widest[route] = min(had, has)
	if has <= had {
		return nil
	}
	return fmt.Errorf("a phone's packet for %v does not get out: %s", route, why)
}
