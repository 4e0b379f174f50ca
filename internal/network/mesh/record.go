package mesh

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	flightrec "baton/internal/network/flight"
)

// framesFlowFor is how long after a frame the next is still expected.
const framesFlowFor = 30 * time.Millisecond

// recorded is what the flight recorder last had of a peer.
type recorded struct {
	arrivals flightrec.Arrivals
	stamp    stamp // of the last datagram
	verdict  verdict
	answered bool // ever: until then it has no verdict to change
	gate     gateState
	level    uint8
	relays   [session.Legs]session.NodeID
}

type verdict uint8

const (
	usable verdict = iota
	unanswered
	unreachable
	unready
	lagging
)

var verdictReasons = [...]string{
	usable: "answers", unanswered: "has not answered by another route", unreachable: "no route answers",
	unready: "says that it is not ready", lagging: "far slower than a sibling",
}

var gateReasons = [...]string{open: "room for second legs", shut: "a route to it has filled", opening: "trying second legs again"}

func (p *peer) verdict() verdict {
	switch {
	case !p.table.up():
		return unreachable
	case !p.table.answering():
		return unanswered
	case !p.ready:
		return unready
	case p.lagging:
		return lagging
	}
	return usable
}

// recordArrival follows each datagram, before its frames are taken.
func (m *Mesh) recordArrival(now mono.Time, p *peer, s stamp) {
	if m.recorder == nil {
		return
	}
	was := &p.recorded
	gap := was.arrivals.Arrive(m.arrivedAt)
	if gap != 0 && m.arrivedAt.Sub(p.framesAt) < gap+framesFlowFor {
		e := flightrec.GapEvent(m.arrivedAt, gap, s.sub(was.stamp))
		e.Peer = p.id
		m.recorder.Note(e)
	}
	was.stamp = s
	m.recordVerdict(now, p)
}

func (m *Mesh) recordVerdict(now mono.Time, p *peer) {
	was, v := &p.recorded, p.verdict()
	was.answered = was.answered || v == usable
	if v == was.verdict || !was.answered {
		return
	}
	e := flightrec.Event{At: now, Kind: flightrec.Verdict, Peer: p.id, Value: uint64(v), Reason: verdictReasons[v]}
	if was.verdict == usable && v <= unreachable {
		e.Lasted = now.Sub(p.table.troubleAt)
	}
	was.verdict = v
	m.recorder.Note(e)
}

// recordSteering follows each choice of a peer's routes. old is the primary before it.
func (m *Mesh) recordSteering(now mono.Time, p *peer, old *route) {
	if m.recorder == nil {
		return
	}
	was, t := &p.recorded, &p.table
	m.recordVerdict(now, p)
	if t.gate.state != was.gate {
		was.gate = t.gate.state
		m.recorder.Note(flightrec.Event{At: now, Kind: flightrec.Gate, Peer: p.id, Value: uint64(was.gate), Reason: gateReasons[was.gate]})
	}
	if level := t.callsShedBelow(now); level != was.level {
		was.level = level
		m.recorder.Note(flightrec.Event{At: now, Kind: flightrec.Level, Peer: p.id, Value: uint64(level), Reason: "the room on the link"})
	}
	if !t.answering() { // its routes are guesses, which change many times a second for as long as it is dead
		return
	}
	if relay := firstRelay(t.primary); relay != was.relays[0] && was.answered {
		was.relays[0] = relay
		m.recorder.Note(flightrec.Event{At: now, Kind: flightrec.Route, Peer: p.id, Other: relay, Reason: whyLeft(old, t.primary)})
	}
	if relay := firstRelay(t.alternate); relay != was.relays[1] && now < p.busyUntil {
		e := flightrec.Event{At: now, Kind: flightrec.Route, Peer: p.id, Other: relay, Value: 1, Reason: "the best that stands by"}
		if t.alternate == nil {
			e.Other, e.Reason = was.relays[0], "none stands by"
		}
		was.relays[1] = relay
		m.recorder.Note(e)
	}
}

func firstRelay(r *route) session.NodeID {
	if r == nil || len(r.via) == 0 {
		return 0
	}
	return r.via[0]
}

func whyLeft(r, primary *route) string {
	switch {
	case r.state != live, r == primary: // a guess becomes the primary before it answers
		return "the last fell silent"
	case r.poor():
		return "the last was lossy or queued"
	}
	return "it is better than the last"
}

// recordSelf follows each Flush.
func (m *Mesh) recordSelf(now mono.Time) {
	if m.recorder == nil {
		return
	}
	m.recorder.Alive(now)
	state := selfState{level: m.level, ready: m.ready, claimsReady: m.claimsReady(now)}
	if m.steal >= mono.MuchSteal {
		state.steal = m.steal / 10 * 10
	}
	if state == m.recorded {
		return
	}
	m.recorded = state
	m.recorder.Set(flightrec.Event{At: now, Kind: flightrec.Level, Value: uint64(m.level), Reason: "its packets against its capacity"})
	m.recorder.Set(flightrec.Event{At: now, Kind: flightrec.Steal, Value: uint64(state.steal), Reason: "how late its packet loop wakes"})
	lease := flightrec.Event{At: now, Kind: flightrec.Lease, Reason: "renewed"}
	ready := flightrec.Event{At: now, Kind: flightrec.Ready, Reason: "takes packets"}
	switch {
	case !m.ready && !m.chart.topology.Stateless(m.self):
		lease.Value, lease.Reason = 1, "ran out, or was given up"
	case !m.ready:
		ready.Value, ready.Reason = 1, "stopping, or has no way out"
	case !state.claimsReady:
		ready.Value, ready.Reason = 1, "unsure after a long stall"
	}
	m.recorder.Set(lease)
	m.recorder.Set(ready)
}

// selfState is what the flight recorder last had of this node.
type selfState struct {
	level              uint8
	ready, claimsReady bool
	steal              mono.Steal
}
