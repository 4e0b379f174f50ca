package driver

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// These bound what waits for a slice, and for the packet loop. See Driver.Congested.
const (
	maxOrderBatches = 2048
	maxLetters      = 1 << 18
)

// edge is the packet side as the control loop sees it: a shard.Edge and a shard.Network whose calls are queued, and
// made in a later turn. Each slice has its orders in the order that they were given. One that names no address goes to them all.
type edge struct {
	node    *Driver
	batches [session.Slices][]*orders
	letters []letter
}

// add queues an order, and returns the batch that it is in.
func (e *edge) add(s session.Slice, o order) *orders {
	if n := len(e.batches[s]); n == 0 || e.batches[s][n-1].full() {
		e.batches[s] = append(e.batches[s], newOrders())
	}
	batch := e.batches[s][len(e.batches[s])-1]
	batch.list = append(batch.list, o)
	return batch
}

func (e *edge) addToAll(o order) {
	for s := range session.Slice(session.Slices) {
		e.add(s, o)
	}
}

func (e *edge) flush() {
	for i, batches := range e.batches {
		if len(batches) > 0 {
			e.node.slices[i].queue(batches...)
			clear(batches)
			e.batches[i] = batches[:0]
		}
	}
	if len(e.letters) > 0 {
		e.node.Packets.letters.put(e.letters...)
		e.node.Packets.wake()
		clear(e.letters)
		e.letters = e.letters[:0]
	}
}

func (e *edge) Hold(held *serving.Held) {
	batch := e.add(held.Address.Slice(), order{kind: orderHold, id: held.ID})
	batch.held = append(batch.held, held)
	if e.node.tap != nil {
		e.node.tap.Ordered(held)
	}
}

func (e *edge) Routed(r anchor.Route) {
	batch := e.add(r.Address.Slice(), order{kind: orderRoute})
	batch.routes = append(batch.routes, r)
}

func (e *edge) Drop(id session.ID) { e.addToAll(order{kind: orderDrop, id: id}) }
func (e *edge) Tell(id session.ID, m wire.Coder) {
	e.addToAll(order{kind: orderTell, id: id, signal: m})
}

func (e *edge) SetForwardUntil(until mono.Time) {
	e.addToAll(order{run: func(s *slice) { s.setForwardUntil(until) }})
}

func (e *edge) Closed(id session.ID, a session.Address) {
	e.add(a.Slice(), order{run: func(s *slice) { s.path.Anchor.Closed(id, a) }})
}

func (e *edge) Answer(to session.Endpoint, m wire.Coder) {
	e.add(0, order{run: func(s *slice) { s.path.Serving.Answer(to, m) }})
}

func (e *edge) SetLease(home session.ShardID, until mono.Time) {
	e.addToAll(order{run: func(s *slice) { s.path.Serving.SetLease(home, until) }})
}

func lane(bulk bool) mesh.Lane {
	if bulk {
		return mesh.Bulk
	}
	return mesh.Urgent
}

func (e *edge) ToNode(to session.NodeID, bulk bool, msg []byte) {
	e.letters = append(e.letters, letter{node: to, lane: lane(bulk), message: msg})
}

func (e *edge) ToShard(to session.ShardID, preferred int, bulk bool, msg []byte) {
	e.letters = append(e.letters, letter{shard: to, preferred: preferred, lane: lane(bulk), message: msg})
}
