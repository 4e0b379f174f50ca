package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/known"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// playWithIMS is play on a rig that has an IMS and an emergency centre.
func playWithIMS(t *testing.T, stories []story) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			r := newIMSRig(t)
			s.play(r)
			r.requireNoLeak()
		})
	}
}

// requireEmergencySession demands that a UE which has just dialled is soon served, and is refused nothing.
func (r *rig) requireEmergencySession(p *phone, within time.Duration) {
	r.Helper()
	r.Await(within, "the UE has its emergency session", p.Serving)
	r.require(p.Priority == 1 && p.SMCause == 0, "it has priority %d, and has heard cause %d", p.Priority, p.SMCause)
	r.wait(11 * second)
	r.require(p.Serving(), "it has lost that")
}

// Bug 4052.
func TestAnEmergencySessionThatMeetsAHandover(t *testing.T) {
	playWithIMS(t, []story{
		{"is asked for again after the path switch, whichever message comes first", func(r *rig) {
			for offset := time.Duration(0); offset < 12*ms; offset += ms {
				p := r.served(r.a1)
				r.a1.PutsOff = 100
				if offset%(2*ms) == 0 {
					r.a1.hearsAt = r.Now().Add(200 * ms)
				}
				r.After(offset, func() { r.a1.HandOverXn(p.UE, r.a2.GNB) })
				p.DialEmergency(r.a1.GNB)
				r.requireEmergencySession(p, 100*ms)
				r.a1.PutsOff = 0
			}
		}},
		{"and soon, if the UE stays", func(r *rig) {
			p := r.served(r.a1)
			r.a1.PutsOff = 3
			p.DialEmergency(r.a1.GNB)
			r.requireEmergencySession(p, 300*ms)
		}},
		{"also by a successor", func(r *rig) {
			p := r.served(r.a1)
			r.a1.PutsOff = 1
			p.DialEmergency(r.a1.GNB)
			r.wait(15 * ms)
			r.require(r.a1.PutsOff == 0 && !p.Serving(), "the setup does not wait")
			r.a.takeOver(50 * ms)
			r.requireEmergencySession(p, 100*ms)
		}},
		{"but not for ever", func(r *rig) {
			p := r.served(r.a1)
			r.a1.PutsOff = 100
			p.DialEmergency(r.a1.GNB)
			r.Await(7*second, "it is rejected", func() bool { return p.SMCause == ie.Cause5GSM_InsufRsrc })
			r.a1.PutsOff = 0
		}},
	})
}

// Bug 4220. The UE leaves before it is recalled, after that, or at any point of it.
func TestAnEmergencyRequestDoesNotWaitForAConditionalHandover(t *testing.T) {
	r := newIMSRig(t)
	r.forwardData()
	for _, to := range []*cell{r.b1, r.a2} {
		for _, lingers := range []time.Duration{200 * ms, 480 * ms, 700 * ms, 15 * second} {
			p := r.served(r.a1)
			r.commandEarly(p, to, lingers)
			p.DialEmergency(r.a1.GNB)
			r.Await(650*ms, fmt.Sprint("a UE that would leave after ", lingers, " has its session"), p.Serving)
			r.wait(lingers)
			r.SendPacket(r.packet(p, centre, p.Address, 0, false))
			r.Await(3*second, "the centre reaches it after it has left", func() bool { return len(p.down.heard) == 1 })
		}
	}
}

// Bug 4221.
func TestHandoverRequiredBeforeHandoverNotifyFailsAsAHandover(t *testing.T) {
	r := newIMSRig(t)
	p := r.served(r.a1)
	var target n2.IDs
	r.b1.garble = func(b []byte) []byte {
		if m, is := n2.Decode(b).(*n2.HandoverRequestAcknowledge); is {
			target = m.IDs
		}
		return b
	}
	r.commandEarly(p, r.b1, second)
	r.b.do(func() { r.b.take(r.b1.link, &n2.HandoverRequired{IDs: target}) })
	r.awaitArrival(p, r.b1)
	r.require(r.b1.Heard["HandoverPreparationFailure"] == 1 && r.b1.Heard["ErrorIndication"] == 0, "the gNB has heard %v", r.b1.Heard)
	p.Lingers = nil
	r.handOver(p, r.a1)
}

// disown has a UE say that it has no session with some ID.
func (r *rig) disown(p *phone, m nas.Message) {
	outer := sessionRequest(r)
	coded, err := m.MarshalBinary()
	r.require(err == nil, "%v", err)
	outer.PayloadCntr.Contents, outer.ReqType = coded, nil
	p.SendProtected(outer)
	r.wait(50 * ms)
}

