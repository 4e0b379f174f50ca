// Package federationtest makes small federations. Only tests and the simulation import it.
package federationtest

import (
	"encoding/hex"
	"fmt"
	"net/netip"

	"github.com/cloudflare/circl/dh/x25519"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// HomeKey is the homes' private key.
var HomeKey = [32]byte{8: 1}

var homePublicKey = func() (public x25519.Key) {
	x25519.KeyGen(&public, (*x25519.Key)(&HomeKey))
	return public
}()

// Core is the shape of a core.
type Core struct {
	Kind             federation.Kind
	Shards, Replicas int
}

// File describes those cores, numbered from 1, and then a gateway to every address. A node
// listens at 10.core.shard.replica, and each ground core has a pool of that size.
func File(pool uint32, cores ...Core) federation.File {
	f := federation.File{
		Format: federation.Format, Level: level.Newest, MCC: "001", MNC: "01", HomePublicKey: hex.EncodeToString(homePublicKey[:]), Lease: federation.MinLease,
	}
	for _, c := range append(cores[:len(cores):len(cores)], Core{federation.Gateway, 1, 1}) {
		AddCore(&f, c, pool)
	}
	return f
}

// AddEdge appends an edge in front of a core, with one gNB. The edge's addresses are 10.core.0.0, and the gNB's 10.core.1.0.
func AddEdge(f *federation.File, behind session.CoreID, gnb uint32) session.NodeID {
	id := session.CoreID(len(f.Cores) + 1)
	own := netip.AddrFrom4([4]byte{10, byte(id), 0, 0})
	f.Cores = append(f.Cores, federation.Core{
		ID: id, Name: fmt.Sprintf("edge-%d", id), Kind: federation.Edge,
		Edge: &federation.EdgeConfig{
			Core: f.Cores[behind-1].Name,
			N2:   netip.AddrPortFrom(own, federation.NGAPPort), N3: netip.AddrPortFrom(own, federation.GTPPort),
			GNBs: []federation.GNB{{ID: gnb, Address: netip.AddrFrom4([4]byte{10, byte(id), 1, 0})}},
		},
		Shards: []federation.Shard{{Nodes: []federation.Node{{Address: netip.AddrPortFrom(own, 1)}}}},
	})
	return id.Shard(0).Node(0)
}

// AddMirror gives an edge two members on machines of their own, at 10.core.2.1 and 10.core.2.2. The edge keeps its address.
func AddMirror(f *federation.File, edge session.NodeID) {
	c := &f.Cores[edge.Core()-1]
	at := func(last byte, port uint16) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(c.ID), 2, last}), port)
	}
	c.Shards[0].Nodes, c.Edge.N2 = []federation.Node{{Address: at(1, 1)}, {Address: at(2, 1)}}, at(0, federation.NGAPPort)
}

// The nodes of Small.
const (
	Ground  session.NodeID = 1 << 16
	Plane   session.NodeID = 2 << 16
	Other   session.NodeID = 3 << 16 // a second plane
	Gateway session.NodeID = 4 << 16
)

// Small returns a ground core, two planes and a gateway, of one node each.
func Small() *federation.Topology {
	plane := Core{federation.Plane, 1, 1}
	t, err := federation.New(File(1<<15, Core{federation.Ground, 1, 1}, plane, plane))
	if err != nil {
		panic(err)
	}
	return t
}
