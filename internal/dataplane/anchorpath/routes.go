package anchorpath

import (
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const pageRoutes = 1024

// route is an anchored session. Its epoch and owner may be ahead of the log's.
type route struct {
	session.Route
	replicas    session.Replicas // that the phone uses at its owner
	copyUnasked bool             // by the owner, whose own target copyTo may not be
	unlogged    bool             // its epoch is ahead of the log's
	doublings   uint8            // of the wait for its next page
	former      session.ShardID  // the owner before, until it has been told of a renunciation
	copyTo      session.ShardID
	copyUntil   mono.Time
	pageAt      mono.Time // the earliest for its next page
}

// routes is an anchor's table, laid out by address: a packet finds its route
// with one cache miss, and the garbage collector has nothing to trace.
type routes struct {
	pool  federation.Block
	pages []*[pageRoutes]route // made on first use
}

func newRoutes(pool federation.Block) routes {
	return routes{pool: pool, pages: make([]*[pageRoutes]route, pool.Size/pageRoutes+1)}
}

// offset returns an address's place in the pool, if it has one.
func (t *routes) offset(a session.Address) (session.Address, bool) {
	return a - t.pool.First, t.pool.Contains(a)
}

// place returns where an address's route is kept, or nil.
func (t *routes) place(a session.Address) *route {
	offset, ours := t.offset(a)
	if !ours || t.pages[offset/pageRoutes] == nil {
		return nil
	}
	return &t.pages[offset/pageRoutes][offset%pageRoutes]
}

// at returns the route of an address, or nil.
func (t *routes) at(a session.Address) *route {
	r := t.place(a)
	if r == nil || r.ID == 0 {
		return nil
	}
	return r
}

// put stores a route, if its address is of this anchor.
func (t *routes) put(r session.Route) {
	offset, ours := t.offset(r.Address)
	if !ours {
		return
	}
	page := &t.pages[offset/pageRoutes]
	if *page == nil {
		*page = new([pageRoutes]route)
	}
	(*page)[offset%pageRoutes] = route{Route: r}
}
