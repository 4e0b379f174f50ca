package phone

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/texts/text"
)

type deafToTexts struct{ TextObserver }

func (deafToTexts) Arrived(mono.Time, Index) {}

// Bug 1425.
func TestADeliverysLeaseRunsWhileItWaitsInTheSocket(t *testing.T) {
	const now = mono.Time(time.Hour)
	for waited, want := range map[time.Duration]struct{ taken, staleSoon bool }{0: {true, false}, 2 * time.Second: {true, true}, text.DeliveryLease: {}} {
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{}), Texts: deafToTexts{}}, &witness{}, &witness{})
		i := b.Add(SIM{}, 1)
		b.monitor.waited = waited
		b.at(now, i).textDelivered(federationtest.Plane, &text.Delivery{First: 1, Count: 1, Bytes: string(wire.Append(nil, &text.Letter{Number: 1}))})
		taken := len(b.Letters(i)) > 0
		if stale := b.DropStaleLetters(now.Add(time.Second), i); taken != want.taken || stale != want.staleSoon {
			t.Errorf("after %v it is taken: %v, and a second later stale: %v", waited, taken, stale)
		}
	}
}
