package driver

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// These bound what waits for the packet loop. See Driver.Congested.
const (
	maxOrderBatches = 8192
	maxLetters      = 1 << 18
)

// edge is the packet loop as the control loop sees it: a shard.Edge and a shard.Network
// whose calls are queued, and made in a later turn in the order that they were given.
type edge struct {
	packets *PacketLoop
	batches []*orders
	letters []letter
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

func (e *edge) flush() {
	if len(e.batches)+len(e.letters) == 0 {
		return
	}
	e.packets.orders.put(e.batches...)
	e.packets.letters.put(e.letters...)
	e.packets.wake()
	clear(e.batches)
	clear(e.letters)
	e.batches, e.letters = e.batches[:0], e.letters[:0]
}

func (e *edge) Hold(held *serving.Held) {
	batch := e.add(order{kind: orderHold, id: held.ID})
	batch.held = append(batch.held, held)
	if e.packets.tap != nil {
		e.packets.tap.Ordered(held)
	}
}

func (e *edge) Routed(r anchor.Route) {
	batch := e.add(order{kind: orderRoute})
	batch.routes = append(batch.routes, r)
}

func (e *edge) Drop(id session.ID) { e.add(order{kind: orderDrop, id: id}) }

func (e *edge) Tell(id session.ID, m wire.Coder) { e.add(order{kind: orderTell, id: id, signal: m}) }

func (e *edge) SetForwardUntil(until mono.Time) {
	e.add(order{run: func(l *PacketLoop) {
		if !l.retired {
			l.path.Serving.SetForwardUntil(until)
		}
		if l.path.Forwarding() {
			l.path.Anchor.CaughtUp()
		}
	}})
}

func (e *edge) Closed(id session.ID, a session.Address) {
	e.add(order{run: func(l *PacketLoop) { l.path.Anchor.Closed(id, a) }})
}

func (e *edge) Answer(to session.Endpoint, m wire.Coder) {
	e.add(order{run: func(l *PacketLoop) { l.path.Serving.Answer(to, m) }})
}

func (e *edge) SetLease(home session.ShardID, until mono.Time) {
	e.add(order{run: func(l *PacketLoop) { l.path.Serving.SetLease(home, until) }})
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

func (e *edge) InTurn(to session.ShardID, preferred int, from session.Endpoint, msg []byte) {
	e.letters = append(e.letters, letter{shard: to, preferred: preferred, inTurn: true, from: from, message: msg})
}

func (e *edge) InPassing(to session.NodeID, anyReplica, bulk bool, msg []byte) {
	if anyReplica {
		e.ToShard(to.Shard(), to.Replica(), bulk, msg)
	} else {
		e.ToNode(to, bulk, msg)
	}
	e.letters[len(e.letters)-1].inPassing = true
}
