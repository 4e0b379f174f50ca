package edge_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 1102.
func TestAnEmergencyCallGoesRoundAnAnchorThatHasLostTheGateway(t *testing.T) {
	r := newRigOf(t, rigFile(2, federation.Access{}, federationtest.Other.Core(), netip.PrefixFrom(farEnd, 32)), nil)
	anchor := r.Topology.GroundShards[1]
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Anchor: anchor.Core()})[0], r.a1)
	r.dialEmergency(p, r.a1)
	a, b := r.Topology.Node(anchor.Node(0)).Address, r.Topology.Node(r.Topology.GatewayNodes(session.AddressOf(farEnd))[0]).Address
	r.Drop = func(from, to netip.AddrPort) bool { return from == a && to == b || from == b && to == a }
	r.wait(10 * second)
	r.reach(p, second)
	r.ping(p)
	r.wait(10 * second)
	r.reach(p, second)
}
