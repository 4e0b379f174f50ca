package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// A gNB hands its connected UEs over when its satellite sets. An idle UE changes satellite without a word, so its edge
// moves its context, by the core's coverage plan. Idle moves are spread over the middle of a window, and leave the
// first part to calls and the last to those that are late. From when a move is known, its target also keeps a dormant record of each UE: see rescue.go.
const (
	idleMovesFrom  = 35 // per cent of the window
	idleMovesUntil = 70
	// overdueFor is how long after its window a UE is still moved. By then the next satellite may have set too.
	overdueFor = 5 * time.Minute
	// idleRetry is how long after a failure the next try is, at least.
	idleRetry = 500 * time.Millisecond
	// A new plan is applied to sweepStep UEs every sweepEvery, so that neither voice nor the mesh waits behind it.
	sweepStep  = 25
	sweepEvery = 2 * time.Millisecond
	// Idle moves that have had to wait catch up by lineStep every lineEvery.
	lineStep  = 16
	lineEvery = time.Millisecond
	// However busy the edges are, a line may have one move under way for each lineShare UEs that wait, up to mostOwed. While calls move, lanes share that.
	lineShare = 8
	mostOwed  = 512
	// Most of a move's work comes a round trip after its request, too late for the target to say that it is busy. So the lanes together
	// have mostUnderWay to one edge, which are enough for 20,000 a second. One that has taken slowMove waits for a home, and is not counted.
	mostUnderWay = 4096
	slowMove     = 500 * time.Millisecond
)

// plan is the moves that are near, as the core last told them.
type plan struct {
	moves      []session.Move
	toldUnixMs int64 // what the core's clock read at toldAt
	toldAt     mono.Time
	askAt      mono.Time
	windows    map[session.Cell][]window // each cell's in the order in which they close
	lines      map[session.NodeID]*line
	cameAt     map[session.NodeID]mono.Time // when an idle UE last came from each edge

	unswept  int // the residents before this index have yet to follow the plan
	sweep    timer
	reviewAt mono.Time
}

// window is when a cell moves, and to which edge. The zero window is none.
type window struct {
	to                        session.NodeID
	opensUnixMs, closesUnixMs int64
}

// at returns a time of the plan's on the edge's own clock.
func (p *plan) at(unixMs int64) mono.Time {
	return p.toldAt.Add(time.Duration(unixMs-p.toldUnixMs) * time.Millisecond)
}

// partWay returns when that share of a window has passed.
func (p *plan) partWay(w window, percent time.Duration) mono.Time {
	opens, closes := p.at(w.opensUnixMs), p.at(w.closesUnixMs)
	return opens.Add(closes.Sub(opens) / 100 * percent)
}

// planned takes the core's plan.
func (e *Edge) planned(told *peer.Coverage) {
	p := &e.plan
	p.toldUnixMs, p.toldAt = told.UnixMs, e.now
	if slices.EqualFunc(told.Moves, p.moves, func(a, b session.Move) bool { return session.CompareMoves(a, b) == 0 }) {
		return
	}
	e.keepPlan(told)
	p.moves, p.windows = told.Moves, map[session.Cell][]window{}
	for _, m := range told.Moves {
		edges := e.topology.EdgesOf(m.To)
		if len(edges) == 0 || slices.Contains(edges, e.self) {
			continue
		}
		for _, edge := range edges {
			e.proxy.Expect(e.now, edge)
		}
		for _, cell := range m.Cells {
			// The plan names only the core. If the UE turns up at another of its edges, that fetches it.
			to := edges[int(cell%session.Cell(len(edges)))]
			p.windows[cell] = append(p.windows[cell], window{to, m.OpensUnixMs, m.ClosesUnixMs})
		}
	}
	if p.unswept > 0 {
		p.moves = nil // so that the next answer starts another sweep, and no stream of changes starves this one
		return
	}
	p.unswept = len(e.residents)
	e.sweep()
}

// reviewStandbys begins a sweep, if that is due.
func (e *Edge) reviewStandbys() {
	if p := &e.plan; e.now >= p.reviewAt && p.unswept == 0 {
		p.reviewAt, p.unswept = e.now.Add(reviewStandbysEvery), len(e.residents)
		e.sweep()
	}
}

// sweep goes from the last resident to the first. So one that takes the place of another that leaves has been seen already.
func (e *Edge) sweep() {
	p := &e.plan
	p.unswept = min(p.unswept, len(e.residents))
	for range min(p.unswept, sweepStep) {
		p.unswept--
		e.followPlan(e.residents[p.unswept])
	}
	if p.unswept > 0 {
		e.after(&p.sweep, sweepEvery, e.sweep)
	}
}

