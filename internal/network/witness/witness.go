package witness

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// remembered is how many of an edge's decisions a witness keeps. One would do, but for a deposed member's late claims.
const remembered = 8

// Witness is a node's side. It is a pure state machine for one goroutine.
type Witness struct {
	kept
	keys   Keys
	out    udp.Sender
	open   func() Memory
	memory Memory // or nil
}

type kept struct {
	life  uint64
	edges map[session.NodeID]*edge
}

type edge struct {
	members   [federation.MaxMembers]member
	highest   Tenure
	decisions uint64
	latest    [remembered]decision // by their number
}

type member struct {
	last             Question
	heardAt, leaveAt mono.Time // the last time that it was heard, and given leave to begin
	heardSince       mono.Time // with no long gap
}

type decision struct {
	pairing PairingID
	winner  int
}

// New returns the Witness of the node that has the credentials. No other process of that node may have had its life.
// open is called when it is first asked. It may be nil, or return nil.
func New(credentials *pki.Credentials, life uint64, out udp.Sender, open func() Memory) *Witness {
	return &Witness{keys: Keys{Self: credentials.Node, Credentials: credentials}, kept: kept{life: life}, out: out, open: open}
}

// Receive answers a datagram, if it is from a member of a pair in front of the node's shard.
func (w *Witness) Receive(now mono.Time, t *federation.Topology, d udp.Datagram) {
	var a Answer
	from, read := w.keys.Open(now, t, d.Data, func(n session.NodeID) bool {
		return t.EdgeOf(t.Identity(n)) != nil && t.CoreOfEdge(t.Identity(n)).Shard(0) == w.keys.Self.Shard()
	}, &a.Question)
	switch {
	case from == 0:
	case !read:
		if w.keys.Send(w.out, t, from, nil); d.From != t.Node(from).Address {
			w.out.Send(d.From, w.keys.seal(from, nil))
		}
	case isInPlace(t, from, &a.Question):
		w.answer(now, w.edgeOf(t.Identity(from)), from.Replica(), &a)
		w.keys.Send(w.out, t, from, &a)
	case a.Address != "":
		a.LeftBehind = true
		for r, m := range w.edgeOf(t.Identity(from)).members {
			a.Superseded = a.Superseded || m.last.Serves && now.Sub(m.heardAt) < Quiet && isInPlace(t, from.Shard().Node(r), &m.last)
		}
		w.out.Send(d.From, w.keys.seal(from, &a))
	}
}

// isInPlace reports whether a question is from the process that the file means by a member's name. The asker's file may be the later one.
func isInPlace(t *federation.Topology, from session.NodeID, q *Question) bool {
	return t.IsMember(from) && (q.Address == "" || q.Revision > t.Revision || q.Address == t.Node(from).Reached())
}

func (w *Witness) edgeOf(id session.NodeID) *edge {
	if w.recall(); w.edges == nil {
		w.edges = map[session.NodeID]*edge{}
	}
	if w.edges[id] == nil {
		w.edges[id] = new(edge)
	}
	return w.edges[id]
}

func (w *Witness) answer(now mono.Time, e *edge, asker int, a *Answer) {
	m, other := &e.members[asker], &e.members[1-asker]
	if m.heardAt == 0 || now.Sub(m.heardAt) > Quiet/2 {
		m.heardSince = now // the witness itself may have been deaf
	}
	m.last, m.heardAt, e.highest = a.Question, now, max(e.highest, a.Tenure)
	if a.Claim != 0 && a.Mark.Life == w.life {
		before := e.decisions
		if a.Verdict = e.decide(asker, &a.Question); e.decisions != before {
			w.keep()
		}
	}
	lately := func(at mono.Time) bool { return at != 0 && now.Sub(at) < Quiet }
	otherIsAway := !lately(other.heardAt) && !lately(m.heardSince)
	otherDefers := asker == 0 && lately(other.heardAt) && other.last.Begins && !lately(other.leaveAt)
	if a.MayBegin = a.Begins && (otherIsAway || otherDefers); a.MayBegin {
		m.leaveAt = now
	}
	if other.last.Alone && lately(other.heardAt) {
		if a.Rival = other.last.Rank; a.Rival.Age != 0 {
			a.Rival.Age += now.Sub(other.heardAt)
		}
	}
	a.Present, a.Highest = Mark{w.life, e.decisions}, e.highest
}

// decide gives a pairing to the first member that claims it.
func (e *edge) decide(asker int, q *Question) Verdict {
	i := slices.IndexFunc(e.latest[:], func(d decision) bool { return d.pairing == q.Claim })
	switch {
	case i >= 0 && e.latest[i].winner != asker:
		return Lost
	case i < 0 && e.decisions-q.Mark.Decisions > remembered:
		return Undecided
	case i < 0:
		e.latest[e.decisions%remembered] = decision{q.Claim, asker}
		e.decisions++
	}
	return Won
}

// Holds reports whether a witness that is at this Mark would still decide a pairing that was made at another, with room to spare.
func (m Mark) Holds(made Mark) bool {
	return m.Life == made.Life && m.Decisions-made.Decisions <= remembered/2
}
