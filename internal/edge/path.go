package edge

import (
	"math/bits"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
)

// Downlink is billed when it is sent on N3, unless there is evidence that it was lost. That is the gNB's refusal of a packet
// (refusals.go), or a request which goes unanswered by a gNB that is known to answer. Uplink shows only the other direction.
// A request is an Echo Request (TS 29.281 7.2.1). While those go unanswered it is also an empty G-PDU for no tunnel, which draws
// an Error Indication (7.3.1).
//
// A round is the packets between two requests. It is written off unless the gNB answers both. A gNB that had only stalled answers
// every request, since they waited in its socket beside the packets. While its path is down, the proxy keeps its UEs' downlink.
//
// A gNB that has never answered has no rounds. It is sent downlink while it has an association or sends uplink, and all of that is billed.
const (
	// proveAfter is how soon a request follows a packet. A cut that is shorter can fall between two requests, and is then billed.
	proveAfter = 20 * time.Millisecond
	// A gNB that has never answered is asked ever more seldom, and in the end every askMuteEvery, as 7.2.1 allows.
	askMuteEvery = time.Minute
	// A path is looked at every pathEvery while it carries downlink, or is down.
	pathEvery = 100 * time.Millisecond
	// It is down after missesAllowed looks with no answer, or after missesWithoutN2 if the gNB has no association either.
	missesAllowed   = 5
	missesWithoutN2 = 2
	// After missesOfTheDead, which no association outlasts, its answers are no longer waited for.
	missesOfTheDead = 100
	// strayTEIDs is the upper half of the empty G-PDU's TEID. The lower is the request's number.
	strayTEIDs = 0xfffe
)

// path is what an edge knows of N3 to one gNB.
type path struct {
	proxy.Path
	answered, heardUplink, used bool // since the last look

	echoes     bool // it has answered an Echo Request
	down       bool
	misses     int
	usedIn     uint64 // the round of the last packet
	answeredIn uint64 // the latest round whose request was answered
	former     []formerTunnel
	mute       backoff
	timer      timer
	prover     timer // runs from a round's first packet until its request
}

// backoff paces the requests to a gNB that has never answered.
type backoff struct {
	next mono.Time
	wait time.Duration
}

// due reports whether a request may go now, and if so puts off the next.
func (b *backoff) due(now mono.Time) bool {
	if now < b.next {
		return false
	}
	b.wait = min(max(2*b.wait, pathEvery), askMuteEvery)
	b.next = now.Add(b.wait)
	return true
}

// A request's sequence number has the low 14 bits of its round. The top bit is set in its second octet and clear in its first, so
// the number can be read in either byte order: OpenAirInterface's gNB swaps the octets in its Echo Response.
const roundsPerLap = 1 << 14

func sequenceOf(round uint64) uint16 {
	n := uint16(round % roundsPerLap)
	return n>>7<<8 | 0x80 | n&0x7f
}

// roundOf returns the round whose request an answer names. It reports false unless that is still awaited.
func (p *path) roundOf(sequence uint16) (round uint64, awaited bool) {
	if sequence&0x8000 != 0 {
		sequence = bits.ReverseBytes16(sequence)
	}
	later := (p.Asked - uint64(sequence>>8<<7|sequence&0x7f)) % roundsPerLap
	round = p.Asked - later
	return round, sequence == sequenceOf(round) && later < p.Asked-p.answeredIn
}

// owes reports whether the gNB has been sent packets that are neither proven nor written off.
func (p *path) owes() bool { return p.Settled < p.usedIn }

// usePath is called for each downlink packet, from within the proxy.
func (e *Edge) usePath(g *gnb) {
	p := &g.path
	if !p.used && !p.timer.runs() {
		e.watchPath(g)
	}
	p.used, p.GNB = true, g.ID
	if !p.Answers {
		if p.mute.due(e.now) {
			e.echo(g)
		}
		return
	}
	if !p.owes() && p.answeredIn < p.Asked { // a gNB may open its socket only for its first tunnel
		e.echo(g)
	}
	p.usedIn = p.Asked + 1
	if !p.prover.runs() {
		e.after(&p.prover, proveAfter, func() { e.echo(g) })
	}
}

// endRoundNow sends the request that is due at once, since an edge that is stopping waits for its answer. g may be nil.
func (e *Edge) endRoundNow(g *gnb) {
	if g != nil && g.path.prover.runs() {
		e.stop(&g.path.prover)
		e.echo(g)
	}
}

// reopenPath is a phone.Reopen. The answers that the last process waited for are lost, so those packets count as sent just now.
func (e *Edge) reopenPath(id uint32, round uint64) *proxy.Path {
	g := e.findGNB(n2.GNBID(id))
	if g == nil || !g.path.Answers || round <= g.path.Before {
		return nil
	}
	e.usePath(g)
	return &g.path.Path
}

