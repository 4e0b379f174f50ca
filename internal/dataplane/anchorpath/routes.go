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
	replicas  session.Replicas // that the phone uses at its owner
	copyTo    session.ShardID
	copyUntil mono.Time
}

// routes is an anchor's table, laid out by address: a packet finds its route
// with one cache miss, and the garbage collector has nothing to trace.
type routes struct {
	pool  federation.Block
	pages []*[pageRoutes]route // made on first use
}

func newRoutes(pool federation.Block) routes {
	return routes{pool: pool, pages: make([]*[pageRoutes]route, (uint64(pool.Size)+pageRoutes-1)/pageRoutes)}
}

// place returns where an address's route is kept, or nil.
func (t *routes) place(a session.Address) *route {
	offset := a - t.pool.First
	if !t.pool.Contains(a) || t.pages[offset/pageRoutes] == nil {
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
	if !t.pool.Contains(r.Address) {
		return
	}
	offset := r.Address - t.pool.First
	page := &t.pages[offset/pageRoutes]
	if *page == nil {
		*page = new([pageRoutes]route)
	}
	(*page)[offset%pageRoutes] = route{Route: r}
}
