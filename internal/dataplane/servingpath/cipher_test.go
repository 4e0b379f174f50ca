package servingpath

import (
	"testing"
	"time"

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

func TestAKeyIsRenewedBeforeEitherEndHasSealedTooMuchUnderIt(t *testing.T) {
	for name, c := range map[string]struct {
		up, down          uint32
		inCall, homeIsFar bool
		renews            bool
	}{
		"a new key":            {},
		"the uplink":           {up: wornAtRest, renews: true},
		"the downlink":         {down: wornAtRest, renews: true},
		"early, in a call":     {down: wornAtRest, inCall: true},
		"late, in a call":      {down: wornInCall, inCall: true, renews: true},
		"with no home to give": {down: wornInCall, homeIsFar: true},
	} {
		r := newRig(0)
		h := r.hold(0, session.Serving)
		r.SetLease(anchor, r.now().Add(time.Minute))
		h.counter, r.bearers.Get(h.ID).counter = c.up, c.down
		h.signal(&radio.Report{})
		r.wait(2 * time.Second)
		if !c.homeIsFar {
			r.SetLease(anchor, r.now().Add(time.Minute))
		}
		if c.inCall {
			h.carried()
		}
		if r.Flush(); (r.asked.others > 0) != c.renews {
			t.Errorf("%s: it asks for %d surrenders", name, r.asked.others)
		}
	}
}
