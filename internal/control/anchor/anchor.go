// Package anchor is the durable half of the role that 5G calls the anchor UPF:
// which session has each address, and its owner. It is a pure state machine.
// Package anchorpath carries the packets, and also follows tickets, which arrive
// sooner than the home's word. It has one logged here if that word is late.
package anchor

import (
	"cmp"
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Route is what an anchor knows of a session.
type Route = session.Route

// Watcher is told of every change.
type Watcher interface {
	Routed(r Route)
	Closed(id session.ID, a session.Address)
}

// State is an anchor shard's replicated state.
type State struct {
	routes    table.Table[session.ID, Route]
	byAddress table.Table[session.Address, session.ID] // the last session to have been opened with each
	watcher   Watcher
	level     level.Logged
	batch     table.Batch[session.ID, Route]
}

// New returns an anchor with no sessions.
func New(w Watcher) *State { return &State{watcher: w} }

// Len returns how many sessions are anchored here.
func (s *State) Len() int { return s.routes.Len() }

// SessionAt returns the session that has an address, or zero.
func (s *State) SessionAt(a session.Address) session.ID { return s.byAddress.Get(a) }

// Prefetch brings into the cache what Feed will need for these entries. It changes nothing.
func (s *State) Prefetch(entries []wire.Coder) {
	for _, entry := range entries {
		if e, ok := entry.(*peer.Route); ok {
			s.batch.Want(e.ID)
		}
	}
	s.batch.Fetch(&s.routes)
}

// Feed applies a home's feed entry, if it is one for anchors.
func (s *State) Feed(entry peer.FeedEntry) {
	switch e := entry.(type) {
	case *peer.Open:
		if s.routes.Get(e.ID).ID == 0 { // an anchor that joins may be told twice, and its fence must not fall
			s.set(Route{ID: e.ID, Address: e.Address, Barred: e.Barred, TicketKey: e.TicketKey})
			s.byAddress.Put(e.Address, e.ID)
		}
	case *peer.Route:
		s.move(e)
	case *peer.Bar:
		if r := s.routes.Get(e.ID); r.ID != 0 {
			r.Barred = e.Barred
			s.set(r)
		}
	case *peer.Close:
		a := s.routes.Get(e.ID).Address
		s.watcher.Closed(e.ID, a)
		if s.byAddress.Get(a) == e.ID {
			s.byAddress.Delete(a)
		}
		s.routes.Delete(e.ID)
	}
}

// Shown is the command that logs the route of a ticket that a replica has checked.
type Shown struct{ peer.Route }

// Shown applies that command.
func (s *State) Shown(c *Shown) { s.move(&c.Route) }

func (s *State) move(to *peer.Route) {
	if r := s.routes.Get(to.ID); r.ID != 0 && r.Yields(to.Epoch, to.Owner) {
		r.Epoch, r.Owner = to.Epoch, to.Owner
		s.set(r)
	}
}

func (s *State) set(r Route) {
	s.routes.Put(r.ID, r)
	s.tell(r)
}

// tell has the packet path treat a session that only holds its address as one that has ended.
func (s *State) tell(r Route) {
	if r.Epoch == session.EveryEpoch {
		s.watcher.Closed(r.ID, r.Address)
	} else {
		s.watcher.Routed(r)
	}
}

func (s *State) sorted() []Route {
	return slices.SortedFunc(s.routes.Values(), func(a, b Route) int { return cmp.Compare(a.ID, b.ID) })
}

// Replace tells the watcher how s differs from the state that it replaces.
func (s *State) Replace(old *State) {
	for _, r := range old.sorted() {
		if s.routes.Get(r.ID).ID == 0 {
			s.watcher.Closed(r.ID, r.Address)
		}
	}
	for _, r := range s.sorted() {
		s.tell(r)
	}
}

// Code writes the whole state, or reads it into one fresh from New.
func (s *State) Code(c *wire.Codec) {
	routes := s.sorted()
	wire.List(c, &routes, func(r *Route, c *wire.Codec) {
		wire.Int(c, &r.ID)
		wire.Int(c, &r.Address)
		wire.Int(c, &r.Epoch)
		wire.Int(c, &r.Owner)
		c.Bool(&r.Barred)
		c.Fixed(r.TicketKey[:])
		if c.Reading() {
			s.routes.Put(r.ID, *r)
			if r.Epoch != session.EveryEpoch {
				s.byAddress.Put(r.Address, r.ID)
			}
		}
	})
}
