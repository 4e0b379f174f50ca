package federation

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// Topology is a checked federation file, indexed for look-up. It is immutable.
type Topology struct {
	File
	HomeKey        [32]byte          // HomePublicKey, decoded
	Grounds        []session.CoreID  // in file order
	RunningGrounds []session.CoreID  // those that have nodes. One that has been removed is only a name for its pools and its realm.
	GroundShards   []session.ShardID // in file order. Each may anchor addresses.
	Realms         []session.CoreID  // the Grounds that a subscriber's home can be
	Homes          []session.ShardID // the GroundShards that hold subscribers and ledgers

	fingerprint [sha256.Size]byte

	layout    Layout
	directory Directory
	issuers   Issuers
	homesOf   map[session.CoreID][]session.ShardID
	serving   []Serving // by core
	homes     map[session.ShardID]bool

	gateways  []session.NodeID
	routes    []route // longest prefix first
	stretches []stretch
	sites     siteIndex
	edges     edgeIndex

	destinations destinationIndex
	ims          imsIndex

	credentials map[session.NodeID]Credential
	revoked     []session.NodeID
}

// New checks f and indexes it.
func New(f File) (*Topology, error) {
	if err := f.validate(); err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(f.HomePublicKey)
	if err != nil || len(key) != 32 {
		return nil, yamlfile.At(errors.New("home_public_key must be 64 hex digits"), "home_public_key")
	}
	t := &Topology{File: f, HomeKey: [32]byte(key), fingerprint: f.hashLayout(), sites: indexSites(f.Cores)}
	for i := range t.Cores {
		t.index(&t.Cores[i])
	}
	slices.SortStableFunc(t.routes, func(a, b route) int { return b.prefix.Bits() - a.prefix.Bits() })
	t.indexLayout()
	t.divide()
	t.indexEdges()
	t.destinations = indexDestinations(&f.Destinations)
	if err := t.indexIMS(); err != nil {
		return nil, yamlfile.At(err, "access", "ims")
	}
	if err := t.indexCredentials(); err != nil {
		return nil, err
	}
	return t, nil
}

// Turn returns the least time between two turns of a packet loop.
func (t *Topology) Turn() time.Duration { return cmp.Or(t.Bundle, DefaultBundle) }

// Core returns a core, or nil if there is none with that id.
func (t *Topology) Core(id session.CoreID) *Core {
	if id == 0 || int(id) > len(t.Cores) {
		return nil
	}
	return &t.Cores[id-1]
}

// CoreNamed returns a core, or nil if there is none with that name or it is retired.
func (t *Topology) CoreNamed(name string) *Core {
	for i := range t.Cores {
		if t.Cores[i].Name == name && t.Cores[i].Kind != Retired {
			return &t.Cores[i]
		}
	}
	return nil
}

// Is reports whether the core exists and is of that kind.
func (t *Topology) Is(id session.CoreID, kind Kind) bool {
	c := t.Core(id)
	return c != nil && c.Kind == kind
}

// Replicas returns how many nodes a shard has: zero if it does not exist.
func (t *Topology) Replicas(s session.ShardID) int {
	c := t.Core(s.Core())
	if c == nil || !s.Valid() || s.Index() >= len(c.Shards) {
		return 0
	}
	return len(c.Shards[s.Index()].Nodes)
}

// Node returns a node, or nil if there is none with that id.
func (t *Topology) Node(id session.NodeID) *Node {
	if id.Replica() >= t.Replicas(id.Shard()) {
		return nil
	}
	return &t.Cores[id.Core()-1].Shards[id.Shard().Index()].Nodes[id.Replica()]
}

// Nodes lists every node, gateways and edges included, in file order.
func (t *Topology) Nodes() []session.NodeID {
	var ids []session.NodeID
	for _, c := range t.Cores {
		for s, shard := range c.Shards {
			for r := range shard.Nodes {
				ids = append(ids, c.ID.Shard(s).Node(r))
			}
		}
	}
	return ids
}

// ShardName returns a name such as "plane-1.0".
func (t *Topology) ShardName(s session.ShardID) string {
	c := t.Core(s.Core())
	if c == nil {
		return s.String()
	}
	return fmt.Sprintf("%s.%d", c.Name, s.Index())
}

// NodeName returns a name such as "plane-1.0.2": core, shard, replica.
func (t *Topology) NodeName(n session.NodeID) string {
	return fmt.Sprintf("%s.%d", t.ShardName(n.Shard()), n.Replica())
}

// NodeNamed is the inverse of NodeName.
func (t *Topology) NodeNamed(name string) (session.NodeID, error) {
	nodes := t.Nodes()
	for _, n := range nodes {
		if t.NodeName(n) == name {
			return n, nil
		}
	}
	return 0, fmt.Errorf("the federation has no node %q; a name is core.shard.replica, such as %s", name, t.NodeName(nodes[0]))
}

// ServingNetwork returns the serving network name of TS 33.501 clause 6.1.1.4.
func (t *Topology) ServingNetwork() string {
	return fmt.Sprintf("5G:mnc%03s.mcc%s.3gppnetwork.org", t.MNC, t.MCC)
}
