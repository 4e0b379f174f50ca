// Package anchor is the durable half of the role that 5G calls the anchor UPF:
// which session has each address, and its owner as the home last said. It is a
// pure state machine. Package forward carries the packets, and also follows
// tickets, which arrive sooner than the home's word.
package anchor

import (
	"cmp"
	"maps"
	"slices"

	"baton/internal/peer"
	"baton/internal/session"
	"baton/internal/wire"
)

// Route is what an anchor knows of a session.
type Route struct {
	ID        session.ID
	Address   session.Address
	Epoch     session.Epoch   // the fence
	Owner     session.ShardID // zero while parked
	Barred    bool
	TicketKey session.TicketKey
}

// Watcher is told of every change.
type Watcher interface {
	Routed(r Route)
	Closed(id session.ID)
}

// State is an anchor shard's replicated state.
type State struct {
	routes  map[session.ID]Route
	watcher Watcher
}

// New returns an anchor with no sessions.
func New(w Watcher) *State { return &State{routes: map[session.ID]Route{}, watcher: w} }

// Len returns how many sessions are anchored here.
func (s *State) Len() int { return len(s.routes) }

// Feed applies a home's feed entry, if it is one for anchors.
func (s *State) Feed(entry peer.FeedEntry) {
	switch e := entry.(type) {
	case *peer.Open:
		s.set(Route{ID: e.ID, Address: e.Address, Barred: e.Barred, TicketKey: e.TicketKey})
	case *peer.Route:
		if r, ok := s.routes[e.ID]; ok {
			r.Epoch, r.Owner = e.Epoch, e.Owner
			s.set(r)
		}
	case *peer.Bar:
		if r, ok := s.routes[e.ID]; ok {
			r.Barred = e.Barred
			s.set(r)
		}
	case *peer.Close:
		delete(s.routes, e.ID)
		s.watcher.Closed(e.ID)
	}
}

func (s *State) set(r Route) {
	s.routes[r.ID] = r
	s.watcher.Routed(r)
}

func (s *State) sorted() []Route {
	return slices.SortedFunc(maps.Values(s.routes), func(a, b Route) int { return cmp.Compare(a.ID, b.ID) })
}

// Replace tells the watcher how s differs from the state that it replaces.
func (s *State) Replace(old *State) {
	for _, r := range old.sorted() {
		if _, ok := s.routes[r.ID]; !ok {
			s.watcher.Closed(r.ID)
		}
	}
	for _, r := range s.sorted() {
		s.watcher.Routed(r)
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
		if c.Fixed(r.TicketKey[:]); c.Reading() {
			s.routes[r.ID] = *r
		}
	})
}
