package phone

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// The forger has seen the phone's packet, so it knows the port as well as the address.
func TestAForgerThatKnowsAnAnsweredPortCannotDrainAPhone(t *testing.T) {
	flood := func(forged bool) error {
		v, host := newVictim(), hostAt(farHost)
		if forged {
			v.answer(host)
		}
		if paid, _ := v.flood(host, true); paid > v.most {
			return fmt.Errorf("it has paid for %d bytes, and its plan allows %d", paid, v.most)
		}
		return nil
	}
	if wrong := flood(false); wrong != nil {
		t.Fatalf("from its own address, %v", wrong)
	}
	known.Bug(t, 401, flood(true))
}

// senderOf returns a served phone that holds one part of a text.
func senderOf(part text.Pending) *phone {
	id := session.NewID(session.CoreID(1).Shard(0), 1)
	b := NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, &witness{}, &witness{})
	i := b.Add(SIM{}, 1)
	b.Recall(i, text.Memory{SavedIn: id, Generation: uint64(b.cfg.Topology.Generation), Parts: []text.Pending{part}})
	p := b.at(1, i)
	p.id, p.state = id, served
	return p
}

func TestAnAnswerThatHasWaitedInTheSocketDropsNoSpare(t *testing.T) {
	keeps := func(waited time.Duration) bool {
		id, core := text.ID{Run: 7, Number: 1}, session.CoreID(2).Shard(0).Node(0)
		p := senderOf(text.Pending{Part: text.Part{ID: id, Count: 1}})
		p.textSaved(core, &text.Saved{ID: id})
		p.now, p.waited = p.now.Add(waited), waited
		p.textSaved(core, &text.Saved{ID: id})
		return len(p.texts.spares)+len(p.texts.Parts) > 0
	}
	if !keeps(0) {
		t.Fatal("a prompt second answer drops the spare")
	}
	if !keeps(4 * time.Second) {
		t.Error("the spare is dropped on word from before a cut could be noticed")
	}
}