// followPlan finds the window by which a UE has to leave. One that had closed when the UE was last heard here does not count.
func (e *Edge) followPlan(u *ue) {
	var next window
	if e.isOverdue(u) {
		next = u.window
	}
	for _, w := range e.plan.windows[u.cell] {
		if e.plan.at(w.closesUnixMs) > u.hereSince {
			next = w
			break
		}
	}
	if next == u.window || !u.hasPhone {
		e.chooseStandby(u)
		return
	}
	u.window = next
	e.keep(u)
	e.chooseStandby(u)
	if u.conn == nil {
		e.planMove(u, 0)
	}
}

// isOverdue reports whether an idle UE has yet to leave by a window that has closed, which the core soon stops telling of.
// One whose target is out of reach is better off with a keeper.
func (e *Edge) isOverdue(u *ue) bool {
	closed := e.plan.at(u.window.closesUnixMs)
	return u.window.to != 0 && u.conn == nil && u.hereSince < closed && closed <= e.now && e.now.Sub(closed) < overdueFor &&
		e.proxy.Mesh().Reachable(u.window.to)
}

// planMove sets when an idle UE's context is to move, no sooner than after wait. One that is already late joins the line at once.
func (e *Edge) planMove(u *ue, wait time.Duration) {
	e.unplanMove(u)
	if u.window.to == 0 || u.ending != nil {
		return
	}
	first := max(e.plan.partWay(u.window, idleMovesFrom), e.now.Add(wait))
	e.after(&u.moveTimer, first.Sub(e.now)+e.within(max(e.plan.partWay(u.window, idleMovesUntil).Sub(first), wait)), func() { e.joinLine(u) })
}

// line is the idle UEs whose time to move to one edge has come, oldest first. They go as fast as both edges have room.
type line struct {
	ues    []*ue       // of which those that are no longer inLine are passed over
	moving []begunMove // the latest that have left it, from the oldest that is still under way
	timer  timer       // runs while there are any
}

type begunMove struct {
	*ue
	at mono.Time
}

func (e *Edge) joinLine(u *ue) {
	to := u.window.to
	l := e.plan.lines[to]
	if l == nil {
		l = &line{}
		e.plan.lines[to] = l
	}
	u.inLine = true
	l.ues = append(l.ues, u)
	if !l.timer.runs() {
		e.advanceLine(l, to)
	}
}

func (e *Edge) advanceLine(l *line, to session.NodeID) {
	for left := lineStep; left > 0 && len(l.ues) > 0 && e.hasRoomToMove(l, to); left-- {
		u := l.ues[0]
		l.ues[0] = nil
		l.ues = l.ues[1:]
		if !u.inLine || u.window.to != to {
			continue
		}
		u.inLine = false
		switch {
		case u.inHandover():
		case u.lentTo != 0 && u.lentTo != to: // a third edge could take the session from one that has the UE
			e.planMove(u, idleRetry)
		case e.isWaking(u): // it is under this edge's gNB, so it would only be fetched back
			e.planMove(u, idleRetry)
		default:
			e.moveIdle(u, to)
			l.moving = append(l.moving, begunMove{u, e.now})
		}
	}
	if len(l.ues) > 0 {
		e.after(&l.timer, lineEvery, func() { e.advanceLine(l, to) })
	}
}

func (e *Edge) hasRoomToMove(l *line, to session.NodeID) bool {
	owed, most := mostOwed, mostUnderWay/int(e.sharers())
	if e.now < e.hurriesUntil {
		owed /= int(e.sharers())
	}
	for len(l.moving) > 0 && (len(l.moving) > max(most, mostOwed) || !l.moving[0].isMovingIdle()) {
		l.moving[0], l.moving = begunMove{}, l.moving[1:]
	}
	if n := len(l.moving); n >= most && e.now.Sub(l.moving[n-most].at) < slowMove {
		return false
	}
	if !e.proxy.TakesRequests(to, false) { // the move would fail at once, which only tells something of an edge that is away
		return !e.proxy.Mesh().Reachable(to) && !e.proxy.Congested(e.now, to)
	}
	return len(l.moving) < min(len(l.ues)/lineShare, owed) || !e.proxy.Congested(e.now, to)
}

// isLateToMove reports whether a UE's satellite has set while it waits to move to an edge that answers. That edge will page it.
func (e *Edge) isLateToMove(u *ue) bool {
	waits := u.inLine || u.isMovingIdle() && !u.moveFailed && e.now.Sub(u.departure.began) < prepareWait
	return waits && e.plan.at(u.window.closesUnixMs) <= e.now && e.proxy.Mesh().Reachable(u.window.to)
}

// unplanMove undoes planMove.
func (e *Edge) unplanMove(u *ue) {
	u.inLine = false
	e.stop(&u.moveTimer)
}

// within returns a time drawn at random, up to d.
func (e *Edge) within(d time.Duration) time.Duration { return d >> 16 * time.Duration(e.random()>>16) }
