package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
)

// Downlink is billed when it is sent on N3, so it is sent only to a gNB that shows itself there: by its uplink, or by answering
// an Echo Request (TS 29.281 7.2.1). While a gNB's path is down, the proxy keeps its UEs' downlink, unbilled.
const (
	// A path is looked at every pathEvery while it carries downlink, or is down.
	pathEvery = 100 * time.Millisecond
	// It is down after missesAllowed looks in silence, or after missesWithoutN2 if the gNB has no association either.
	missesAllowed   = 5
	missesWithoutN2 = 2
	// A gNB that has never answered an Echo Request is asked every probeEvery, and trusted for as long as it has an association.
	probeEvery = time.Minute
)

// path is what an edge knows of N3 to one gNB.
type path struct {
	heard, used bool // since the last look
	down        bool
	answers     bool // Echo Requests
	misses      int
	sequence    uint16
	probeAt     mono.Time
	timer       timer
}

// usePath is called for each downlink packet, from within the proxy.
func (e *Edge) usePath(g *gnb) {
	if !g.path.used && !g.path.timer.runs() {
		e.watchPath(g)
	}
	g.path.used = true
}

func (e *Edge) watchPath(g *gnb) {
	g.path.heard, g.path.used = false, false
	e.after(&g.path.timer, pathEvery, func() { e.lookAtPath(g) })
}

func (e *Edge) lookAtPath(g *gnb) {
	p := &g.path
	switch {
	case p.heard && (!p.down || !p.answers): // uplink may have been on its way when the gNB died
		p.misses = 0
	case p.answers || g.association == nil:
		p.misses++
		e.echo(g)
	}
	if !p.answers && e.now >= p.probeAt {
		e.echo(g)
	}
	if len(g.connections) > 0 && (p.used || p.misses > 0) {
		e.watchPath(g)
	} else {
		p.used, p.misses = false, 0
	}
	e.setPath(g, p.misses > missesAllowed || p.misses > missesWithoutN2 && g.association == nil)
}

func (e *Edge) echo(g *gnb) {
	g.path.sequence++
	g.path.probeAt = e.now.Add(probeEvery)
	e.sendN3(g.tunnel, gtpu.AppendEchoRequest(e.datagram[:0], g.path.sequence))
}

func (e *Edge) echoed(g *gnb) {
	g.path.answers, g.path.heard = true, true
	e.trustPath(g)
}

func (e *Edge) trustPath(g *gnb) {
	g.path.misses = 0
	e.setPath(g, false)
}

// doubtPath follows the end of a gNB's association. Most likely the gNB has ended too.
func (e *Edge) doubtPath(g *gnb) {
	g.path.misses = missesAllowed
	e.setPath(g, true)
	e.echo(g)
	e.watchPath(g)
}

func (e *Edge) setPath(g *gnb, down bool) {
	if g.path.down == down {
		return
	}
	g.path.down = down
	if down {
		e.counters[PathsLost]++
	}
	for _, c := range g.inOrder(func(c *connection) bool { return c.ue != nil && c.ue.conn == c }) {
		e.steerDownlink(c.ue)
	}
}
