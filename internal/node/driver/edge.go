package driver

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// maxOrderBatches bounds what waits for the packet loop. See Driver.Congested.
const maxOrderBatches = 2048

// edge is the packet loop as the control loop sees it: a shard.Edge and a
// shard.Network whose calls are queued, in order, and made in a turn of that loop.
type edge struct {
	loop    *PacketLoop
	batches []*orders
}

// add queues an order, and returns the batch that it is in.
func (e *edge) add(o order) *orders {
	if n := len(e.batches); n == 0 || e.batches[n-1].full() {
		e.batches = append(e.batches, newOrders())
	}
	batch := e.batches[len(e.batches)-1]
	batch.list = append(batch.list, o)
	return batch
}

func (e *edge) do(run func()) { e.add(order{run: run}) }

func (e *edge) flush() {
	if len(e.batches) == 0 {
		return
	}
	e.loop.queue(e.batches...)
	clear(e.batches)
	e.batches = e.batches[:0]
}

func (e *edge) Hold(held serving.Held) {
	batch := e.add(order{kind: orderHold, id: held.ID})
	batch.held = append(batch.held, held)
}

func (e *edge) Routed(r anchor.Route) {
	batch := e.add(order{kind: orderRoute})
	batch.routes = append(batch.routes, r)
}

func (e *edge) Drop(id session.ID)               { e.add(order{kind: orderDrop, id: id}) }
func (e *edge) Tell(id session.ID, m wire.Coder) { e.add(order{kind: orderTell, id: id, signal: m}) }
func (e *edge) SetForwardUntil(until mono.Time)  { e.do(func() { e.loop.setForwardUntil(until) }) }

func (e *edge) Closed(id session.ID, a session.Address) {
	e.do(func() { e.loop.path.Anchor.Closed(id, a) })
}

func (e *edge) Answer(to session.Endpoint, m wire.Coder) {
	e.do(func() { e.loop.path.Serving.Answer(to, m) })
}

func (e *edge) SetLease(home session.ShardID, until mono.Time) {
	e.do(func() { e.loop.path.Serving.SetLease(home, until) })
}

func lane(bulk bool) mesh.Lane {
	if bulk {
		return mesh.Bulk
	}
	return mesh.Urgent
}

func (e *edge) ToNode(to session.NodeID, bulk bool, msg []byte) {
	e.do(func() { e.loop.send(to, lane(bulk), msg) })
}

func (e *edge) ToShard(to session.ShardID, preferred int, bulk bool, msg []byte) {
	e.do(func() { e.loop.send(e.loop.mesh.Pick(e.loop.now, to, preferred), lane(bulk), msg) })
}
