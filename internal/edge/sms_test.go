package edge_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
	"github.com/warthog618/sms/encoding/tpdu"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
	"baton/internal/verify/nr"
)

func TestSMS(t *testing.T) { play(t, smsStories, federation.Access{}, nil) }

// textABusyEdge sends each of a crowd of idle UEs a text, while a call comes to their edge and a packet pages the last of them.
func (r *rig) textABusyEdge(setBusy func(bool)) {
	const crowd = 60
	var senders, receivers []*texter
	for range crowd {
		senders, receivers = append(senders, r.texter(r.b1)), append(receivers, r.texter(r.a1))
	}
	for _, t := range receivers {
		r.sleep(t.phone)
	}
	caller, last := r.served(r.b1), receivers[crowd-1]
	hangUp := r.call(caller)
	setBusy(true)
	r.wait(100 * ms)
	for i, t := range senders {
		t.SendText(receivers[i].number, "all well?", "", text.Terms{})
	}
	r.Await(second, "the first arrives", func() bool { return r.a.count(edge.SMSDelivered) > 0 })
	r.b1.HandOver(caller.UE, r.a1.GNB, nr.Completes)
	r.sendDown(last.phone, last.Address, false)
	r.Await(200*ms, "the call has moved, and the page is answered", func() bool { return caller.Handovers == 1 && len(last.down.heard) == 1 })
	r.wait(300 * ms)
	delivered := r.a.count(edge.SMSDelivered)
	r.require(delivered > 5 && r.a.count(edge.Pages) < crowd*2/3, "it has paged %d UEs, and delivered to %d", r.a.count(edge.Pages), delivered)
	setBusy(false)
	r.Await(400*ms, "the rest arrive", func() bool { return r.a.count(edge.SMSDelivered) == crowd })
	hangUp()
	r.requireWhole(caller, 60*ms)
	for _, t := range receivers {
		r.require(slices.Equal(t.got, []string{"all well?"}), "a UE has %q", t.got)
	}
}

// acknowledgeInHandover has a new UE answer its first SMS so long after its gNB has asked to hand it over, or else at its target.
func (r *rig) acknowledgeInHandover(from *texter, target *cell, body string, delay time.Duration) {
	b := r.texter(r.a1)
	var sent []*sms.Message
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			sent = append(sent, m)
		}
		if m.Kind == sms.Data && len(sent) > 1 {
			b.SaySMS(m.Answer(sms.Accepted, 0))
		}
		return true
	}
	from.got = nil
	from.SendText(b.number, body, "", text.Terms{})
	from.SendText(b.number, "next", "it is ", text.Terms{WantsReport: true})
	r.Await(second, "the SMS arrives", func() bool { return len(sent) > 0 })
	r.a1.HandOver(b.UE, target.GNB, nr.Completes)
	r.wait(delay)
	r.Await(second, "it has a gNB", b.Serving)
	b.SaySMS(sent[0].Answer(sms.Accepted, 0))
	r.requireLetters(from, 2*second, "it is delivered")
	r.require(len(sent) == text.Segments(body)+1, "with a delay of %v it was sent %d SMS", delay, len(sent))
}

// Bug 976.
func TestABarredUEIsNotSentATextThatItsEdgeHolds(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	a, b, cause := r.texter(r.a1), r.texter(r.a1), uint8(sms.CauseMemoryFull)
	b.refuse(0, &cause)
	r.dialEmergency(b.phone, r.a1)
	a.SendText(b.number, "code", "", text.Terms{})
	r.wait(second)
	r.change(b.phone, admin.Change{Action: admin.Bar})
	r.wait(second)
	cause = 0
	b.SaySMS(&sms.Message{Kind: sms.MemoryFree})
	r.requireLetters(b, second)
	r.change(b.phone, admin.Change{Action: admin.Unbar})
	r.requireLetters(b, 2*second, "code")
}

