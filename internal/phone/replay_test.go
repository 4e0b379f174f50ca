package phone

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestAnotherStreamDoesNotLetAReplayIn(t *testing.T) {
	var w, air witness
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.phones[b.Add(SIM{}, 1)]
	b.Cover(1, p.index, []Beacon{{federationtest.Plane.Core(), mono.Never}})
	p.state, p.id, p.node, p.address = served, 1, federationtest.Plane, 1
	b.bySession.Put(p.id, p)
	p.setEpoch(1, radio.NewCipher(session.Key{}))

	ip := make(session.Packet, 20)
	ip[0] = 0x45
	const lives = 5
	var recording [][]byte
	for counter := range uint32(2) {
		for life := range uint64(lives) {
			writer := radio.NewWriter(&air, life+1)
			packet := frame.Pack(nil, p.incarnation(), frame.Data, frame.Number(len(recording)+1), ip)
			writer.Packet(radio.Path{To: 1, Node: p.node}, p.cipher, radio.Header{Kind: radio.KindPacket, Session: 1, Epoch: 1, Counter: counter + 1}, &frame.Origin{ID: 1}, &packet)
			writer.Flush()
			recording = append(recording, air.datagram)
		}
	}
	for range 3 {
		p.flows = nil // or the flow's own window would stop the replays
		for _, datagram := range recording {
			b.Receive(2, slices.Clone(datagram))
		}
		if w.accepted != len(recording) {
			t.Fatalf("%d packets were delivered, of %d", w.accepted, len(recording))
		}
	}
}
