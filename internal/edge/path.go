package edge

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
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
// Invariant: a request counts as unanswered only when its answer has had time to come out of order,
// is not in the edge's own socket, and the gNB has shown that it does not skip so many: see echolimit.go.
//
// A gNB that has never answered, or answers too few, has no rounds. All that it is sent is billed.
const (
	// proveAfter is how soon a request follows a packet. A cut that is shorter can fall between two requests, and is then billed.
	proveAfter = 20 * time.Millisecond
	// reorderWait is how long after a later one an answer may come.
	reorderWait = 200 * time.Millisecond
	// fewRounds between two losses that are settled together prove nothing, since a full queue may have spared just their requests.
	fewRounds = 10
	// A gNB that has no rounds is asked ever more seldom, and in the end every askMuteEvery, as 7.2.1 allows.
	askMuteEvery = time.Minute
	// A path is looked at every pathEvery while it carries downlink, or is down.
	pathEvery = 100 * time.Millisecond
	// It is down after missesAllowed looks with no answer.
	missesAllowed = 5
	// After missesOfTheDead, which no association outlasts, its answers are no longer waited for.
	missesOfTheDead = 100
	// A path that is up again is sent what was kept at one packet in backlogEvery, in steps of backlogStep or one UE's.
	backlogEvery, backlogStep = 10 * time.Microsecond, 32
	// strayTEIDs is the upper half of the empty G-PDU's TEID. The lower is the request's number.
	strayTEIDs = 0xfffe
)

// path is what an edge knows of N3 to one gNB.
type path struct {
	proxy.Path
	answered, heardUplink, used bool // since the last look

	echoes       bool // it has answered an Echo Request
	down         bool
	misses       int
	usedIn       uint64        // the round of the last packet
	answeredIn   uint64        // the latest round whose request was answered, with none before it still awaited
	latest       uint64        // the latest whose request was answered at all
	numbered     uint64        // how many requests earlier processes had made, whose answers may still come
	doubted      uint64        // the last round of theirs that it has taken over, or zero
	lost         lostRounds    // of those
	early        []earlyAnswer // those beyond answeredIn, by round
	former       []formerTunnel
	orphans      orphans
	closedRelays []closedRelay
	mute         backoff
	limit        echoLimit
	timer        timer
	prover       timer // runs from a round's first packet until its request
	releaser     timer // runs while some UEs wait for what was kept
	reordering   timer // runs while the first early answer waits for those before it
}

// earlyAnswer has come before the answer to an earlier request.
type earlyAnswer struct {
	round      uint64
	waitsUntil mono.Time
}

// backoff paces the requests to a gNB that has no rounds, or the trials of one that has.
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

func (p *path) sequenceOf(round uint64) uint16 {
	n := uint16((p.numbered + round) % roundsPerLap)
	return n>>7<<8 | 0x80 | n&0x7f
}

// roundOf returns the round whose request an answer names. It reports false unless that is still awaited.
func (p *path) roundOf(sequence uint16) (round uint64, awaited bool) {
	if sequence&0x8000 != 0 {
		sequence = bits.ReverseBytes16(sequence)
	}
	later := (p.numbered + p.Asked - uint64(sequence>>8<<7|sequence&0x7f)) % roundsPerLap
	round = p.Asked - later
	return round, sequence == p.sequenceOf(round) && later < p.Asked-p.answeredIn
}

// owes reports whether the gNB has been sent packets that are neither proven nor written off.
func (p *path) owes() bool { return p.Settled < p.usedIn }

// usePath is called for each downlink packet, from within the proxy.
func (e *Edge) usePath(g *gnb) {
	if e.isLane() {
		e.useFrontsPath(g)
		return
	}
	p := &g.path
	if !p.used && !p.timer.runs() {
		e.watchPath(g)
	}
	p.used = true
	if !p.Answers {
		if p.mute.due(e.now) {
			e.echo(g)
		}
		return
	}
	if !p.owes() && p.latest < p.Asked { // a gNB may open its socket only for its first tunnel
		e.echo(g)
	}
	p.usedIn = p.Asked + 1
	e.askSoon(g)
}

func (e *Edge) askSoon(g *gnb) {
	if !g.path.prover.runs() {
		e.promptly(&g.path.prover, proveAfter, func() { e.echo(g) })
	}
}

// endRoundNow sends the request that is due at once, since an edge that is stopping waits for its answer. g may be nil.
func (e *Edge) endRoundNow(g *gnb) {
	if g != nil && e.isLane() {
		g.use.endsRound = true
	} else if g != nil && g.path.prover.runs() {
		e.stop(&g.path.prover)
		e.echo(g)
	}
}

func (e *Edge) watchPath(g *gnb) {
	g.path.answered, g.path.heardUplink, g.path.used = false, false, false
	e.promptly(&g.path.timer, pathEvery, func() { e.lookAtPath(g) })
}

