package sim

import (
	"net/netip"
	"slices"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// keptDatagram is a udp.Sender that keeps the last.
type keptDatagram []byte

func (k *keptDatagram) Send(_ netip.AddrPort, data []byte) { *k = slices.Clone(data) }

// overfill offers a loop several times the packets that it can read, until its ordinary queue is seconds long and overflows.
// They are of no session, so nothing that sheds calls relieves it. stream is zero for the uplink.
func (s scene) overfill(l *loop, node session.NodeID, stream uint64) {
	var datagram keptDatagram
	w := radio.NewWriter(&datagram, stream)
	w.Packet(radio.Path{Node: node}, radio.NewCipher(session.Key{}), radio.Header{Kind: radio.KindPacket, Session: 1, Epoch: 1}, nil, &frame.Packet{Bytes: make([]byte, 1200)})
	w.Flush()
	s.every(ms, func() bool {
		for range 4 {
			l.put(netip.AddrPortFrom(phonesAddress, 1), datagram)
		}
		return !l.dead
	})
}

// barPromptly bars a subscriber, and demands that its phone or its edge is soon told.
func (s scene) barPromptly(a *subscriber) {
	s.change(a, admin.Change{Action: admin.Bar})
	s.within(2*second, "the bar", func() bool { return a.handset.barred })
}

// Bug 1970.
func TestAShardWhoseSocketsOverflowKeepsItsLeaderAndAppliesBars(t *testing.T) {
	l := usual()
	l.weight = 250
	stage(t, "and then its leader dies", 2, l, func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		shard := planeA.Shard(0)
		leader := s.leaderOf(shard)
		for _, n := range s.nodesOfShard(shard) {
			s.overfill(n.life.loop, n.id, 0)
		}
		for range 60 {
			s.run(100 * ms)
			s.require(s.leaderOf(shard) == leader, "the shard has lost its leader")
		}
		s.require(s.marks["a socket overflows"] > 0, "no socket is full")
		s.barPromptly(a)
		leader.kill(diskKept)
		s.run(second)
		s.barPromptly(b)
	})
}

// Bug 1970.
func TestAnEdgeWhoseSocketOverflowsLearnsOfABar(t *testing.T) {
	l := withEdges()
	l.weight = 250
	stage(t, "from its core", 2, l, func(s scene) {
		a := s.registered(planeB)
		for _, e := range s.edges {
			s.overfill(e.loop, planeB.Shard(0).Node(0), 1)
		}
		s.run(3 * second)
		s.require(s.marks["a socket overflows"] > 0, "no socket is full")
		s.barPromptly(a)
	})
}
