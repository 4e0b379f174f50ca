package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/triage"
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
		p.takeNote(&frame.Origin{}, new(frame.PackNote(nil, pathtest.FarEnd, 1, 0, &frame.Full{})))
		if sends(2500*time.Millisecond, true) != begun || !sends(2500*time.Millisecond, false) || !sends(2*time.Second+2*triage.RedialAfter, true) {
			t.Errorf("with the call begun: %v, the wrong packets are sent", begun)
		}
	}
}
