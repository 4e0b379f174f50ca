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

// Each packet sets a short timer, and each answer a long one.
func TestABusyPhoneLeavesNoTimersBehindAndStillProbesWhenIdle(t *testing.T) {
	var w witness
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.phones[b.Add(SIM{}, 1)]
	now, ip := mono.Time(time.Hour), append([]byte{0x45}, make([]byte, 19)...)
	b.Cover(now, p.index, []Beacon{{federationtest.Plane.Core(), mono.Never}})
	p.state, p.id, p.node, p.address = served, 1, federationtest.Plane, 1
	p.wallet.profile.Service.Data = true
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	for range 400 {
		b.SendPacket(now, p.index, ip)
		p.heardFrom(p.node)
		now = now.Add(2 * dataPatience)
		if b.Flush(now); len(b.timers.near)+len(b.timers.far) > 2 {
			t.Fatalf("one phone has %d timers", len(b.timers.near)+len(b.timers.far))
		}
	}
	due := p.heardAt.Add(idlePatience)
	for next := b.Flush(now); p.probes != probedAll && next <= due.Add(othersAfter); {
		next = b.Flush(next)
	}
	if p.probedAt != due || p.probes != probedAll || b.now != due.Add(othersAfter) {
		t.Errorf("it probed its leg at %v and the others at %v, want %v and %v later", p.probedAt, b.now, due, othersAfter)
	}
}
