package leg

import (
	"cmp"
	"math"
	"slices"

	"baton/internal/model/session"
)

// The gateway nodes of a route share its phones by rendezvous hashing. Each address ranks them in an order of its own,
// and belongs to the first that is usable. So a node that comes or goes moves no address but its own.

// rank is independent of the replicas that an address picks. It is the finalizer of SplitMix64.
func rank(node session.NodeID, phone session.Address) uint64 {
	x := uint64(node)<<32 | uint64(phone)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// OwnGateway returns the node that a phone's packets to an address belong to while all are well, or zero if there is no route.
func (l *Links) OwnGateway(phone, far session.Address) session.NodeID {
	nodes := l.Topology.GatewayNodes(far)
	if len(nodes) == 0 {
		return 0
	}
	return slices.MaxFunc(nodes, func(a, b session.NodeID) int { return cmp.Compare(rank(a, phone), rank(b, phone)) })
}

// GatewayBesides returns the node that should carry a phone's packets to an address, leaving one out. It is zero if none is usable.
func (l *Links) GatewayBesides(not session.NodeID, phone, far session.Address) session.NodeID {
	return l.bestGateway(phone, far, not, math.MaxUint64)
}

// GatewayAfter is GatewayBesides, among the nodes that the phone ranks after the one left out.
func (l *Links) GatewayAfter(node session.NodeID, phone, far session.Address) session.NodeID {
	return l.bestGateway(phone, far, node, rank(node, phone))
}

func (l *Links) bestGateway(phone, far session.Address, not session.NodeID, below uint64) (best session.NodeID) {
	var bestRank uint64
	for _, node := range l.Topology.GatewayNodes(far) {
		r := rank(node, phone)
		if node != not && r >= bestRank && r <= below && l.Usable(node) {
			best, bestRank = node, r
		}
	}
	return best
}