func (e *Edge) lookAtPath(g *gnb) {
	p := &g.path
	lives := p.answered || p.heardUplink && !p.Answers
	missed := !lives && p.Answers && p.latest < p.Asked
	if lives {
		p.misses = 0
	}
	if missed {
		p.misses++
	}
	if (missed || p.latest < p.usedIn && p.owes()) && !p.prover.runs() {
		e.echo(g)
	}
	if p.misses > missesOfTheDead {
		e.writeOff(g, p.Asked)
	}
	if p.owes() || e.hasConnections(g) && (p.used || p.misses > 0) {
		e.watchPath(g)
	} else {
		p.used, p.misses = false, 0
	}
	staysDown := p.down && p.misses > 0
	e.setPath(g, staysDown || p.misses > missesAllowed+p.limit.patience()+int(e.n3Waited/pathEvery))
}

// echo ends a round with a request.
func (e *Edge) echo(g *gnb) {
	p, l := &g.path, &g.path.limit
	if p.trialIsOver() {
		e.endTrial(g)
	}
	if wait := l.nextAt().Sub(e.now); wait > 0 {
		e.promptly(&p.prover, wait, func() { e.echo(g) })
		return
	}
	p.Asked, l.askedAt = p.Asked+1, e.now
	e.answerers.noteRounds(g)
	e.sendEcho(g, p.sequenceOf(p.Asked))
	if (p.Asked > 1 || p.Answers) && !p.echoes && (p.used || p.owes() || l.isOnTrial()) || p.down && p.misses > 2*missesAllowed {
		e.sendStray(g, p.sequenceOf(p.Asked))
	}
	if l.isOnTrial() {
		e.askSoon(g)
	}
}

// sendRequest may be called within a delivery. With that packet's label, a successor would take the packet off the bill twice.
func (e *Edge) sendRequest(g *gnb, datagram []byte) {
	label := e.proxy.Delivery()
	e.proxy.DeliverAs(udp.Label{})
	e.sendN3(g.tunnel, datagram)
	e.proxy.DeliverAs(label)
}

func (e *Edge) sendEcho(g *gnb, sequence uint16) {
	e.sendRequest(g, gtpu.AppendEchoRequest(e.datagram[:0], sequence))
}

func (e *Edge) sendStray(g *gnb, sequence uint16) {
	stray := n2.Tunnel{Addr: g.tunnel.Addr(), TEID: strayTEIDs<<16 | n2.TEID(sequence)}
	if !e.hasDownlink(stray) {
		e.sendRequest(g, gtpu.AppendDownlink(e.datagram[:0], uint32(stray.TEID), uint8(n2.DataFlow), nil))
	}
}

// echoed takes an Echo Response.
func (e *Edge) echoed(g *gnb, sequence uint16) { e.answered(g, sequence, true) }

// strayRefused takes an Error Indication for a tunnel that no UE has, which may be the answer to a request.
func (e *Edge) strayRefused(g *gnb, teid n2.TEID) {
	if teid>>16 == strayTEIDs && !e.isLane() {
		e.answered(g, uint16(teid), false)
	}
}

func (e *Edge) answered(g *gnb, sequence uint16, byEcho bool) {
	if place, inBurst := burstPlace(sequence); inBurst {
		e.burstAnswered(g, place)
	} else if round, awaited := g.path.roundOf(sequence); awaited {
		e.takeAnswer(g, round, byEcho)
	}
}

// takeAnswer takes the answer that ends a round. A first answer must be to the latest request, or it may have its number by chance.
func (e *Edge) takeAnswer(g *gnb, round uint64, byEcho bool) {
	p := &g.path
	at, repeated := slices.BinarySearchFunc(p.early, round, func(a earlyAnswer, round uint64) int { return cmp.Compare(a.round, round) })
	if repeated {
		return
	}
	p.echoes = byEcho // an Echo Response would have come first
	if !p.Answers && (round != p.Asked || e.now < p.limit.tooSlowUntil) {
		return
	}
	if !p.Answers {
		e.beginRounds(g)
	}
	answer := earlyAnswer{round, e.now.Add(reorderWait)}
	if p.down { // those before it have had their time, and the packets that were lost may be holding a UE's last credit
		answer.waitsUntil = e.now
	}
	p.answered, p.early = true, slices.Insert(p.early, at, answer)
	if round > p.latest {
		e.watchLimit(g, p.skippedBetween(p.latest, round))
		p.latest = round
	}
	e.settlePath(g)
	e.trustPath(g)
}

// beginRounds follows a gNB's first answer.
func (e *Edge) beginRounds(g *gnb) {
	p := &g.path
	e.answerers.forget(g)
	e.answerers.note(g)
	e.names.listAnswerer(g)
	p.Answers, p.answeredIn, p.latest = true, p.Asked-1, p.Asked-1
	p.limit.beginAgain()
}

// endRounds bills all that a gNB has been sent, and will be, since its silence has turned out to mean nothing.
func (e *Edge) endRounds(g *gnb) {
	p := &g.path
	e.awaitNoAnswer(p)
	p.Answers, p.Settled, p.mute = false, max(p.Settled, p.usedIn), backoff{e.now.Add(askMuteEvery), askMuteEvery}
	e.forgetSettledTunnels(p)
	e.answerers.forget(g)
	e.names.unlistAnswerer(g)
	e.trustPath(g)
}