func (e *Edge) watchPath(g *gnb) {
	g.path.answered, g.path.heardUplink, g.path.used = false, false, false
	e.after(&g.path.timer, pathEvery, func() { e.lookAtPath(g) })
}

func (e *Edge) lookAtPath(g *gnb) {
	p := &g.path
	lives := p.answered || p.heardUplink && !p.Answers
	missed := !lives && (p.Answers && p.answeredIn < p.Asked || !p.Answers && g.association == nil)
	if lives {
		p.misses = 0
	}
	if missed {
		p.misses++
	}
	if (missed || p.owes()) && !p.prover.runs() {
		e.echo(g)
	}
	if p.misses > missesOfTheDead {
		e.writeOff(g, p.Asked)
	}
	if p.owes() || len(g.connections) > 0 && (p.used || p.misses > 0) {
		e.watchPath(g)
	} else {
		p.used, p.misses = false, 0
	}
	staysDown := p.down && p.misses > 0
	e.setPath(g, staysDown || p.misses > missesAllowed || p.misses > missesWithoutN2 && g.association == nil)
}

// echo ends a round with a request.
func (e *Edge) echo(g *gnb) {
	p := &g.path
	p.Asked++
	e.sendN3(g.tunnel, gtpu.AppendEchoRequest(e.datagram[:0], sequenceOf(p.Asked)))
	stray := n2.Tunnel{Addr: g.tunnel.Addr(), TEID: strayTEIDs<<16 | n2.TEID(sequenceOf(p.Asked))}
	ignoresEcho := p.Asked > 1 && !p.echoes && (p.used || p.owes()) || p.down && p.misses > 2*missesAllowed
	if ignoresEcho && e.byDownlink[stray] == nil {
		e.sendN3(g.tunnel, gtpu.AppendDownlink(e.datagram[:0], uint32(stray.TEID), uint8(n2.DataFlow), nil))
	}
}

// echoed takes an Echo Response.
func (e *Edge) echoed(g *gnb, sequence uint16) {
	if round, awaited := g.path.roundOf(sequence); awaited {
		g.path.echoes = true
		e.takeAnswer(g, round)
	}
}

// strayRefused takes an Error Indication for a tunnel that no UE has, which may be the answer to a request.
func (e *Edge) strayRefused(g *gnb, teid n2.TEID) {
	if round, awaited := g.path.roundOf(uint16(teid)); awaited && teid>>16 == strayTEIDs {
		g.path.echoes = false // or that answer would have come first
		e.takeAnswer(g, round)
	}
}

// takeAnswer takes the answer that ends a round. A first answer must be to the latest request, or it may have its number by chance.
func (e *Edge) takeAnswer(g *gnb, round uint64) {
	p := &g.path
	if !p.Answers && round != p.Asked {
		return
	}
	if !p.Answers {
		e.answerers.forget(g)
		e.answerers.note(g)
		e.names.listAnswerer(g)
	}
	p.Answers, p.answered = true, true
	e.settlePath(g, round)
	e.trustPath(g)
}

// settlePath follows the answer that ends a round. If a request before it was lost, so may have been the packets on either side of that.
func (e *Edge) settlePath(g *gnb, round uint64) {
	p := &g.path
	if round-1 > p.answeredIn {
		e.writeOff(g, round)
	}
	p.answeredIn, p.Settled = round, max(p.Settled, round)
	p.forgetSettledTunnels()
	e.answerers.noteSettled(g)
}

// writeOff takes the unsettled rounds up to one off every bill.
func (e *Edge) writeOff(g *gnb, round uint64) {
	p := &g.path
	if p.owes() && round > p.Settled {
		e.counters[WriteOffs]++
		e.proxy.WriteOffAll(e.now, &p.Path, round)
	}
	p.Settled = max(p.Settled, round)
	p.forgetSettledTunnels()
	e.answerers.noteSettled(g)
}

// leaveGNB precedes a UE's going on elsewhere, or in another session. If its last gNB is down, the UE cannot wait to hear whether that had only stalled.
func (e *Edge) leaveGNB(u *ue) {
	if g := u.lastGNB; g != nil && g.path.InDoubt && u.hasPhone {
		e.proxy.WriteOff(e.now, u.phone, &g.path.Path, g.path.usedIn)
	}
}

// probePath follows NG Setup. So an edge knows whether a gNB answers before it has a packet for it.
func (e *Edge) probePath(g *gnb) {
	p := &g.path
	if !e.answerers.has(g) { // another gNB may have been in its place
		p.echoes = false
		e.writeOff(g, p.Asked+1)
		e.answerers.forget(g)
		if e.names.hasAnswerer(g) { // it answered before the machine restarted
			e.answerers.note(g)
		}
	}
	p.Answers, p.mute = e.answerers.has(g), backoff{}
	e.echo(g)
	if p.Answers {
		e.names.listAnswerer(g)
	} else {
		e.trustPath(g)
	}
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
	e.proxy.DoubtPath(e.now, &g.path.Path, down)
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
