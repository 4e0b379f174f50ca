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
	copyLegs    session.Replicas // that it will use at copyTo, or zero
	copyUnasked bool             // by the owner, whose own target copyTo may not be
	unlogged    bool             // its epoch is ahead of the log's
	refused     bool             // some shard has refused a call of it: see refusals
	doublings   uint8            // of the wait for its next page
	former      session.ShardID  // the owner before, until it has been told of a renunciation
	copyTo      session.ShardID
	copyUntil   mono.Time
	voiceAt     mono.Time // when voice last came for it
	pageAt      mono.Time // the earliest for its next page
}

// routes is an anchor's table, laid out by address: a packet finds its route
// with one cache miss, and the garbage collector has nothing to trace.
type routes struct {
	pools []poolRoutes // all that it has had
	// early has the logged routes whose pool this node's file has yet to list. The log may be ahead of the file.
	early map[session.Address]session.Route
}

type poolRoutes struct {
	federation.Block
	pages []*[pageRoutes]route // made on first use
}

// add adds a pool, if it is new, with its early routes.
func (t *routes) add(pool federation.Block) {
	if pool.Size == 0 || t.anchors(pool.First) {
		return
	}
	t.pools = append(t.pools, poolRoutes{pool, make([]*[pageRoutes]route, pool.Size/pageRoutes+1)})
	early := t.early
	t.early = nil
	for _, r := range early { // the order does not matter
		t.put(r)
	}
}

// page returns where the page of an address is kept, and its place in that page. The first is nil unless it is in a pool of this anchor.
func (t *routes) page(a session.Address) (**[pageRoutes]route, session.Address) {
	for i := range t.pools {
		if pool := &t.pools[i]; pool.Contains(a) {
			offset := a - pool.First
			return &pool.pages[offset/pageRoutes], offset % pageRoutes
		}
	}
	return nil, 0
}

func (t *routes) anchors(a session.Address) bool {
	page, _ := t.page(a)
	return page != nil
}

// place returns where an address's route is kept, or nil.
func (t *routes) place(a session.Address) *route {
	page, i := t.page(a)
	if page == nil || *page == nil {
		return nil
	}
	return &(*page)[i]
}

// at returns the route of an address, or nil.
func (t *routes) at(a session.Address) *route {
	r := t.place(a)
	if r == nil || r.ID == 0 {
		return nil
	}
	return r
}

func (t *routes) put(r session.Route) {
	page, i := t.page(r.Address)
	if page == nil {
		if t.early == nil {
			t.early = map[session.Address]session.Route{}
		}
		t.early[r.Address] = r
		return
	}
	if *page == nil {
		*page = new([pageRoutes]route)
	}
	(*page)[i] = route{Route: r}
}