var smsStories = []story{
	{"bug 2460: an SMS does not come again to a UE that acknowledges it in a cut, and deregisters as that ends", func(r *rig) {
		for _, cut := range []time.Duration{500 * time.Millisecond, second, 1500 * time.Millisecond} {
			a, b := r.texter(r.b1), r.texter(r.a1)
			b.Intercept = func(m *sms.Message) bool {
				if m.Kind == sms.Data && len(b.got) == 0 {
					r.cutOff(r.a.id)
				}
				return false
			}
			a.SendText(b.number, "once", "", text.Terms{})
			r.Await(2*second, "the SMS arrives", func() bool { return len(b.got) > 0 })
			r.wait(cut)
			r.Drop = nil
			b.Deregister(true)
			r.wait(2 * second)
			r.switchOn(b.phone, r.a1)
			r.requireLetters(b, second, b.got[0])
		}
	}},
	{"a limit: an SMS comes once more, and is billed once, if its UE registers anew while a cut holds its acknowledgement", func(r *rig) {
		a, b := r.texter(r.b1), r.texter(r.a1)
		b.Intercept = func(m *sms.Message) bool {
			if m.Kind == sms.Data && len(b.got) == 0 {
				r.cutOff(r.a.id)
			}
			return false
		}
		a.SendText(b.number, "twice", "", text.Terms{})
		r.Await(2*second, "the SMS arrives", func() bool { return len(b.got) > 0 })
		b.LosePower()
		r.switchOn(b.phone, r.b1)
		r.requireLetters(b, 10*second, b.got[0], b.got[0])
		r.Drop = nil
		r.wait(40 * second) // until the old edge has let it go
		r.requireLetters(b, second, b.got[0], b.got[0])
		r.requireBilledSMS(1)
	}},
	{"bug 913: an SMS that a UE rejects is reported, and holds up no other", func(r *rig) {
		a, b, cause := r.texter(r.a1), r.texter(r.b1), uint8(sms.CauseProtocolError)
		sent := b.refuse(0, &cause)
		a.SendText(b.number, "unwelcome", "it is ", text.Terms{})
		r.requireLetters(a, 2*second, "it is rejected")
		cause = 0
		a.SendText(b.number, "next", "", text.Terms{})
		r.requireLetters(b, second, "next")
		r.require(*sent == 2, "it was sent %d SMS", *sent)
	}},
	{"bug 874: a text that has expired does not reach a UE that frees its memory", func(r *rig) {
		a, b, cause := r.texter(r.a1), r.texter(r.b1), uint8(sms.CauseMemoryFull)
		b.refuse(0, &cause)
		a.SendText(b.number, "lasting", "", text.Terms{})
		a.SendText(b.number, "code", "it has ", text.Terms{Validity: 10 * time.Minute})
		r.requireLetters(a, 11*time.Minute, "it has expired")
		r.wait(20 * second)
		cause = 0
		b.SaySMS(&sms.Message{Kind: sms.MemoryFree})
		r.requireLetters(b, second, "lasting")
	}},
	{"bug 874: nor does the only one", func(r *rig) {
		a, b, cause := r.texter(r.a1), r.texter(r.b1), uint8(sms.CauseMemoryFull)
		b.refuse(0, &cause)
		a.SendText(b.number, "code", "it has ", text.Terms{Validity: 10 * time.Minute})
		r.requireLetters(a, 11*time.Minute, "it has expired")
		cause = 0
		b.SaySMS(&sms.Message{Kind: sms.MemoryFree})
		r.requireLetters(b, second)
	}},
	{"bug 877: a handover before the RP-ACK doubles no SMS", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.a1)
		var sent []*sms.Message
		b.Intercept = func(m *sms.Message) bool {
			if m.Kind == sms.Data {
				sent = append(sent, m)
				b.SaySMS(m.Answer(sms.Heard, 0))
			}
			return true
		}
		a.SendText(b.number, "once", "it is ", text.Terms{WantsReport: true})
		r.Await(second, "the SMS arrives", func() bool { return len(sent) > 0 })
		r.a1.HandOver(b.UE, r.b1.GNB, nr.Completes)
		r.wait(2 * second)
		b.SaySMS(sent[0].Answer(sms.Accepted, 0))
		r.requireLetters(a, second, "it is delivered")
		r.require(len(sent) == 1 && b.Handovers == 1, "it was sent %d SMS, in %d handovers", len(sent), b.Handovers)
	}},
	{"bug 1420: nor does an RP-ACK that crosses Handover Command", func(r *rig) {
		a := r.texter(r.a1)
		for _, target := range []*cell{r.b1, r.a2} {
			for _, body := range []string{"once", strings.Repeat("long ", 40)} {
				for delay := time.Duration(0); delay < 60*ms; delay += ms {
					r.acknowledgeInHandover(a, target, body, delay)
				}
			}
		}
	}},
	{"bug 877: a UE that is switched on again is sent only the SMS that it lacks", func(r *rig) {
		a, b, cause := r.texter(r.a1), r.texter(r.a1), uint8(sms.CauseMemoryFull)
		sent, long := b.refuse(2, &cause), strings.Repeat("long ", 100)
		a.SendText(b.number, long, "", text.Terms{})
		r.requireLetters(b, second)
		b.LosePower()
		cause, *sent = 0, 0
		r.switchOn(b.phone, r.a1)
		r.requireLetters(b, 2*second, long)
		r.require(*sent == 2, "it was sent %d SMS", *sent)
	}},
	{"bug 873: the same SMS is new in a new transaction, and a repeat in the same", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		alarm, err := (&tpdu.TPDU{Direction: tpdu.MO, FirstOctet: tpdu.FirstOctet(tpdu.MtSubmit), DA: sms.AddressOf(b.number), UD: []byte("ALARM")}).MarshalBinary()
		r.require(err == nil, "%v", err)
		submit := func(reference uint8, hearsAnswer bool) {
			a.Intercept = func(*sms.Message) bool { return !hearsAnswer }
			a.SaySMS(&sms.Message{Kind: sms.Data, Reference: reference, TPDU: alarm})
			r.wait(second)
		}
		submit(1, false)
		submit(2, false)
		submit(2, true)
		r.requireLetters(b, second, "ALARM", "ALARM")
		submit(2, true)
		r.requireLetters(b, second, "ALARM", "ALARM", "ALARM")
	}},
	{"short, long and non-Latin texts, with reports", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		bodies := []string{"Gale warning {€}", "", strings.Repeat("long ", 100), strings.Repeat("шторм🌊", 30)}
		for _, body := range bodies {
			a.SendText(b.number, body, "", text.Terms{})
		}
		a.SendText(b.number, "last", "it is ", text.Terms{WantsReport: true, Validity: time.Hour})
		r.requireLetters(b, 2*second, append(bodies, "last")...)
		a.SendText("999", "astray", "it has an ", text.Terms{})
		r.requireLetters(a, second, "it is delivered", "it has an unknown_number")
		r.requireBilledSMS(1, 1, 4, 4, 1, 1)
	}},
	{"idle UEs send and are paged", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		r.sleep(a.phone)
		r.sleep(b.phone)
		a.SendText(b.number, "wake up", "", text.Terms{})
		r.requireLetters(b, second, "wake up")
		r.require(b.Pages == 1, "it answered %d pages", b.Pages)
	}},
	{"an edge that is behind holds texts back", func(r *rig) {
		r.textABusyEdge(func(busy bool) { r.a.behind = busy })
	}},
	{"an edge whose packets leave no time holds texts back", func(r *rig) {
		r.textABusyEdge(func(busy bool) {
			r.a.yields = busy
			r.a.Yield(busy)
		})
	}},
	{"both ends are handed over in the middle of long texts", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		var bodies []string
		for i := range 10 {
			bodies = append(bodies, strings.Repeat(fmt.Sprint(i), 16*153))
			a.SendText(b.number, bodies[i], "", text.Terms{})
		}
		for i := 0; len(b.got) < len(bodies) && i < 1000; i++ {
			for _, t := range []*texter{a, b} {
				to := r.a1
				if t.Cell() == to.GNB {
					to = r.b1
				}
				t.Cell().HandOver(t.UE, to.GNB, nr.Completes)
			}
			r.wait(317 * ms)
		}
		r.requireLetters(b, second, bodies...)
		r.require(a.Handovers > 3 && b.Handovers > 3, "they were handed over %d and %d times", a.Handovers, b.Handovers)
		r.requireBilledSMS(slices.Repeat([]uint32{16}, 10)...)
	}},
	{"an SMS that reaches a target before the source's last state is kept", func(r *rig) {
		a := r.texter(r.a1)
		source, target := r.Topology.Node(r.a.id).Address, r.Topology.Node(r.b.id).Address
		r.a1.HandOver(a.UE, r.b1.GNB, nr.Completes)
		r.Await(second, "the target is asked", func() bool { return r.b1.Heard["HandoverRequest"] == 1 })
		r.Drop = func(from, to netip.AddrPort) bool { return from == source && to == target }
		r.Await(second, "the UE arrives", func() bool { return a.Handovers == 1 && a.Settled() })
		a.SendText(a.number, "early", "", text.Terms{})
		r.wait(10 * ms)
		r.Drop = nil
		r.requireLetters(a, 2*second, "early")
	}},
	{"a core that is cut off refuses an SMS, until its UE repeats that after the cut", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		r.cutOff(home.Node(0))
		r.wait(2 * second)
		a.SendText(b.number, "mayday", "", text.Terms{})
		r.wait(second)
		r.require(len(a.answers) == 0 && r.a.count(edge.SMSRefused) == 1, "it is answered with %v", a.answers)
		r.Drop = nil
		r.requireLetters(b, 10*second, "mayday")
		r.requireBilledSMS(1)
	}},
	{"an SMS is not acknowledged while the core is out of reach", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		r.cutOff(federationtest.Plane)
		a.SendText(b.number, "once", "", text.Terms{})
		r.wait(10 * second)
		r.require(len(a.answers) == 0, "it is answered with %v", a.answers)
		r.Drop = nil
		r.requireLetters(b, 20*second, "once")
		r.requireBilledSMS(1)
	}},
	{"a text that is too long is refused at its first SMS", func(r *rig) {
		a := r.texter(r.a1)
		a.SendText(a.number, strings.Repeat("x", 16*153+1), "", text.Terms{})
		r.requireLetters(a, second)
		r.require(slices.Equal(a.answers, []uint8{sms.CauseRejected}) && r.a.count(edge.SMSSubmitted) == 0, "it is answered with %v", a.answers)
	}},
	{"a UE that has not asked for SMS neither sends nor is sent any", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.a1)
		listen := b.OnLetter
		b.OnLetter = nil
		b.LosePower()
		r.switchOn(b.phone, r.a1)
		a.SendText(b.number, "later", "", text.Terms{})
		b.SendText(a.number, "never", "", text.Terms{})
		r.requireLetters(a, second)
		r.require(slices.Equal(b.answers, []uint8{sms.CauseNotSubscribed}), "it is answered with %v", b.answers)
		b.OnLetter = listen
		b.Update(false)
		r.requireLetters(b, second, "later")
	}},
	{"a container that is no SMS is dropped", func(r *rig) {
		a := r.texter(r.a1)
		a.SendProtected(&nas.ULNASTransport{
			PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_SMS}, PayloadCntr: &ie.PayloadCntr{Pct: ie.PayloadCntrType_SMS, Contents: []byte{9, 1, 200}},
		})
		r.wait(100 * ms)
		r.require(r.a.count(edge.NASRefused) == 1, "%d were refused", r.a.count(edge.NASRefused))
		r.ping(a.phone)
	}},
}

