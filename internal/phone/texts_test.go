package phone

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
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
		b.waited = waited
		b.at(now, i).textDelivered(federationtest.Plane, &text.Delivery{First: 1, Count: 1, Bytes: string(wire.Append(nil, &text.Letter{Number: 1}))})
		taken := len(b.Letters(i)) > 0
		if stale := b.DropStaleLetters(now.Add(time.Second), i); taken != want.taken || stale != want.staleSoon {
			t.Errorf("after %v it is taken: %v, and a second later stale: %v", waited, taken, stale)
		}
	}
}

// Bugs 1543 and 1544.
func TestASavedPartGoesToNoOtherHome(t *testing.T) {
	savedIn, elsewhere := session.NewID(session.CoreID(1).Shard(0), 1), session.NewID(session.CoreID(2).Shard(0), 1)
	for next, want := range map[session.ID]int{savedIn + 1: 2, elsewhere: 1} {
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &witness{}, &witness{})
		i := b.Add(SIM{}, 1)
		b.Recall(i, text.Memory{SavedIn: savedIn, Generation: uint64(b.cfg.Topology.Generation), Parts: []text.Pending{{At: 1, Saved: true}, {}}})
		p := b.at(1, i)
		p.id, p.state = next, served
		p.stepTexts()
		if len(p.texts.Parts) != want {
			t.Errorf("in session %v it has %d parts to hand in", next, len(p.texts.Parts))
		}
	}
}

// Bug 1560.
func TestAMovedSendersSavedTextIsHandedInOrReported(t *testing.T) {
	report := []text.Letter{{To: "7", Label: "a", Outcome: text.Unconfirmed}}
	for name, c := range map[string]struct {
		home     session.CoreID
		restores uint64
		want     []text.Letter
	}{"at the same home": {1, 0, nil}, "at another": {2, 0, report}, "after a restore": {1, 1, report}} {
		p := senderOf(text.Pending{Part: text.Part{To: "7", Label: "a", Count: 1}, At: 1, Saved: true})
		p.id = session.NewID(c.home.Shard(0), 2)
		p.texts.Generation -= c.restores
		p.stepTexts()
		p.stepTexts()
		if got := p.texts.OwnReports; !slices.Equal(got, c.want) || len(got)+len(p.texts.Parts) != 1 {
			t.Errorf("%s it keeps %d parts, and reports %+v", name, len(p.texts.Parts), got)
		}
	}
}
