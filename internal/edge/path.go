package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/proxy"
)

// Downlink is sent only to a gNB that N3 reaches, which it shows by answering Echo Requests (TS 29.281 7.2.1). Uplink shows only the other direction.
// While a gNB's path is down, the proxy keeps its UEs' downlink, unbilled.
//
// What has been sent reaches the bill once the gNB has answered a request that followed it. A gNB that had only stalled answers
// the requests that waited in its socket beside the packets. One that had died or was cut off answers only later ones, or none,
// and the packets are then written off.
const (
	// proveAfter is how soon a request follows a packet. With a core's patience for reports, it is within the second that may go unbilled.
	proveAfter = 20 * time.Millisecond
	// A path is looked at every pathEvery while it carries downlink, or is down.
	pathEvery = 100 * time.Millisecond
	// It is down after missesAllowed looks with no answer, or after missesWithoutN2 if the gNB has no association either.
	missesAllowed   = 5
	missesWithoutN2 = 2
	// After missesOfTheDead, which no association outlasts, its answers are no longer waited for.
	missesOfTheDead = 100
	// A gNB that has never answered an Echo Request is asked every probeEvery, and trusted for as long as it has an association or sends uplink.
	probeEvery = time.Second
)

// path is what an edge knows of N3 to one gNB.
type path struct {
	proxy.Path
	answered, heardUplink, used bool // since the last look

	down    bool
	misses  int
	usedIn  uint64 // the round of the last packet
	downIn  uint64 // the round in which it last went down, or zero once it has answered since
	probeAt mono.Time
	timer   timer
	prover  timer // runs from a round's first packet until its request
}

// owes reports whether the gNB has been sent packets that are neither proven nor written off.
func (p *path) owes() bool { return p.Answers && p.Proven < p.usedIn }

// usePath is called for each downlink packet, from within the proxy.
func (e *Edge) usePath(g *gnb) {
	p := &g.path
	if !p.used && !p.timer.runs() {
		e.watchPath(g)
	}
	p.used, p.usedIn = true, p.Asked+1
	if p.Answers && !p.prover.runs() {
		e.after(&p.prover, proveAfter, func() { e.echo(g) })
	}
}

func (e *Edge) watchPath(g *gnb) {
	g.path.answered, g.path.heardUplink, g.path.used = false, false, false
	e.after(&g.path.timer, pathEvery, func() { e.lookAtPath(g) })
}

func (e *Edge) lookAtPath(g *gnb) {
	p := &g.path
	lives := p.answered || p.heardUplink && !p.Answers
	missed := !lives && (p.Answers || g.association == nil)
	if lives {
		p.misses = 0
	}
	if missed {
		p.misses++
	}
	if missed || p.owes() || !p.Answers && e.now >= p.probeAt {
		e.echo(g)
	}
	if p.owes() && p.misses > missesOfTheDead { // no answer is coming
		e.settlePath(p, p.Asked)
	}
	if p.owes() || len(g.connections) > 0 && (p.used || p.misses > 0) {
		e.watchPath(g)
	} else {
		p.used, p.misses = false, 0
	}
	staysDown := p.down && p.misses > 0
	e.setPath(g, staysDown || p.misses > missesAllowed || p.misses > missesWithoutN2 && g.association == nil)
}

func (e *Edge) echo(g *gnb) {
	g.path.Asked++
	g.path.probeAt = e.now.Add(probeEvery)
	e.sendN3(g.tunnel, gtpu.AppendEchoRequest(e.datagram[:0], uint16(g.path.Asked)))
}

func (e *Edge) echoed(g *gnb, sequence uint16) {
	p := &g.path
	if !p.Answers {
		e.answerers.forget(g)
		e.answerers.note(g)
	}
	p.Answers, p.answered = true, true
	if later := uint64(uint16(p.Asked) - sequence); later < p.Asked-p.Proven {
		e.settlePath(p, p.Asked-later)
	}
	e.trustPath(g)
}

// settlePath lets the rounds up to one be billed. If that one began after the path had gone down, those from before are written off.
func (e *Edge) settlePath(p *path, round uint64) {
	if p.downIn != 0 && round > p.downIn && p.owes() {
		e.proxy.WriteOffAll(e.now, &p.Path, p.downIn)
	}
	p.Proven, p.downIn = round, 0
}

// leaveGNB precedes a UE's going on elsewhere, or in another session. If its last gNB is down, the UE cannot wait to hear whether that had only stalled.
func (e *Edge) leaveGNB(u *ue) {
	if g := u.lastGNB; g != nil && g.path.down && u.hasPhone {
		e.proxy.WriteOff(e.now, u.phone, &g.path.Path, g.path.usedIn)
	}
}

// probePath follows NG Setup. So an edge knows whether a gNB answers Echo before it has a packet for it.
func (e *Edge) probePath(g *gnb) {
	p := &g.path
	e.echo(g)
	if e.answerers.has(g) {
		p.Answers = true
		return
	}
	e.settlePath(p, p.Asked) // another gNB may have been in its place
	p.Answers = false
	e.answerers.forget(g)
	e.trustPath(g)
}

func (e *Edge) trustPath(g *gnb) {
	g.path.misses = 0
	e.setPath(g, false)
}

// doubtPath follows the end of a gNB's association. Most likely the gNB has ended too.
func (e *Edge) doubtPath(g *gnb) {
	g.path.misses = max(g.path.misses, missesAllowed)
	e.echo(g)
	e.setPath(g, true)
	e.watchPath(g)
}

func (e *Edge) setPath(g *gnb, down bool) {
	if g.path.down == down {
		return
	}
	g.path.down = down
	if down {
		e.counters[PathsLost]++
		g.path.downIn = g.path.Asked
	}
	for _, c := range g.inOrder(func(c *connection) bool { return c.ue != nil && c.ue.conn == c }) {
		e.steerDownlink(c.ue)
	}
}
