package edge_test

import (
	"testing"

	"baton/internal/model/session"
)

// The limit of bug 1400. The caller's keys are null, so its context is no more than its 5G-TMSI.
func TestWhoeverSpeaksForACallerWithNoSIMEndsOnlyThatSession(t *testing.T) {
	r := newEmergencyRig(t, withStandIns)
	dial := func(p *phone) {
		p.DialEmergency(r.a1.GNB)
		r.Await(2*second, "it is served", p.Serving)
		r.ping(p)
	}
	overheard, bystander, forger := r.newPhone(), r.newPhone(), r.newPhone()
	for _, p := range []*phone{overheard, bystander} {
		p.IMSI = session.IMSI{}
		dial(p)
		r.sleep(p)
	}
	forger.StealContext(overheard.UE, r.a1.GNB)
	forger.Deregister(true)
	r.wait(5 * second)

	heard := len(bystander.down.heard)
	r.sendDown(bystander, bystander.Address, false)
	r.Await(5*second, "the other caller is called back", func() bool { return len(bystander.down.heard) > heard })
	dial(overheard)
}