func TestOneSessionsProcedureHoldsUpNothingElse(t *testing.T) {
	noSuchSession := &ie.Cause5GSM{Value: ie.Cause5GSM_InvalidPDUSessId}
	// unanswered returns a UE with an IMS session, which has missed the command that releases its other.
	unanswered := func(r *rig) *phone {
		p := r.newPhone()
		p.WantsIMS = true
		r.switchOn(p, r.a1)
		p.ReleaseSession()
		p.IgnoresNAS = true
		r.wait(100 * ms)
		p.IgnoresNAS = false
		r.require(len(r.a.Unfinished()) == 1, "no release is under way")
		return p
	}
	playWithIMS(t, []story{
		{"bug 4053: cause 43 ends a release", func(r *rig) {
			r.disown(unanswered(r), &nas.Status5GSM{PDUSessId: 1, Cause5GSM: noSuchSession})
			r.require(len(r.a.Unfinished()) == 0, "the release goes on")
		}},
		{"bug 4053: and a session that is being changed", func(r *rig) {
			p := r.served(r.a1)
			p.IgnoresNAS = true
			r.sendUp(p, true)
			r.wait(50 * ms)
			p.IgnoresNAS = false
			r.disown(p, &nas.PDUSessModCmdRej{PDUSessId: 1, Cause5GSM: noSuchSession})
			r.require(r.a.Status().Sessions == 0, "the session is kept")
		}},
		{"but not one that is later than the command", func(r *rig) {
			p := r.served(r.a1)
			r.disown(p, &nas.Status5GSM{PDUSessId: 1, Cause5GSM: noSuchSession})
			r.ping(p)
		}},
		{"bug 4053: a call gets its flow beside a release", func(r *rig) {
			p := unanswered(r)
			p.SendOn(&p.IMS, r.packet(p, p.IMS.Address, relay, 0, true))
			r.Await(100*ms, "the call has its flow", func() bool { return p.IMS.HasVoiceFlow })
		}},
		{"bug 4053: and texts go both ways", func(r *rig) {
			a, b := r.texter(r.a1), r.texter(r.a1)
			a.ReleaseSession()
			a.IgnoresNAS = true
			r.wait(100 * ms)
			a.IgnoresNAS = false
			a.SendText(b.number, "out", "", text.Terms{})
			b.SendText(a.number, "in", "", text.Terms{})
			r.Await(second, "both are answered, and arrive", func() bool { return r.a.count(edge.SMSSubmitted) == 2 && len(a.got)+len(b.got) == 2 })
		}},
		{"bug 4054: a packet waits for the radio to be secured", func(r *rig) {
			for _, takenOver := range []bool{false, true} {
				sender := r.texter(r.a1)
				p := sender.phone
				r.sleep(p)
				sender.SendText(sender.number, "it connects for signalling alone", "", text.Terms{})
				r.wait(4*ms + hop/2)
				r.a1.sendsAt = r.Now().Add(200 * ms)
				asked := r.a1.Heard["PDUSessionResourceSetupRequest"]
				if r.wait(10 * ms); takenOver {
					r.a.takeOver(10 * ms)
				}
				r.sendDown(p, p.Address, false)
				r.wait(100 * ms)
				r.require(r.a1.Heard["PDUSessionResourceSetupRequest"] == asked, "the gNB is asked for a session too soon")
				r.Await(200*ms, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
			}
		}},
		{"bug 4055: a call follows its tunnel", func(r *rig) {
			p := r.served(r.a1)
			r.a1.MovesTunnels = true
			r.requireCallThrough(p, func() {})
			r.require(p.HasVoiceFlow && r.a1.Heard["PDUSessionResourceSetupRequest"] == 1, "the gNB has heard %v", r.a1.Heard)
		}},
	})
}

// The source may seek no new epoch for a UE that it has lent. The call must come back once the UE has left.
func TestKnownACallIsSilentIfItsSourceCoreDiesAfterItsCommand(t *testing.T) {
	r, p, _ := conditionalCall(t, admin.Subscriber{})
	r.announce(r.a, r.b, 0, second, 20*second)
	r.wait(2 * second)
	r.commandEarly(p, r.b1, 3*second)
	r.After(second, func() { r.cutOff(federationtest.Plane) })
	r.awaitArrival(p, r.b1)
	heard := len(p.down.heard)
	r.wait(second)
	r.require(len(p.down.heard) >= heard+49, "the call has not come back")
	var wrong error
	if gap := r.longestGap(p.down); gap >= 300*ms {
		wrong = fmt.Errorf("it is silent for %v", gap)
	}
	known.Bug(t, 4228, wrong)
}
