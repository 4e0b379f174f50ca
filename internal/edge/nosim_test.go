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

// Bug 1835.
func TestAnXnHandoverLeavesSecurityOffForACallerWithNoSIM(t *testing.T) {
	r := newEmergencyRig(t, withStandIns)
	p := r.newPhone()
	p.IMSI = session.IMSI{}
	p.DialEmergency(r.a1.GNB)
	r.Await(2*second, "it is served", p.Serving)
	r.require(r.a1.HandOverXn(p.UE, r.a2.GNB), "the UE cannot be handed over")
	r.Await(second, "its path is switched", func() bool { return r.a2.Heard["PathSwitchRequestAcknowledge"] == 1 })
	r.require(p.Ciphers() == 0, "its new gNB has been told to cipher: %08b", p.Ciphers())
	r.ping(p)
}
