package phone

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/mono"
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

// Bug 1890. The home knows a repeat under another ID only within two hours, by a wall clock.
func TestAUEsPromptRepeatKeepsItsID(t *testing.T) {
	for name, c := range map[string]struct {
		next  text.Part
		after time.Duration
		want  uint32
	}{
		"a repeat": {text.Part{Digest: 5, Again: true}, time.Minute, 1}, "a late one": {text.Part{Digest: 5, Again: true}, time.Hour, 2},
		"the same with no TP-RD": {text.Part{Digest: 5}, time.Second, 2}, "another's repeat": {text.Part{Digest: 6, Again: true}, time.Second, 2},
	} {
		b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &witness{}, &witness{})
		i, start := b.Add(SIM{}, 1), mono.Time(time.Hour)
		c.next.To, c.next.Count = "7", 1
		first := b.SendPart(start, i, text.Part{To: "7", Count: 1, Digest: 5})
		b.phones[i].dropFirstPart()
		if err := errors.Join(first, b.SendPart(start.Add(c.after), i, c.next)); err != nil || b.TextMemory(i).Parts[0].ID.Number != c.want {
			t.Errorf("%s is %+v: %v", name, b.TextMemory(i).Parts, err)
		}
	}
}
