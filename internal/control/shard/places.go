package shard

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A gateway process that a move has left behind may boot beside an anchor replica with the same old file. Only that replica would
// take it for the node, so what it sent out would never be billed. The shard therefore logs where the gateway nodes are. A replica applies the
// log before it gains a forwarding lease, and does not use one while its own file has a gateway node elsewhere.

// gatewayPlaces is where a revision of the federation file has the gateway nodes. It is a command, and the state that the last one leaves.
type gatewayPlaces struct {
	revision uint64
	nodes    []gatewayPlace
}

type gatewayPlace struct {
	node  session.NodeID
	place [federation.PlaceBytes]byte
}

func (m *gatewayPlaces) Code(c *wire.Codec) {
	wire.Int(c, &m.revision)
	wire.List(c, &m.nodes, func(p *gatewayPlace, c *wire.Codec) {
		wire.Int(c, &p.node)
		c.Fixed(p.place[:])
	})
}

// apply keeps the later revision's, since a leader's own file may be behind.
func (m *gatewayPlaces) apply(logged *gatewayPlaces) {
	if logged.revision > m.revision {
		*m = gatewayPlaces{logged.revision, slices.Clone(logged.nodes)}
	}
}

// outdates reports whether a file is from before a gateway node's move.
func (m *gatewayPlaces) outdates(t *federation.Topology) bool {
	return m.revision > t.Revision && slices.ContainsFunc(m.nodes, func(p gatewayPlace) bool { return t.LeftBehind(p.node, p.place[:]) })
}

// logPlaces has a ground shard log each revision that its leader takes.
func (l *lead) logPlaces() {
	t := l.s.cfg.Topology
	if !l.s.ground || t.Revision <= l.s.machine.places.revision {
		return
	}
	places := &gatewayPlaces{revision: t.Revision}
	for _, id := range t.GatewaysInService() {
		places.nodes = append(places.nodes, gatewayPlace{id, [federation.PlaceBytes]byte(t.Place(id))})
	}
	l.add(places, false)
}
