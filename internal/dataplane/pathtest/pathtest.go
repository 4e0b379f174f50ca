// Package pathtest is what the tests of the packet path's parts share: a federation, packets, and a mesh that records.
package pathtest

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/checksum"
	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// The shards of Topology. Each has three replicas, but the gateway, which has one.
const (
	Ground  session.ShardID = 1 << 8
	Plane   session.ShardID = 2 << 8
	Sibling session.ShardID = 2<<8 | 1 // the second shard of that plane
	Other   session.ShardID = 3 << 8   // another plane
	Gateway session.ShardID = 4 << 8
)

// Start is when the tests' clocks start.
const Start = mono.Time(time.Hour)

// FarEnd is an address on the data network.
const FarEnd session.Address = 192<<24 | 2<<8 | 1

// File describes the federation.
func File() federation.File {
	return federationtest.File(1<<20,
		federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3},
		federationtest.Core{Kind: federation.Plane, Shards: 2, Replicas: 3},
		federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
}

// Index checks a federation file, which must be sound.
func Index(f federation.File) *federation.Topology {
	t, err := federation.New(f)
	if err != nil {
		panic(err)
	}
	return t
}

// Topology is File, indexed.
var Topology = Index(File())

// Address returns the nth of the addresses whose legs are on replicas 0 and 1.
func Address(n int) session.Address {
	const period = 48
	return (Topology.PoolsOf(Ground)[0].First/period + 1 + session.Address(n)) * period
}

// UDP returns a datagram of that size between two ports, marked as voice or not.
func UDP(from, to session.Address, fromPort, toPort uint16, size int, voice bool) session.Packet {
	be, ip := binary.BigEndian, make(session.Packet, size)
	ip[0], ip[6], ip[8], ip[9] = 0x45, 0x40, 64, 17
	if voice {
		ip[1] = 46 << 2
	}
	be.PutUint16(ip[2:], uint16(size))
	be.PutUint32(ip[12:], uint32(from))
	be.PutUint32(ip[16:], uint32(to))
	be.PutUint16(ip[10:], ^checksum.Sum(ip[:20], 0))
	be.PutUint16(ip[20:], fromPort)
	be.PutUint16(ip[22:], toPort)
	be.PutUint16(ip[24:], uint16(size-20))
	return ip
}

// Receiver returns the stamp of the tests' packets: a life of the gateway, or for a phone none that an anchor would judge.
func Receiver(a session.Address) frame.Incarnation {
	if Topology.AnchorOf(a) != 0 {
		return 0
	}
	return frame.GatewayIncarnation(Gateway.Node(0), 1)
}

// Packet returns a stamped packet of 88 bytes.
func Packet(from, to session.Address, class frame.Class, n frame.Number) frame.Packet {
	return frame.Pack(nil, Receiver(to), class, n, UDP(from, to, 5004, 5004, 88, class == frame.Voice))
}

// Sent is a frame that was given to a Mesh.
type Sent struct {
	To    session.NodeID
	Route session.Leg
	frame.Frame
}

// Mesh is a leg.Mesh that keeps the frames that it is given. Every node is usable but those in Down.
type Mesh struct {
	Down   map[session.NodeID]bool
	Levels map[session.NodeID]uint8
	kept   []kept
	bytes  []byte
}

// kept is a frame that ends at a place in the Mesh's bytes.
type kept struct {
	to    session.NodeID
	route session.Leg
	end   int
}

// Links returns a node's links through a new Mesh. Frames that it sends itself are kept like any others.
func Links(self session.NodeID) (*leg.Links, *Mesh) {
	m := &Mesh{Down: map[session.NodeID]bool{}}
	return &leg.Links{Self: self, Topology: Topology, Now: Start, Mesh: m, Local: func(to session.NodeID, f frame.Frame) {
		b := append(f.AppendHeader(nil), f.Packet.Bytes...)
		copy(m.Carry(0, to, session.Carriage{Route: f.Leg}, len(b)), b)
	}}, m
}

// Carry implements leg.Mesh.
func (m *Mesh) Carry(_ mono.Time, to session.NodeID, c session.Carriage, size int) []byte {
	m.bytes = slices.Grow(m.bytes, size)[:len(m.bytes)+size]
	m.kept = append(m.kept, kept{to, c.Route, len(m.bytes)})
	return m.bytes[len(m.bytes)-size:]
}

// Pick implements leg.Mesh.
func (*Mesh) Pick(_ mono.Time, shard session.ShardID, preferred int) session.NodeID {
	return shard.Node(preferred)
}

// Usable implements leg.Mesh.
func (m *Mesh) Usable(_ mono.Time, id session.NodeID) bool { return len(m.Down) == 0 || !m.Down[id] }

// Gone implements leg.Mesh.
func (m *Mesh) Gone(_ mono.Time, id session.NodeID) bool { return m.Down[id] }

// FarSlower implements leg.Mesh.
func (m *Mesh) FarSlower(_, _ session.NodeID) bool { return false }

// Level implements leg.Mesh.
func (m *Mesh) Level(id session.NodeID) uint8 { return m.Levels[id] }

// Warm implements leg.Mesh.
func (*Mesh) Warm(mono.Time, session.ShardID) {}

// Forget drops the frames that are kept, and returns how many there were.
func (m *Mesh) Forget() int {
	n := len(m.kept)
	m.kept, m.bytes = m.kept[:0], m.bytes[:0]
	return n
}

// Take returns the frames that are kept, and forgets them. It panics if one is malformed.
func (m *Mesh) Take() []Sent {
	sent, start := make([]Sent, len(m.kept)), 0
	for i, k := range m.kept {
		sent[i].To, sent[i].Route = k.to, k.route
		if !sent[i].Parse(append([]byte(nil), m.bytes[start:k.end]...)) {
			panic("a malformed frame was sent")
		}
		start = k.end
	}
	m.Forget()
	return sent
}
