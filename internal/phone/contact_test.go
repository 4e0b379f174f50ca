package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// The last phones of a storm hear their source fall quiet, because the others have gone.
func TestAPhoneLeavesOnlyAfterItsProbesGoUnanswered(t *testing.T) {
	const start, step = mono.Time(time.Hour), 10 * time.Millisecond
	for quietAfter := step; quietAfter < 5*time.Second; quietAfter += 7 * step {
		var w witness
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
		p := b.at(start, b.Add(SIM{}, 1))
		p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}}
		p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, start
		p.wallet.profile.Service.Data = true
		p.setEpoch(1, radio.NewCipher(session.Key{}))
		b.SendPacket(start, p.index, append([]byte{0x45}, make([]byte, 19)...))

		now, probedAt := start, mono.Never
		for ; p.state == served && now.Sub(start) < time.Minute; now = now.Add(step) {
			if now.Sub(start) < quietAfter {
				b.advance(now)
				b.monitor.hear(b.now, p.node, now)
			}
			if b.Flush(now); p.state == served && p.counter > 1 {
				probedAt = min(probedAt, now)
			}
		}
		if p.state != searching || now.Sub(probedAt) < corePatience {
			t.Fatalf("with its core quiet after %v, it is in state %d after %v, having probed: %v",
				quietAfter, p.state, now.Sub(start), probedAt != mono.Never)
		}
	}
}
