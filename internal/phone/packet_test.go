package phone

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestARefusedCallIsHeldBackUnlessItIsEstablished(t *testing.T) {
	const start = mono.Time(time.Hour)
	for _, begun := range []bool{false, true} {
		var w witness
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
		p := b.at(start, b.Add(SIM{}, 1))
		p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, start
		p.wallet.profile.Service = session.Service{Voice: true, Data: true}
		p.setEpoch(1, radio.NewCipher(session.Key{}))
		peer := b.cfg.Topology.PeerOf(pathtest.FarEnd)
		p.active().uplink.Hold(start, peer, pathtest.UDP(1, pathtest.FarEnd, 1, 1, 88, false))
		p.flows.uplink.Told(start, peer, pathtest.FarEnd, &frame.Use{To: pathtest.Receiver(pathtest.FarEnd)})
		sends := func(after time.Duration, voice bool) bool {
			before := p.counter
			b.SendPacket(start.Add(after), p.index, pathtest.UDP(1, pathtest.FarEnd, 1, 1, 88, voice))
			return p.counter > before
		}
		if begun {
			sends(0, true)
		}
		sends(2*time.Second, true)
		p.takeNote(p.node, &frame.Origin{}, new(frame.PackNote(nil, pathtest.FarEnd, 1, 0, &frame.Full{})))
		if sends(2500*time.Millisecond, true) != begun || !sends(2500*time.Millisecond, false) || !sends(2*time.Second+2*triage.RedialAfter, true) {
			t.Errorf("with the call begun: %v, the wrong packets are sent", begun)
		}
	}
}

// A native phone has no IMS address. An application on it must not speak as one, and must not be given such a packet.
func TestANativePhoneNeitherSendsNorTakesTaggedPackets(t *testing.T) {
	const start = mono.Time(time.Hour)
	file := federationtest.Small().File.Clone()
	file.Access.IMS = federation.IMS{PCSCF: []netip.Addr{pathtest.FarEnd.Addr()}, Addresses: new(netip.MustParsePrefix("172.16.0.0/14")), EmergencyAddresses: new(netip.MustParsePrefix("172.20.0.0/14"))}
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	var w witness
	b := NewBeam(Config{Topology: topology, Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.at(start, b.Add(SIM{}, 1))
	p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, start
	p.wallet.profile.Service = session.Service{Voice: true, Data: true}
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	peer := topology.PeerOf(pathtest.FarEnd)
	p.active().uplink.Hold(start, peer, pathtest.UDP(1, pathtest.FarEnd, 1, 1, 88, false))
	p.flows.uplink.Told(start, peer, pathtest.FarEnd, &frame.Use{To: pathtest.Receiver(pathtest.FarEnd)})
	for _, tagged := range []bool{false, true} {
		ip, before := session.Packet(pathtest.UDP(1, pathtest.FarEnd, 1, 1, 88, false)), p.counter
		ip.Readdress(ip.Source(), ip.Destination(), tagged)
		b.SendPacket(start, p.index, ip)
		_, takes := p.networkOf(tagged, pathtest.FarEnd)
		if sent := p.counter > before; sent == tagged || takes == tagged {
			t.Errorf("tagged: %v, sent: %v, taken: %v", tagged, sent, takes)
		}
	}
}
