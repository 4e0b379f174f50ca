package admin

import (
	"slices"

	"baton/internal/model/federation"
)

// Abridge leaves out the counters, and what grows with the federation and is as it should be:
// the leases that have recent word, and the links that are up and direct. A link to a gateway stays, since it shows that one has joined.
func (s *NodeStatus) Abridge(t *federation.Topology) {
	s.Counters, s.GapBuckets = nil, nil
	s.Leases = slices.DeleteFunc(slices.Clone(s.Leases), func(l Lease) bool { return l.Recent })
	s.Links = slices.DeleteFunc(slices.Clone(s.Links), func(l Link) bool { return l.Up && l.Via == 0 && !t.Is(l.Core, federation.Gateway) })
}

// AbridgeGateways leaves out the gateway nodes that are up. It must wait until the anchors' words of them have been added together.
func (s *NodeStatus) AbridgeGateways() {
	s.Gateways = slices.DeleteFunc(slices.Clone(s.Gateways), func(g GatewayNode) bool { return g.Up })
}
