package egress

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
)

// Verdict is what to do with a phone's packet.
type Verdict uint8

// A packet is written if it is to be forwarded or delivered, and is dropped unbilled otherwise.
const (
	Unroutable Verdict = iota // it would get nowhere
	Denied                    // by the Policy
	Forward                   // it will leave the machine
	Deliver                   // to a server on the machine
)

const (
	// A verdict holds for leastLife. Those that let packets through end at least renewEvery apart, up to mostLife, so
	// renewing them takes a few percent of a processor. All end at once when the Status changes.
	leastLife, mostLife = 250 * time.Millisecond, 4 * time.Second
	renewEvery          = 125 * time.Microsecond
	// A verdict is forgotten after two generations. One lasts for mostLife, or for this many flows.
	generationFlows = 1 << 17
	// A phone's flows are probed once in probeEvery, with a burst of a second's worth, so one that scans cannot occupy the packet loop.
	probeEvery = 5 * time.Millisecond
	// Flows that are passing are probed once in reprobeEvery, all together. The rest go on passing meanwhile, unless the node is not ready.
	reprobeEvery, reprobeBurst = 125 * time.Microsecond, 25 * time.Millisecond
)

// admission is the verdicts on the flows that phones have sent lately.
type admission struct {
	young, old map[flowKey]ruling
	ageAt      mono.Time
	lastEnd    mono.Time
	judgedBy   *Status
	changes    uint32 // of that
	reprobes   flow.Rate
	probes     [4096]flow.Rate // by the phone's address
	admitted   uint64          // packets to be forwarded
}

type ruling struct {
	Verdict
	changes uint32 // of the Status, when it was made
	until   mono.Time
}

// Admit judges a phone's packet. It is for the packet loop, which must call Written once it has written some.
func (e *Egress) Admit(now mono.Time, ip session.Packet) Verdict {
	if ip[fragmentAt]&probeBit != 0 {
		return Denied
	}
	if status := e.Status(); status != e.judgedBy {
		e.judgedBy, e.changes, e.lastEnd = status, e.changes+1, 0
	}
	f := keyOf(ip)
	r, known := e.young[f]
	if !known {
		r = e.old[f]
	}
	if now >= r.until || r.changes != e.changes {
		r = e.rule(now, e.judge(now, f, ip, r.Verdict))
		e.keep(now, f, r)
	}
	if !f.tail && be.Uint16(ip[fragmentAt:])&moreFragments != 0 { // the rest of the datagram goes as its beginning does
		f.tail, f.fromPort, f.toPort = true, 0, 0
		e.keep(now, f, ruling{r.Verdict, e.changes, now.Add(leastLife)})
	}
	if r.Verdict == Forward {
		e.admitted++
	}
	return r.Verdict
}

// Written says that the packets which have been admitted are in the kernel.
func (e *Egress) Written() { e.forwarded.Store(e.admitted) }

func (a *admission) rule(now mono.Time, v Verdict) ruling {
	if v == Unroutable || v == Denied {
		return ruling{v, a.changes, now.Add(leastLife)}
	}
	a.lastEnd = min(max(a.lastEnd.Add(renewEvery), now.Add(leastLife)), now.Add(mostLife))
	return ruling{v, a.changes, a.lastEnd}
}

func (a *admission) keep(now mono.Time, f flowKey, r ruling) {
	if now >= a.ageAt || len(a.young) >= generationFlows {
		a.young, a.old, a.ageAt = map[flowKey]ruling{}, a.young, now.Add(mostLife)
	}
	a.young[f] = r
}

// judge asks the kernel about a flow. was is its last verdict.
func (e *Egress) judge(now mono.Time, f flowKey, ip []byte, was Verdict) Verdict {
	if e.judgedBy.strands(f.from) {
		return Unroutable
	}
	route := e.kernel.route(f, e.kernel.own)
	routed := verdictOn(route)
	if !e.allows(e.policy.Load().isOfIMS(f.from), f.to, route) {
		routed = Denied
	}
	passing := (was == Forward || was == Deliver) && e.judgedBy.Cause == nil
	switch {
	case routed == Deliver, routed == Forward && !e.judgedBy.doubts, f.tail, route.outcome == deadHop:
		return routed
	case passing && !e.reprobes.Allows(now, reprobeEvery, reprobeBurst):
		return was
	case e.probes[int(f.from)%len(e.probes)].Allows(now, probeEvery, time.Second):
		return e.judgeByProbe(f, ip, routed)
	case passing:
		return was
	case routed == Denied:
		return Denied
	}
	return Unroutable
}

// judgeByProbe follows a packet through the firewall. The policy applies to where it ends up: an address that is denied is open if the firewall translates it to one that is not.
func (e *Egress) judgeByProbe(f flowKey, ip []byte, routed Verdict) Verdict {
	end, as := e.kernel.probe(ip)
	probed := verdictOn(end)
	if probed == Unroutable && routed == Forward {
		e.misled.Store(true)
	}
	if probed == Unroutable && routed != Denied {
		return Unroutable
	}
	if probed == Unroutable {
		return Denied
	}
	if translated := as.to != f.to; translated && routed != Denied {
		return probed
	}
	// A transparent proxy takes packets for addresses that are not the machine's, so the kernel is asked whose this one is.
	if !e.allows(e.policy.Load().isOfIMS(f.from), as.to, e.kernel.route(flowKey{to: as.to}, 0)) {
		return Denied
	}
	return probed
}

func verdictOn(f fate) Verdict {
	switch f.outcome {
	case out:
		return Forward
	case toMachine:
		return Deliver
	}
	return Unroutable
}
