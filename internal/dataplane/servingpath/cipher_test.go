package servingpath

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

func TestOnlyAFewIdlePhonesKeepACipher(t *testing.T) {
	r := newRig(0)
	talking, idle := r.hold(0, session.Serving), r.hold(1, session.Serving)
	talking.carried()
	for n := range 2 * idleCiphers {
		r.hold(2+n, session.Serving).signal(&radio.Here{})
	}
	kept := 0
	for b := range r.bearers.Values() {
		if b.cipher != nil {
			kept++
		}
	}
	if kept != idleCiphers+1 || r.bearers.Get(talking.ID).cipher == nil || !idle.carried() {
		t.Errorf("%d ciphers are kept, or the wrong ones", kept)
	}
}
