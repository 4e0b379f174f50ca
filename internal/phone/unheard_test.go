package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestAPacketThatHasWaitedAndEndsTheEpochLetsNoOtherInUnderIt(t *testing.T) {
	var w, air witness
	now, topology := mono.Time(time.Hour), federationtest.Small()
	b := NewBeam(Config{Topology: topology, Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.at(now, b.Add(SIM{}, 1))
	p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}, {federationtest.Ground.Core(), mono.Never}}
	p.state, p.id, p.node, p.address = served, 1, federationtest.Plane, 1
	b.bySession.Put(p.id, p)
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	writer, cipher := radio.NewWriter(&air, 1), p.cipher
	receive := func(n frame.Number, hears bool) {
		packet := frame.Pack(nil, frame.PhoneIncarnation(1, 1), frame.Voice, n, pathtest.UDP(pathtest.FarEnd, 1, 5004, 5004, 88, true))
		header := radio.Header{Kind: radio.KindPacket, Hears: hears, Session: 1, Epoch: 1, Counter: uint32(n)}
		writer.Packet(radio.Path{To: 1, Node: federationtest.Plane}, cipher, header, &frame.Origin{ID: 1}, &packet)
		writer.Flush()
		b.Receive(now, air.datagram)
	}
	p.active()
	p.reportWindow.since = now.Add(-unreportedFor)
	if receive(1, false); w.accepted != 0 {
		t.Fatal("the first frame does not wait")
	}
	grant := session.Grant{Target: topology.ServingShard(federationtest.Ground.Core(), p.id), Epoch: 2}
	p.ticket = &ticket{release: &radio.Release{Grant: grant, Lull: true}, useBy: now} // it leaves behind its next frame
	if receive(2, true); w.accepted != 2 || p.state != moving {                       // one frame, and that it has left
		t.Errorf("its user is shown %d things, and it is in state %d", w.accepted, p.state)
	}
}
