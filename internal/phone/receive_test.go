package phone

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// witness keeps the last datagram sent, and counts what it is told.
type witness struct {
	datagram []byte
	accepted int
}

func (w *witness) Send(_ netip.AddrPort, data []byte)                    { w.datagram = slices.Clone(data) }
func (w *witness) Packet(mono.Time, Index, Stamp, session.Epoch, []byte) { w.accepted++ }

func (w *witness) Event(_ mono.Time, _ Index, e Event) {
	if e.Kind != Refused && e.Kind != Stale {
		w.accepted++
	}
}

// FuzzReceive sends any datagram to a phone that is attaching. With no key, nobody can serve it.
func FuzzReceive(f *testing.F) {
	topology := federationtest.Small()
	attaching := func(w *witness) *Beam {
		b := NewBeam(Config{Topology: topology, Rand: rand.NewChaCha8([32]byte{})}, w, w)
		p := b.Add(SIM{IMSI: session.IMSI([]byte("001010000000001"))}, 1)
		b.Cover(1, p, []Beacon{{federationtest.Plane.Core(), mono.Never}})
		b.Attach(1, p)
		b.Flush(1)
		return b
	}
	var asked, core witness
	var r radio.Reader
	attaching(&asked)
	if !r.Reset(asked.datagram) || !r.Next() {
		f.Fatal("the phone has not asked to attach")
	}
	transaction, writer, path := r.Clear().(*radio.Attach).Transaction, radio.NewWriter(&core, 1), radio.Path{To: 1, Node: r.Node}
	for _, m := range []wire.Coder{&radio.Challenge{Transaction: transaction, Session: 1}, &radio.Refusal{Transaction: transaction}} {
		writer.Clear(path, m)
		writer.Signal(path, radio.NewCipher(session.Key{}), radio.Header{Session: 1, Epoch: 1, Counter: 1}, &radio.Status{Address: 1})
		writer.Flush()
		f.Add(core.datagram)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var w witness
		b := attaching(&w)
		b.Receive(2, slices.Clone(data))
		if next := b.Flush(2); w.accepted > 0 || next == mono.Never {
			t.Fatalf("it has accepted %d things, and tries again at %d", w.accepted, next)
		}
	})
}

// Bug 2030: stale packets were read from a cold cache, so an edge that had fallen behind stayed behind.
func TestStalePacketsAreFetchedAheadThoughSomeAreShed(t *testing.T) {
	const phones = 30
	var w, core witness
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	writer, path := radio.NewWriter(&core, 1), radio.Path{To: 1, Node: federationtest.Plane}
	var stale []udp.Datagram
	for id := session.ID(1); id <= phones; id++ {
		p := b.phones[b.Add(SIM{}, 1)]
		p.id, p.flows = id, &flows{}
		b.bySession.Put(id, p)
		writer.Packet(path, radio.NewCipher(session.Key{}), radio.Header{Kind: radio.KindPacket, Session: id, Epoch: 1, Counter: 1}, nil, &frame.Packet{})
		writer.Flush()
		stale = append(stale, udp.Datagram{Data: core.datagram})
	}
	fetched, judged := map[int]bool{}, 0
	b.Expect(stale, func(i Index, _ int) { fetched[int(i)] = true })
	shed := b.Shedding(func(slot int, _ bool) bool {
		judged++
		if !fetched[slot] || slot+1 < phones && !fetched[slot+1] {
			t.Errorf("the packet for phone %d is judged before it and the next have been fetched", slot)
		}
		return slot%10 == 0
	}, func() {
		for _, d := range stale {
			b.Receive(1, d.Data)
		}
	})
	if judged != phones || shed != phones-phones/10 {
		t.Errorf("it has judged %d packets, and shed %d", judged, shed)
	}
}
