package driver

import (
	"sync"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// orderKind sets apart the orders that a storm makes by the million. They need no closure, and their state is prefetched.
type orderKind uint8

const (
	orderRun   orderKind = iota
	orderHold            // the batch's next Held
	orderRoute           // the batch's next Route
	orderDrop
	orderTell
)

// order is work for the packet loop from another goroutine.
type order struct {
	kind   orderKind
	id     session.ID
	signal wire.Coder
	run    func(*PacketLoop)
}

// orders is a batch of them, small enough for its state to stay in the cache.
type orders struct {
	list   []order
	held   []*serving.Held
	routes []anchor.Route
}

var spareOrders = sync.Pool{New: func() any { return new(orders) }}

func newOrders() *orders { return spareOrders.Get().(*orders) }

func (b *orders) full() bool { return len(b.list) == table.BatchSize }

// carryOut obeys the orders, and gives the batch up for reuse.
func (b *orders) carryOut(l *PacketLoop) {
	path, tap := l.path, l.tap
	for i := range b.list {
		if b.list[i].id != 0 {
			path.Serving.Expect(b.list[i].id)
		}
	}
	for _, held := range b.held {
		memory.PrefetchAll(held)
	}
	for i := range b.routes {
		path.Anchor.Prefetch(b.routes[i].Address)
	}
	path.Serving.Prefetch()
	held, routes := b.held, b.routes
	for _, o := range b.list {
		switch o.kind {
		case orderRun:
			o.run(l)
		case orderHold:
			if tap != nil {
				tap.Held(held[0])
			}
			path.Serving.Hold(held[0])
			held = held[1:]
		case orderRoute:
			if tap != nil {
				tap.Routed(&routes[0])
			}
			path.Anchor.Routed(routes[0])
			routes = routes[1:]
		case orderDrop:
			path.Serving.Drop(o.id)
		case orderTell:
			path.Serving.Tell(o.id, o.signal)
		}
	}
	clear(b.list)
	clear(b.held)
	b.list, b.held, b.routes = b.list[:0], b.held[:0], b.routes[:0]
	spareOrders.Put(b)
}
