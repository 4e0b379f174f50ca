package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/frame"
)

// Messages take one route, in order and at a pace, so a cut holds all of them up until it is noticed. What lies inside a call's gap
// therefore goes as its voice does: in frames, on both legs. That is the last state and the request for it, which are also sent as messages,
// and forwarded downlink voice. An edge takes each any number of times, and none can overtake the prepare that it has answered.

// express sends a message in frames, and reports whether it fits one.
func (p *Proxy) express(to session.NodeID, m message) bool {
	p.message = messages.Append(append(p.message[:0], formatHandover), m)
	if len(p.message) > maxFrame {
		return false
	}
	for leg := range session.Leg(2) {
		p.carry(to, leg, p.message)
	}
	return true
}

func (p *Proxy) carry(to session.NodeID, leg session.Leg, coded []byte) {
	p.mesh.Carry(p.now, to, session.Carriage{Route: leg, Voice: true, Rank: session.NeverShed}, coded)
}

// sendLastState sends a frozen UE's state. If that does not fit a frame, the frames' copy leaves out the packets that the target could repeat.
func (p *Proxy) sendLastState(u *ue) {
	m := &frozen{u.move, p.unlessTooBig(p.beam.LastState(p.now, u.id.index(), true)), u.stayed}
	p.send(u.target, m)
	if u.callRefused || !u.inCall && !p.beam.InCall(p.now, u.id.index()) {
		return
	}
	u.again = repeat{message: m, at: p.wake(u, repeatAfter), left: repeats}
	if !p.express(u.target, m) {
		m.State = p.beam.LastState(p.now, u.id.index(), false)
		p.express(u.target, m)
	}
}

// A lossy link may take both frames of a last state. So a source repeats them if it has not heard of the commit when that is due,
// and while the target still waits: see lastStatePatience.
const repeatAfter, repeatEvery, repeats = 60 * time.Millisecond, 20 * time.Millisecond, 3

// repeat is a last state that may be sent again.
type repeat struct {
	message message
	at      mono.Time
	left    int
}

func (p *Proxy) repeatLastState(u *ue) {
	r := &u.again
	switch {
	case r.left == 0 || !u.frozen:
		*r = repeat{}
	case p.now >= r.at:
		r.at, r.left = p.wake(u, repeatEvery), r.left-1
		if !p.neighbour(u.target).wasBusy(p.now) { // or the frames wait in its socket, and more would add to that
			p.express(u.target, r.message)
		}
	}
}

// expressLastStates precedes the repeating of all that an edge has not acknowledged. In a storm that takes several round trips.
func (p *Proxy) expressLastStates(ch *channel) {
	for _, kept := range ch.unanswered {
		if m, isLast := messages.Decode(kept.body[1:]).(*frozen); isLast {
			u := p.withSession(m.Session)
			if u != nil && u.frozen && u.move == m.move && p.beam.InCall(p.now, u.id.index()) {
				p.express(ch.to, m)
			}
		}
	}
}

// forwardDownlink passes on the body of a record that has come for a frozen UE.
func (p *Proxy) forwardDownlink(u *ue, body []byte) {
	if h, ok := phone.HandedBackIn(body); ok {
		p.passBack(u, h, body)
		return
	}
	var origin frame.Origin
	var packet frame.Packet
	m := &downlink{move: u.move, Body: body}
	voice := packet.Parse(origin.Parse(body)) && !packet.Note() && packet.Class == frame.Voice
	if voice && u.callRefused {
		return
	}
	if voice && p.express(u.target, m) {
		p.figures[packetsForwarded]++
		return
	}
	p.forward(u, m)
}

// expressed takes a frame, which it may keep.
func (p *Proxy) expressed(from session.NodeID, coded []byte) {
	if p.topology.CoreOfEdge(from) == 0 {
		p.figures[malformed]++
		return
	}
	p.fromEdge(from, coded)
}
