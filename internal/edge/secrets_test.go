package edge_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestIdleMovesShareTheirDatagramsToTheHome(t *testing.T) {
	play(t, []story{{"at a large home's rate for one edge", func(r *rig) {
		crowd := r.sleepers(300, 7)
		r.announce(r.a, r.b, 7, 2*second, 4*second)
		r.wait(3400 * ms)
		target, home, datagrams := r.Topology.Node(r.b.id).Address, r.Topology.Node(federationtest.Ground).Address, 0
		r.Drop = func(from, to netip.AddrPort) bool {
			if from == target && to == home || from == home && to == target {
				datagrams++
			}
			return false
		}
		r.Await(1600*ms, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
		r.Logf("%d datagrams", datagrams)
		r.require(datagrams > 0 && datagrams < len(crowd)*2/3, "%d moves took %d datagrams", len(crowd), datagrams)
	}}}, federation.Access{}, nil)
}
