package gateway

import (
	"net/netip"
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func TestADetourCarriesOnlyEmergencyPacketsOfTheLatestEpoch(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	file := federationtest.File(1<<15, ground, ground, ground, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1})
	file.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(pathtest.FarEnd.Addr(), 32)}
	topology := pathtest.Index(file)
	r, other := newRig(topology.GatewayNodes(pathtest.FarEnd)[0], topology), topology.GroundShards[1].Node(0)
	takes := func(from session.NodeID, far session.Address, mark session.Exemption, e session.Epoch, n frame.Number) bool {
		packet := frame.Pack(nil, r.stamp, frame.Voice, n, pathtest.UDP(caller, far, 5004, 5004, 88, true))
		packet.SetExemption(mark)
		return r.offer(from, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: e, Credit: account.Credit}, Packet: packet})
	}
	const centre, emergency = pathtest.FarEnd, session.Emergency
	if !takes(anAnchor, centre, emergency, 2, 1) || takes(session.ShardID(4<<8).Node(0), centre, emergency, 2, 2) {
		t.Error("a packet is taken straight from a plane")
	}
	if takes(other, centre, session.Charged, 2, 2) || takes(other, centre+1, emergency, 2, 2) || takes(other, centre, emergency, 1, 2) {
		t.Error("a detour carries a packet that is billed, for another address, or fenced")
	}
	if !takes(other, centre, emergency, 2, 2) || takes(anAnchor, centre, emergency, 2, 2) {
		t.Error("a detour carries no emergency packet, or it is taken again")
	}
	// Bug 1146: the owner of epoch 2 pushes the window ahead, and goes on by a third ground shard after the handover.
	third := topology.GroundShards[2].Node(0)
	if !takes(third, centre, emergency, 2, 5000) || !takes(other, centre, emergency, 3, 3) {
		t.Error("a former owner has stalled the call")
	}
	down := pathtest.Packet(centre, caller, frame.Voice, 1)
	down.SetExemption(emergency)
	if takes(third, centre, emergency, 2, 4) || r.anchorFor(r.phones.get(caller, nil), anAnchor.Shard(), &down) != other.Shard() {
		t.Error("a former owner has taken the call")
	}
}
