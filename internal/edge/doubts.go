package edge

import (
	"math"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
)

// What a successor makes of the rounds that its predecessor had not settled. See path.go for rounds.
//
// The gNB's record says how many requests were unsettled, and the successor awaits the same answers. Its own request stands in for the
// first that has none, and proves no later round: see roundsExcused.

// mayBeUnsent is how many of a process's last requests may not have left, or have been answered while nobody read N3.
const mayBeUnsent = 3

// roundsExcused is how many rounds after the last answer a successor bills with none: those on either side of a request whose answer nobody has read.
const roundsExcused = 2

// span is the rounds after one, up to another. They count from the edge's first process.
type span struct{ after, upTo uint64 }

// lostRounds is the latest spans of inherited rounds that have been written off, for the UEs that are restored later. The newest is first.
type lostRounds [8]span

func (l *lostRounds) add(s span) {
	if l[0].upTo != s.after {
		copy(l[1:], l[:])
		l[0].after = s.after
	}
	l[0].upTo = s.upTo
}

func (l *lostRounds) has(round uint64) bool {
	return slices.ContainsFunc(l[:], func(s span) bool { return s.after < round && round <= s.upTo })
}

// isInDoubt reports whether more is unsettled than a death alone explains.
func (p *path) isInDoubt() bool {
	return p.owes() && (p.down || p.Asked > p.Settled+mayBeUnsent) || p.Settled < p.doubted
}

// resumeDoubt goes on with the requests that a gNB had yet to answer.
func (e *Edge) resumeDoubt(g *gnb, unanswered uint64, wasDown bool) {
	p := &g.path
	p.numbered, p.Asked, p.usedIn, p.doubted = p.numbered-unanswered, unanswered, unanswered+1, unanswered+1
	if wasDown {
		e.doubtPath(g)
		return
	}
	e.echo(g)
	e.watchPath(g)
}

// skippedBetween returns how many requests between two rounds the gNB has not answered, as far as the edge can know.
func (p *path) skippedBetween(earlier, later uint64) uint64 {
	if p.diedBetween(earlier, later) {
		return 0
	}
	return later - 1 - min(earlier, later-1)
}

// diedBetween reports whether there are requests between two rounds, and an earlier process's death explains why none was answered.
func (p *path) diedBetween(earlier, later uint64) bool {
	return earlier+1 < later && later <= p.doubted && earlier+1+mayBeUnsent >= p.doubted && (earlier > 0 || !p.down)
}

// lastRequests returns how many are unsettled, if a death would explain that.
func (p *path) lastRequests() uint64 {
	if p.down || p.Asked > p.Settled+mayBeUnsent {
		return 0
	}
	return p.Asked - min(p.Asked, p.Settled)
}

// reopenPath is a phone.Reopen.
func (e *Edge) reopenPath(id uint32, earlier uint64) (_ *proxy.Path, round uint64) {
	g := e.findGNB(n2.GNBID(id))
	switch {
	case g == nil && earlier > e.leader().settledAtUnlisted(id), g != nil && g.path.lost.has(earlier):
		return proxy.LostPath, 1
	case g == nil || !g.path.Answers || earlier <= g.path.Before:
		return nil, 0
	}
	p := &g.path
	if round = earlier - p.Before; round > p.doubted {
		e.usePath(g)
		return &p.Path, p.Asked + 1
	}
	if round <= p.Settled {
		return nil, 0
	}
	return &p.Path, round
}

// leader returns the Edge that asks the gNBs.
func (e *Edge) leader() *Edge {
	if e.isLane() {
		return e.whole.front
	}
	return e
}

// settledAtUnlisted returns the last round that was settled at a gNB which the federation's file no longer lists. No answer can prove a later one.
func (e *Edge) settledAtUnlisted(id uint32) uint64 {
	if settled, known := e.unlisted[id]; known {
		return settled
	}
	return math.MaxUint64
}

// MissedN3 precedes Retain, unless the process has its predecessor's socket, and Overheard will be given what that had read.
func (s *Lanes) MissedN3() { s.all(s.now, func(e *Edge) { e.missedN3 = true }) }

// writeOffLeaver is for a connection whose gNB may have handed back packets that the edge has not read. Nothing tells which unproven ones those were.
func (e *Edge) writeOffLeaver(c *connection) {
	if c != nil && c.mayHandBack() {
		e.proxy.WriteOff(e.now, c.phone, &c.gnb.path.Path, c.gnb.path.Asked+1)
	}
}

// Overheard takes what another process of this edge has read on N3, in order, before anything that came later. That may have acted on it, or not.
func (s *Lanes) Overheard(now mono.Time, t gtpu.Trace) {
	s.join(now)
	s.now = now
	g, tunnel := s.front.gnbWith(t.From), n2.Tunnel{Addr: t.From.Addr(), TEID: n2.TEID(t.Number)}
	switch {
	case g == nil:
		return
	case t.Type == gtpu.EchoResponse:
		s.front.echoed(g, uint16(t.Number))
	case t.Type == gtpu.GPDU:
		e := s.rouse(s.laneNamed(t.Number))
		if c := e.withTunnel(tunnel.TEID); c != nil && c.gnb.ID == g.ID {
			e.writeOffLeaver(c)
		} else {
			e.writeOffFormer(e.findGNB(n2.GNBID(g.ID)))
		}
	case t.Number>>16 == strayTEIDs && !s.front.hasDownlink(tunnel):
		s.front.strayRefused(g, tunnel.TEID)
	default:
		for _, l := range s.lanes {
			s.rouse(l).packetRefused(l.findGNB(n2.GNBID(g.ID)), tunnel)
		}
	}
	s.meet()
}

// gnbWith returns the gNB that sends from an address, or nil. The port tells apart several at one address.
func (e *Edge) gnbWith(n3 netip.AddrPort) *gnb {
	if i := slices.IndexFunc(e.gnbs, func(g *gnb) bool { return g.tunnel == n3 }); i >= 0 {
		return e.gnbs[i]
	}
	return e.gnbAt(n3.Addr())
}

// SettleLastPiece is a Proxy's. A deposed member knows that the piece has left it, and not that N3 was whole. Only a successor with
// the same socket learns that, from the requests on either side.
func (s *Lanes) SettleLastPiece(now mono.Time, hasLeft bool) {
	hasGap := slices.ContainsFunc(s.front.gnbs, func(g *gnb) bool { return len(g.path.early) > 0 })
	s.all(now, func(e *Edge) { e.proxy.SettleLastPiece(now, hasLeft && !e.missedN3 && !hasGap) })
	s.meet()
}
