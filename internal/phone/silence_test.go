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

// An overloaded core answers some phones and not others. If those left, they would overload its neighbour too.
func TestAPhoneStaysWithACoreThatIsAnsweringOthers(t *testing.T) {
	const start, step, diesAfter = mono.Time(time.Hour), 20 * time.Millisecond, 3 * time.Second
	for name, c := range map[string]struct {
		inCall bool
		within time.Duration
	}{"in a call": {true, 200 * time.Millisecond}, "sending data": {false, time.Second}} {
		var w witness
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
		p := b.at(start, b.Add(SIM{}, 1))
		p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}, {federationtest.Other.Core(), mono.Never}}
		p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, start
		p.setEpoch(1, radio.NewCipher(session.Key{}))

		now := start
		for ; p.state == served && now.Sub(start) < time.Minute; now = now.Add(step) {
			if now.Sub(start) <= diesAfter {
				b.onAir[p.node], b.hearingAt[p.node] = now, now
			}
			b.advance(now)
			if c.inCall {
				p.active().voiceAt = now
			}
			b.expect(p, dataPatience)
			b.step(p)
			b.Flush(now)
		}
		if waited := now.Sub(start) - diesAfter; p.state != searching || waited < 0 || waited > c.within {
			t.Errorf("%s, it is in state %d, %v after its core stopped answering others", name, p.state, waited)
		}
	}
}
