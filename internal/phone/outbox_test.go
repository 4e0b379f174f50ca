package phone

import (
	"math/rand/v2"
	"testing"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// senderOf returns a served phone whose outbox has one text.
func senderOf(part text.Pending) *phone {
	id := session.NewID(session.CoreID(1).Shard(0), 1)
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &witness{}, &witness{})
	i := b.Add(SIM{}, 1)
	b.Recall(i, text.Memory{Parts: []text.Pending{part}})
	p := b.at(1, i)
	p.id, p.state = id, served
	return p
}

// Bug 1274. A core of 0.7.0 saves a part though it is cut off.
func TestOnlyACoreInReachOfTheHomeEmptiesAnOutbox(t *testing.T) {
	for answer, left := range map[text.Saved]int{{}: 0, {CutOff: true}: 1, {Refusal: text.Congested, CutOff: true}: 1, {ID: text.ID{Number: 1}}: 1} {
		p := senderOf(text.Pending{Part: text.Part{Count: 1}})
		if p.textSaved(&answer); len(p.texts.Parts) != left {
			t.Errorf("after %+v it has %d parts", answer, len(p.texts.Parts))
		}
	}
}
