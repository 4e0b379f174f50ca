package edge_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
	"baton/internal/verify/nr"
)

func TestAnRPACKInAHandoverOutlastsABriefLoss(t *testing.T) {
	comesAgain := func(delay time.Duration, lossy bool) bool {
		r := newRigWithALongLease(t)
		a, b := r.texter(r.b1), r.texter(r.a1)
		var sent []*sms.Message
		b.Intercept = func(m *sms.Message) bool {
			if m.Kind == sms.Data {
				sent = append(sent, m)
			}
			return true
		}
		a.SendText(b.number, "once", "", text.Terms{})
		r.Await(second, "the SMS arrives", func() bool { return len(sent) > 0 })
		r.a1.HandOver(b.UE, r.b1.GNB, nr.Completes)
		r.wait(delay)
		r.Await(second, "it has a gNB", b.Serving)
		edge, core := r.addressesOfA()
		r.Drop = func(from, to netip.AddrPort) bool { return lossy && from == edge && to == core }
		b.SaySMS(sent[0].Answer(sms.Accepted, 0))
		r.wait(30 * ms)
		r.Drop = nil
		r.wait(20 * second)
		return len(sent) > 1
	}
	var wrong error
	for delay := time.Duration(0); delay < 60*ms && wrong == nil; delay += ms {
		if comesAgain(delay, true) && !comesAgain(delay, false) {
			wrong = fmt.Errorf("acknowledged %v into its handover, the SMS comes again", delay)
		}
	}
	known.Bug(t, 1420, wrong)
}

// The replica dies in the cut, so the home never hears from it again.
func TestAnRPACKInACutOutlivesItsReplica(t *testing.T) {
	r := newRigWithALongLease(t)
	a, b := r.texter(r.b1), r.texter(r.a1)
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			r.cutOffWithCore()
		}
		return false
	}
	a.SendText(b.number, "once", "it is ", text.Terms{WantsReport: true, Validity: 25 * second})
	r.requireLetters(b, second, "once")
	r.wait(20 * time.Minute)
	var wrong error
	if slices.Contains(a.got, "it is expired") {
		wrong = fmt.Errorf("the UE has the text, and its sender is told %q", a.got)
	}
	known.Bug(t, 1423, wrong)
}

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
