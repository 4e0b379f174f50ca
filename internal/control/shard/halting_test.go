package shard

import (
	"errors"
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 1070. The API reports a refusal as 409, which tells a consumer that its ledger has been replaced.
func TestALeaderThatCannotReadItsLedgerHaltsWithoutRefusing(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneOnGround)
	home, door := w.nodes[0], w.nodes[1]
	w.ask(door, home.id.Shard(), admin.ReadLedger{})
	replies := func() int {
		before := len(w.mail)
		home.answer(door.id, 1, home.read(admin.ReadLedger{}))
		home.post.flush()
		return len(w.mail) - before
	}
	sound, damage := replies(), errors.New("a page is damaged")
	home.machine.ledger.Unreadable = damage
	damaged := replies()
	if _, err := home.Flush(); sound != 1 || damaged != 0 || !errors.Is(err, damage) {
		t.Errorf("it sends %d replies while sound and %d once damaged, and ends with %v", sound, damaged, err)
	}
}
