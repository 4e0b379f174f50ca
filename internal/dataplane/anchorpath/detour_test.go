package anchorpath

import (
	"net/netip"
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func TestAPlaneCannotGoRoundAnAnchorThatLivesOrForAnythingButAnEmergency(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	file := federationtest.File(1<<15, ground, ground, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1})
	file.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(pathtest.FarEnd.Addr(), 32)}
	topology := pathtest.Index(file)
	links, mesh := pathtest.Links(topology.GroundShards[1].Node(0))
	links.Topology = topology
	p := New(links, new(stats.Counts), nil)
	carries := func(far session.Address, e session.Epoch) bool {
		packet := pathtest.Packet(pathtest.Address(0), far, frame.Voice, 1)
		packet.SetExemption(session.Emergency)
		p.Frame(pathtest.Other.Node(0), &frame.Frame{Kind: frame.Outbound, Origin: frame.Origin{ID: uint64(session.NewID(pathtest.Ground, 7)), Epoch: e}, Packet: packet})
		return mesh.Forget() > 0
	}
	if carries(pathtest.FarEnd, 2) {
		t.Error("a packet has gone round an anchor that answers")
	}
	mesh.Down[pathtest.Ground.Node(0)] = true
	if !carries(pathtest.FarEnd, 2) || carries(pathtest.FarEnd+1, 2) || carries(pathtest.FarEnd, 1) {
		t.Error("a detour carries no emergency packet, or another, or an earlier epoch's")
	}
}
