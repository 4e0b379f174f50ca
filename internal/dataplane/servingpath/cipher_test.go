package servingpath

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

func TestOnlyAPhoneWithPacketsKeepsAnExpandedKey(t *testing.T) {
	r := newRig(0)
	talking, idle, forged := r.hold(0, session.Serving), r.hold(1, session.Serving), r.hold(2, session.Serving)
	idle.signal(&radio.Here{Paged: true})
	forged.Key[0]++
	if !talking.carried() || forged.carried() || r.asked.here != 1 {
		t.Fatal("a record was not taken as it should be")
	}
	for b := range r.bearers.Values() {
		if kept := b.cipher != nil; kept != (b.ID == talking.ID) {
			t.Errorf("session %x has an expanded key: %v", b.ID, kept)
		}
	}
}
