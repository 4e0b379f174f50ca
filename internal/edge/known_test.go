package edge_test

import (
	"errors"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

// Its keys are null, so its context is no more than its 5G-TMSI.
func TestNobodyElseSpeaksForACallerWithNoSIM(t *testing.T) {
	isCalledBack := func(overheard bool) bool {
		r := newEmergencyRig(t, withStandIns)
		p, other := r.newPhone(), r.newPhone()
		p.IMSI = session.IMSI{}
		p.DialEmergency(r.a1.GNB)
		r.Await(2*second, "it is served", p.Serving)
		r.ping(p)
		r.sleep(p)
		if overheard {
			other.StealContext(p.UE, r.a1.GNB)
			other.Deregister(true)
		}
		r.wait(5 * second)
		heard := len(p.down.heard)
		r.sendDown(p, p.Address, false)
		r.wait(5 * second)
		return len(p.down.heard) > heard
	}
	if !isCalledBack(false) {
		t.Fatal("left alone, it is not called back")
	}
	var wrong error
	if !isCalledBack(true) {
		wrong = errors.New("another UE has ended its session")
	}
	known.Bug(t, 1400, wrong)
}
