// Package serving is the role that 5G calls AMF and I-SMF: the sessions that a
// core owns or has staged, its half of each transfer, and its usage outbox.
//
// State is replicated, and changes only by applying log entries. Leases belong
// to each replica, and Leader to the leader of the day. All are pure: no clock,
// socket, goroutine or map order. Package forward carries the packets.
package serving

import (
	"slices"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Held is a session as this core holds it.
type Held = session.Held

// The phases of a Held.
const (
	Staged      = session.Staged
	Serving     = session.Serving
	Released    = session.Released
	Surrendered = session.Surrendered
)

type entry struct {
	*Held                   // which the packet path shares: write only to what change returns
	metered *session.Spend  // by AddBytes, under this epoch; or nil
	place   int32           // in State.list
	home    session.ShardID // that feeds it, and that its reports go to
	asked   bool            // for a grant that has not come yet
}

// change gives the entry a Held of its own, which may be written until the edge is given it.
func (e *entry) change() *Held {
	e.Held = e.Clone()
	return e.Held
}

// Edge is the packet path, which follows the state and speaks to the phones.
type Edge interface {
	// Hold may keep h, which never changes.
	Hold(h *Held)
	Drop(id session.ID)
	// Tell sends a radio signal if the session is being served.
	Tell(id session.ID, signal wire.Coder)
}

// State is a serving shard's replicated state.
type State struct {
	Draining  bool
	Closed    bool // by the layout: see closing.go
	lastDrain bool // see admin.Drain

	self    session.NodeID
	streams *stream.Set
	edge    Edge
	old     bool // it is applying the log of an earlier release: see upgrade.go
	level   level.Logged

	sessions   table.Table[session.ID, *entry]
	list       []*entry // in an order that every replica shares
	notes      []notes  // by place in list. Only a leader has them.
	plan       plan
	drafts     drafts
	reckonings reckonings
	homes      homes
	skews      skews
	serials    serials
	meters     []meterSource // of AddBytes, least recently heard first

	tally   tally
	scratch []byte
	batch   table.Batch[session.ID, *entry]
}

// tally counts for the operator. It is not replicated.
type tally struct {
	activations, releases uint64
	gaps                  []uint64
}

// New returns a serving shard with no sessions, as one of its replicas holds it.
func New(self session.NodeID, streams *stream.Set, edge Edge) *State {
	return &State{
		self: self, streams: streams, edge: edge,
		tally: tally{gaps: make([]uint64, len(admin.GapBounds)+1)},
	}
}

// Len returns how many sessions are held.
func (s *State) Len() int { return len(s.list) }

// find returns the session if it is held under that epoch, or nil.
func (s *State) find(r session.Ref) *entry {
	if e := s.sessions.Get(r.ID); e != nil && e.Epoch == r.Epoch {
		return e
	}
	return nil
}

// in returns the session if it is held under that epoch and in that phase, or nil.
func (s *State) in(phase session.Phase, r session.Ref) *entry {
	if e := s.find(r); e != nil && e.Phase == phase {
		return e
	}
	return nil
}

func (s *State) add(h *Held) {
	s.remove(s.sessions.Get(h.ID))
	e := &entry{Held: h, home: h.Lessor(), place: int32(len(s.list))}
	s.sessions.Put(h.ID, e)
	s.list = append(s.list, e)
	s.edge.Hold(h)
}

func (s *State) remove(e *entry) {
	if e == nil {
		return
	}
	last := len(s.list) - 1
	if len(s.notes) > 0 {
		*s.notesOf(e) = *s.notesOf(s.list[last])
		s.notes = s.notes[:last]
	}
	s.list[e.place] = s.list[last]
	s.list[e.place].place = e.place
	s.list[last], s.list = nil, s.list[:last]
	s.sessions.Delete(e.ID)
	s.homes.noteDropped(e)
	s.edge.Drop(e.ID)
}

// notesOf returns the leader's notes of a session. They stay in place until a session is added or removed.
func (s *State) notesOf(e *entry) *notes {
	for len(s.notes) < len(s.list) {
		s.notes = append(memory.MakeRoom(s.notes), notes{})
	}
	return &s.notes[e.place]
}

// ForgetNotes frees what a leader remembered of the sessions.
func (s *State) ForgetNotes() { s.notes = nil }

func (s *State) report(e *entry, r wire.Coder, opt stream.Options) { s.reportTo(e.home, r, opt) }

func (s *State) reportTo(home session.ShardID, r wire.Coder, opt stream.Options) {
	s.scratch = peer.Reports.Append(s.scratch[:0], r)
	lane := stream.Report
	if opt.Barrier != 0 && !s.old {
		lane = stream.Waiting
	}
	s.streams.To(stream.Key{Peer: home, Lane: lane}).Append(s.scratch, opt)
}

// Inspect describes one session.
func (s *State) Inspect(id session.ID) admin.Holding {
	e := s.sessions.Get(id)
	if e == nil {
		return admin.Holding{State: "absent"}
	}
	return admin.Holding{
		State: e.Phase.String(), Epoch: e.Epoch, Version: e.Profile.Version,
		Cell: e.Cell, Target: e.Grant.Target, LastRefusal: s.notesOf(e).refusal,
	}
}

// Describe adds the serving core's figures to a status.
func (s *State) Describe(st *admin.NodeStatus) {
	st.Counters["activations"], st.Counters["releases"] = s.tally.activations, s.tally.releases
	st.GapBuckets = slices.Clone(s.tally.gaps)
	st.Draining, st.OutboxRecords = s.Draining, s.streams.Backlog(stream.Usage)+s.streams.Backlog(stream.Counts)+len(s.drafts.byRef)
	st.OutboxAnswers = s.streams.Tagged(stream.Counts, reckonedTag)
}

// Replace tells the edge how s differs from the state that it replaces.
func (s *State) Replace(old *State) {
	s.tally = old.tally
	for _, e := range old.list {
		if s.sessions.Get(e.ID) == nil {
			s.edge.Drop(e.ID)
		}
	}
	for _, e := range s.list {
		s.edge.Hold(e.Held)
	}
}

// Code writes the whole state, or reads it into one fresh from New.
func (s *State) Code(c *wire.Codec) {
	c.Bool(&s.Draining)
	s.plan.code(c)
	if c.Since(2) {
		s.drafts.code(c)
	}
	if c.Since(3) {
		s.reckonings.code(c)
	}
	if c.Since(4) {
		s.homes.code(c)
	}
	if c.Since(5) {
		s.skews.code(c)
	}
	if c.Since(6) {
		s.serials.code(c)
		c.Bool(&s.lastDrain)
	} else if c.Reading() {
		s.lastDrain = s.Draining
	}
	wire.List(c, &s.meters, func(m *meterSource, c *wire.Codec) {
		wire.Int(c, &m.boot)
		wire.Int(c, &m.next)
	})
	wire.List(c, &s.list, func(e **entry, c *wire.Codec) {
		if c.Reading() {
			*e = &entry{Held: new(Held), place: int32(s.sessions.Len())}
		}
		(*e).code(c)
		if c.Reading() {
			s.sessions.Put((*e).ID, *e)
		}
	})
}

func (e *entry) code(c *wire.Codec) {
	wire.Int(c, &e.Phase)
	if e.Phase > Surrendered {
		c.Fail()
	}
	e.Context.Code(c)
	c.Fixed(e.Ticket[:])
	c.Fixed(e.Digest[:])
	wire.Int(c, &e.Source)
	e.Grant.Code(c)
	c.Fixed(e.NextTicket[:])
	wire.Int(c, &e.Carrier)
	c.Bool(&e.asked)
	metered := e.meteredSpend()
	metered.Code(c)
	if metered != (session.Spend{}) {
		e.metered = new(metered)
	}
	c.Bool(&e.Reported)
	if c.Since(2) {
		e.codeSpare(c)
	}
	e.codeHome(c)
}

func (e *entry) codeSpare(c *wire.Codec) {
	present := e.Spare != nil
	c.Bool(&present)
	if !present {
		return
	}
	spare := Held{}
	if !c.Reading() {
		spare = *e.Spare // the packet path may be reading it
	}
	spare.Context.Code(c)
	c.Fixed(spare.Ticket[:])
	c.Fixed(spare.Digest[:])
	if c.Reading() {
		e.Spare = &spare
	}
}
