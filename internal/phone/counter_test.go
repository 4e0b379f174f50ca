package phone

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// counters is a radio that notes the counter of each sealed record.
type counters struct {
	witness
	seen []uint32
}

func (c *counters) Send(_ netip.AddrPort, data []byte) {
	var r radio.Reader
	for r.Reset(data); r.Next(); {
		if r.Kind != radio.KindClear {
			c.seen = append(c.seen, r.Counter)
		}
	}
}

func TestAPhoneStopsBeforeItsCounterWraps(t *testing.T) {
	const left = 5
	var air counters
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &air, &air)
	now := mono.Time(time.Hour)
	p := b.at(now, b.Add(SIM{}, 1))
	p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}}
	p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, now
	p.wallet.profile.Service.Data = true
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	p.counter = math.MaxUint32 - left
	for range 1000 { // and its request for a surrender goes unanswered
		now = now.Add(10 * time.Millisecond)
		b.SendPacket(now, p.index, append([]byte{0x45}, make([]byte, 19)...))
		b.Flush(now)
	}
	if len(air.seen) != left || air.seen[left-1] != math.MaxUint32 {
		t.Errorf("with %d counters left, it used %v", left, air.seen)
	}
}
