package node

import (
	"sync"
	"time"

	"baton/internal/anchor"
	"baton/internal/mesh"
	"baton/internal/mono"
	"baton/internal/serving"
	"baton/internal/session"
	"baton/internal/wire"
)

// maxOrders bounds what waits for the packet loop. Orders cannot be dropped, so past it the control loop waits.
const maxOrders = 1 << 18

// edge is the packet loop as the control loop sees it: a shard.Edge and a
// shard.Network whose calls are queued, in order, and made on the other goroutine.
type edge struct {
	loop   *packetLoop
	orders []func()
	holds  sync.Pool
}

func (e *edge) do(order func()) { e.orders = append(e.orders, order) }

func (e *edge) flush() {
	if len(e.orders) == 0 {
		return
	}
	for waiting := e.loop.order(e.orders...); waiting > maxOrders && !e.loop.stopping.Load(); waiting = e.loop.order() {
		time.Sleep(time.Millisecond)
	}
	clear(e.orders)
	e.orders = e.orders[:0]
}

// hold is the commonest order and by far the largest, so it is reused.
type hold struct {
	held serving.Held
	run  func()
}

func (e *edge) Hold(held serving.Held) {
	h, reused := e.holds.Get().(*hold)
	if !reused {
		h = &hold{}
		fresh := h
		h.run = func() {
			e.loop.path.Hold(fresh.held)
			e.holds.Put(fresh)
		}
	}
	h.held = held
	e.do(h.run)
}

func (e *edge) Drop(id session.ID)               { e.do(func() { e.loop.path.Drop(id) }) }
func (e *edge) Tell(id session.ID, m wire.Coder) { e.do(func() { e.loop.path.Tell(id, m) }) }
func (e *edge) Routed(r anchor.Route)            { e.do(func() { e.loop.path.Routed(r) }) }
func (e *edge) Closed(id session.ID)             { e.do(func() { e.loop.path.Closed(id) }) }
func (e *edge) HoldMeters(hold bool)             { e.do(func() { e.loop.path.HoldMeters(hold) }) }
func (e *edge) SetForwardUntil(until mono.Time)  { e.do(func() { e.loop.setForwardUntil(until) }) }

func (e *edge) Answer(to session.Endpoint, m wire.Coder) {
	e.do(func() { e.loop.path.Answer(to, m) })
}

func (e *edge) SetLease(home session.ShardID, until mono.Time) {
	e.do(func() { e.loop.path.SetLease(home, until) })
}

func lane(bulk bool) mesh.Lane {
	if bulk {
		return mesh.Bulk
	}
	return mesh.Urgent
}

func (e *edge) ToNode(to session.NodeID, bulk bool, msg []byte) {
	e.do(func() { e.loop.mesh.Send(e.loop.now, to, lane(bulk), msg) })
}

func (e *edge) ToShard(to session.ShardID, preferred int, bulk bool, msg []byte) {
	e.do(func() { e.loop.mesh.Send(e.loop.now, e.loop.mesh.Pick(e.loop.now, to, preferred), lane(bulk), msg) })
}