func (e *Edge) awaitNoAnswer(p *path) {
	p.answeredIn, p.latest, p.early = p.Asked, p.Asked, nil
	e.stop(&p.reordering)
}

// settlePath takes the answers that have come, in the order of their requests. If a request was lost, so may have been the packets on either side of it.
func (e *Edge) settlePath(g *gnb) {
	p := &g.path
	e.stop(&p.reordering)
	taken, lastLost := 0, uint64(0)
	for _, a := range p.early {
		skipped, waitLeft := p.skippedBetween(p.answeredIn, a.round), a.waitsUntil.Sub(e.now)
		if skipped > 0 && waitLeft > 0 {
			e.promptly(&p.reordering, waitLeft, func() { e.settlePath(g) })
			break
		}
		lost := !p.limit.explains(skipped, a.round)
		if lost && p.limit.isUndecided() {
			break
		}
		if p.diedBetween(p.answeredIn, a.round) {
			p.Settled, lost = max(p.Settled, p.answeredIn+roundsExcused), true
		}
		if lost {
			if lastLost != 0 && p.Settled <= lastLost+fewRounds {
				p.Settled = lastLost
			}
			e.writeOff(g, a.round)
			lastLost = p.Settled
		}
		p.answeredIn, p.Settled = a.round, max(p.Settled, a.round)
		taken++
	}
	p.early = slices.Delete(p.early, 0, taken)
	e.forgetSettledTunnels(p)
	e.answerers.noteRounds(g)
}

// writeOff takes the unsettled rounds up to one off every bill.
func (e *Edge) writeOff(g *gnb, round uint64) {
	p := &g.path
	if p.owes() && round > p.Settled {
		e.counters[WriteOffs]++
		if p.Settled < p.doubted {
			p.lost.add(span{p.Before + p.Settled, p.Before + min(round, p.doubted)})
		}
		e.proxy.WriteOffAll(e.now, &p.Path, round)
		e.writeOffInLanes(g, round)
	}
	p.Settled = max(p.Settled, round)
	e.forgetSettledTunnels(p)
	e.answerers.noteRounds(g)
}

// leaveGNB precedes a UE's going on elsewhere. If its last gNB is down, that may only have stalled, and can still prove its packets.
func (e *Edge) leaveGNB(u *ue) {
	if u.hasPhone {
		e.proxy.FreeCredit(e.now, u.phone)
	}
}

// leaveSession precedes its going on in another session, which needs the last one's counts.
func (e *Edge) leaveSession(u *ue) {
	if g := u.lastGNB; g != nil && g.path.InDoubt && u.hasPhone {
		e.proxy.WriteOff(e.now, u.phone, &g.path.Path, g.path.usedIn)
	}
}

// probePath follows NG Setup. So an edge knows whether a gNB answers before it has a packet for it.
func (e *Edge) probePath(g *gnb) {
	p := &g.path
	if !e.answerers.has(g) { // another gNB may have been in its place
		p.echoes, p.limit = false, echoLimit{}
		e.writeOff(g, p.Asked+1)
		e.awaitNoAnswer(p)
		e.answerers.forget(g)
		if e.names.hasAnswerer(g) { // it answered before the machine restarted
			e.answerers.note(g)
		}
	}
	p.Answers, p.mute, p.limit.triedAt = e.answerers.has(g), backoff{}, 0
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
	for i := range g.path.early { // or the rounds that they prove would be in doubt too
		g.path.early[i].waitsUntil = e.now
	}
	e.settlePath(g)
	g.path.misses = max(g.path.misses, missesAllowed)
	e.echo(g)
	e.setPath(g, true)
	e.watchPath(g)
}

func (e *Edge) setPath(g *gnb, down bool) {
	if g.path.down == down {
		return
	}
	g.path.down, g.path.InDoubt = down, down
	e.answerers.noteRounds(g)
	if down {
		e.counters[PathsLost]++
	}
	var backlogs []*connection
	for _, c := range g.inOrder((*connection).hasItsUE) {
		if !down && c.ue.hasPhone && e.proxy.DropKeptVoice(c.ue.phone) > 0 {
			backlogs = append(backlogs, c)
		} else {
			e.steerDownlink(c.ue)
		}
	}
	e.releaseBacklogs(g, backlogs)
}

func (c *connection) hasItsUE() bool { return c.ue != nil && c.ue.conn == c }

// releaseBacklogs sends what was kept while a path was down, a few UEs at a time. All of it at once would overflow the gNB's socket.
// That would lose the next request too, and so take off the bills what had got in.
func (e *Edge) releaseBacklogs(g *gnb, backlogs []*connection) {
	e.stop(&g.path.releaser)
	packets := 0
	for ; len(backlogs) > 0 && packets < backlogStep; backlogs = backlogs[1:] {
		if c := backlogs[0]; c.hasItsUE() && c.ue.hasPhone {
			packets += e.proxy.DropKeptVoice(c.ue.phone)
			e.steerDownlink(c.ue)
		}
	}
	if len(backlogs) > 0 {
		e.promptly(&g.path.releaser, time.Duration(packets)*backlogEvery*e.sharers(), func() { e.releaseBacklogs(g, backlogs) })
	}
}