// Bug 2630.
func TestASavedSMSIsNotRefusedAfterAnEmergencyRegistration(t *testing.T) {
	r := newEmergencyRig(t, federation.Access{})
	a, b := r.texter(r.a1), r.texter(r.b1)
	a.Intercept = func(*sms.Message) bool { return true }
	a.SendText(b.number, "once", "", text.Terms{})
	r.Await(second, "it arrives", func() bool { return len(b.got) > 0 })
	a.LosePower()
	a.Intercept = nil
	r.dialEmergency(a.phone, r.a1)
	r.Await(10*second, "it is answered", func() bool { return len(a.answers) > 0 })
	a.SendText(b.number, "never", "", text.Terms{})
	r.requireLetters(b, second, "once")
	r.require(slices.Equal(a.answers, []uint8{0, sms.CauseNotSubscribed}), "it is answered with %v", a.answers)
	r.requireBilledSMS(1)
}

// Bug 1426.
func TestASwitchOffThatCrossesHandoverCommandEndsTheSession(t *testing.T) {
	r := newRigWithALongLease(t)
	for _, target := range []*cell{r.b1, r.a2} {
		for delay := time.Duration(0); delay < 60*ms; delay += ms {
			p := r.served(r.a1)
			r.a1.HandOver(p.UE, target.GNB, nr.Completes)
			r.wait(delay)
			r.Await(second, "it has a gNB", p.Serving)
			p.Deregister(true)
			r.Await(5*second, fmt.Sprint("the session ends, with a delay of ", delay), func() bool {
				return edgetest.Ask(r.World, home, admin.GetSubscribers{IMSIs: []session.IMSI{p.IMSI}})[0].Session.ID == 0
			})
		}
	}
}
