package forward

import (
	"baton/internal/base/table"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const pageRoutes = 1024

// routes is an anchor's table, laid out by address: a packet finds its route
// with one cache miss, and the garbage collector has nothing to trace.
type routes struct {
	pool      federation.Block
	pages     []*[pageRoutes]route // made on first use
	addresses table.Table[session.ID, session.Address]
}

func newRoutes(pool federation.Block) routes {
	return routes{pool: pool, pages: make([]*[pageRoutes]route, (uint64(pool.Size)+pageRoutes-1)/pageRoutes)}
}

// at returns the place of an address, whose ID is zero if it is not in use, or nil.
func (t *routes) at(a session.Address) *route {
	if offset := a - t.pool.First; t.pool.Contains(a) && t.pages[offset/pageRoutes] != nil {
		return &t.pages[offset/pageRoutes][offset%pageRoutes]
	}
	return nil
}

// find returns a session's route, or nil. a is its address, or zero if that is not known.
func (t *routes) find(id session.ID, a session.Address) *route {
	if a == 0 {
		a = t.addresses.Get(id)
	}
	if r := t.at(a); r != nil && r.ID == id && id != 0 {
		return r
	}
	return nil
}

// put stores a route, if its address is of this anchor.
func (t *routes) put(r route) {
	if !t.pool.Contains(r.Address) {
		return
	}
	if page := &t.pages[(r.Address-t.pool.First)/pageRoutes]; *page == nil {
		*page = new([pageRoutes]route)
	}
	*t.at(r.Address) = r
	t.addresses.Put(r.ID, r.Address)
}

func (t *routes) remove(id session.ID) {
	if r := t.find(id, 0); r != nil {
		*r = route{}
	}
	t.addresses.Delete(id)
}
