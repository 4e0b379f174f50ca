package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// A gNB hands its connected UEs over when its satellite sets. An idle UE changes satellite without a word, so its edge
// moves its context, by the core's coverage plan. Idle moves are spread over the later part of a window, and leave the
// first to calls.
const (
	idleMovesFrom  = 35 // per cent of the window
	idleMovesUntil = 85
	// idleRetry is how long after a failure the next try is, at least.
	idleRetry = 500 * time.Millisecond
)

// plan is the moves that are near, as the core last told them.
type plan struct {
	told    []session.Move
	windows map[session.Cell][]window // each cell's in the order in which they close
	askAt   mono.Time
}

// window is when a cell moves, on this edge's clock, and to which edge.
type window struct {
	to            session.NodeID
	opens, closes mono.Time
}

// planned takes the core's plan.
func (e *Edge) planned(p *peer.Coverage) {
	if slices.EqualFunc(p.Moves, e.plan.told, func(a, b session.Move) bool { return session.CompareMoves(a, b) == 0 }) {
		return
	}
	e.plan.told, e.plan.windows = p.Moves, map[session.Cell][]window{}
	at := func(unixMs int64) mono.Time { return e.now.Add(time.Duration(unixMs-p.UnixMs) * time.Millisecond) }
	for _, m := range p.Moves {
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
			e.plan.windows[cell] = append(e.plan.windows[cell], window{to, at(m.OpensUnixMs), at(m.ClosesUnixMs)})
		}
	}
	for _, u := range e.idlers {
		e.planMove(u, 0)
	}
}

// windowOf returns the window by which a UE has to leave. One that had closed when the UE was last heard here does not count.
func (e *Edge) windowOf(u *ue) (window, bool) {
	for _, w := range e.plan.windows[u.cell] {
		if w.closes > u.hereSince {
			return w, true
		}
	}
	return window{}, false
}

// planMove sets when an idle UE's context is to move, no sooner than after wait.
func (e *Edge) planMove(u *ue, wait time.Duration) {
	w, planned := e.windowOf(u)
	if !planned || u.ending != nil {
		e.stop(&u.moveTimer)
		return
	}
	percent := func(n time.Duration) mono.Time { return w.opens.Add(w.closes.Sub(w.opens) / 100 * n) }
	first := max(percent(idleMovesFrom), e.now.Add(wait))
	spread := max(percent(idleMovesUntil).Sub(first), idleRetry)
	delay := first.Sub(e.now) + spread>>16*time.Duration(e.random()>>16)
	e.after(&u.moveTimer, delay, func() {
		if !u.inHandover() {
			e.moveIdle(u, w.to)
		}
	})
}

// listIdle and unlistIdle keep the idle UEs in a list, which a new plan goes through in an order that can be repeated.
func (e *Edge) listIdle(u *ue) {
	if u.idlePlace == 0 {
		e.idlers = append(e.idlers, u)
		u.idlePlace = len(e.idlers)
	}
}

func (e *Edge) unlistIdle(u *ue) {
	e.stop(&u.unheard)
	e.stop(&u.moveTimer)
	if u.idlePlace == 0 {
		return
	}
	last := len(e.idlers) - 1
	e.idlers[u.idlePlace-1], e.idlers[last].idlePlace = e.idlers[last], u.idlePlace
	e.idlers[last], e.idlers = nil, e.idlers[:last]
	u.idlePlace = 0
}
