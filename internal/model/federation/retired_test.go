package federation_test

import (
	"net/netip"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestRetiredGatewayNodesLeaveRoomForOthers(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	at := func(port int) federation.Node {
		return federation.Node{Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port))}
	}
	nodes := func(f *federation.File) *[]federation.Node { return &f.Cores[len(f.Cores)-1].Shards[0].Nodes }
	for port := 1; len(*nodes(&f)) < federation.MaxReplicas; port++ {
		*nodes(&f) = append(*nodes(&f), at(port))
	}
	(*nodes(&f))[2].Retire = true
	full, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	f = full.Clone()
	*nodes(&f) = append(*nodes(&f), at(100))
	if _, err := federation.New(f); err == nil || !strings.Contains(err.Error(), "in place of this retired one") {
		t.Errorf("an eighth line got %v", err)
	}
	f = full.Clone()
	(*nodes(&f))[2] = at(100)
	next, err := federation.New(f)
	if err != nil || next.Succeeds(full) != nil || len(next.GatewaysInService()) != federation.MaxReplicas {
		t.Errorf("a node in the retired one's place got %v", err)
	}
}
