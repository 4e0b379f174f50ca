package edge_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/warthog618/sms/encoding/tpdu"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
	"baton/internal/verify/nr"
)

// These tests cut a core off, or lose messages, while an SMS or its acknowledgement is on its way.

// Bugs 999 and 1470. Its plane and that plane's edge are cut off together, so the next edge knows nothing of the first text.
func TestAUEsTextsKeepTheirOrderAndWaitForNoCutOffCore(t *testing.T) {
	for name, goOn := range map[string]func(*rig, *texter){
		"it is rescued": func(r *rig, a *texter) {
			r.sleep(a.phone)
			a.Camp(r.b1.GNB)
			r.sendUp(a.phone, false)
		},
		"it is rescued, and then registers": func(r *rig, a *texter) { // bug 1346
			r.sleep(a.phone)
			a.Camp(r.b1.GNB)
			r.sendUp(a.phone, false)
			r.Await(time.Minute, "it is rescued", func() bool { return r.b.Status().Sessions == 2 })
			a.LosePower()
			r.switchOn(a.phone, r.b1)
		},
		"it registers afresh": func(r *rig, a *texter) {
			a.LosePower()
			a.SwitchOn(r.b1.GNB)
		},
	} {
		long := strings.Repeat(" long", 40) // bug 1401
		for _, bodies := range [][]string{{"first", "second"}, {"second"}, {"first" + long, "second" + long}} {
			t.Run(fmt.Sprintf("%s %.11s", name, bodies), func(t *testing.T) {
				file := rigFile(1, federation.Access{}, federationtest.Other.Core())
				if strings.HasSuffix(name, "registers") { // within the lease
					file.Lease = 30 * second
				}
				r := newRigOf(t, file, nil)
				a, b := r.texter(r.a1), r.texter(r.b1)
				r.announce(r.a, r.b, a.Patch, 2*time.Minute, 5*second)
				r.wait(2 * second)
				r.cutOffWithCore()
				if len(bodies) > 1 {
					a.SendText(b.number, bodies[0], "", text.Terms{})
					r.wait(second)
					r.require(len(a.answers) == 0, "it is acknowledged")
				}
				goOn(r, a)
				r.Await(2*time.Minute, "the other edge serves it", func() bool { return r.b.Status().Sessions == 2 })
				a.SendText(b.number, bodies[len(bodies)-1], "", text.Terms{})
				r.wait(5 * second)
				r.require(len(a.answers) == len(bodies) && slices.Equal(b.got, bodies), "%q have come during the cut, and the answers are %v", b.got, a.answers)
				r.Drop = nil
				r.requireLetters(b, 30*second, bodies...)
			})
		}
	}
}

func newRigWithALongLease(t *testing.T) *rig {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	file.Lease = time.Minute
	return newRigOf(t, file, nil)
}

// Bug 1423. The home's next repeat would come after the text's validity.
func TestAnRPACKInACutReachesTheHomeAsTheCutEnds(t *testing.T) {
	for _, staysOn := range []bool{true, false} {
		r := newRigWithALongLease(t)
		a, b := r.texter(r.b1), r.texter(r.a1)
		b.Intercept = func(m *sms.Message) bool {
			if m.Kind == sms.Data {
				r.cutOffWithCore()
			}
			return false
		}
		a.SendText(b.number, "once", "it is ", text.Terms{WantsReport: true, Validity: 25 * second})
		r.wait(second)
		if !staysOn {
			b.Deregister(true)
		}
		r.wait(19 * second)
		r.Drop = nil
		r.requireLetters(a, 3*second, "it is delivered")
	}
}

// Bug 1424.
func TestATextIsDeliveredAsItsReceiversCoreReturns(t *testing.T) {
	r := newRigWithALongLease(t)
	a, b := r.texter(r.b1), r.texter(r.a1)
	r.cutOffWithCore()
	a.SendText(b.number, "code", "", text.Terms{Validity: time.Minute})
	r.wait(38 * second)
	r.Drop = nil
	r.requireLetters(b, 3*second, "code")
}

// Bug 1420. The edge's way to its core is out for 30 ms from the RP-ACK.
func TestAnRPACKInAHandoverOutlastsABriefLoss(t *testing.T) {
	for delay := time.Duration(0); delay < 60*ms; delay += ms {
		r := newRigWithALongLease(t)
		a, b := r.texter(r.b1), r.texter(r.a1)
		sent := r.holdSMS(a, b)
		r.a1.HandOver(b.UE, r.b1.GNB, nr.Completes)
		r.wait(delay)
		r.Await(second, "it has a gNB", b.Serving)
		r.acknowledgeInALoss(b, (*sent)[0])
		r.wait(20 * second)
		r.require(len(*sent) == 1, "acknowledged %v into its handover, the SMS comes again", delay)
		r.requireLetters(a, 0, "it is delivered")
	}
}

// Bug 1420. The home's next delivery would come too late to ask the edge again.
func TestAnEdgeRepeatsAnRPACKUntilItsCoreHasLoggedIt(t *testing.T) {
	r := newRigWithALongLease(t)
	a, b := r.texter(r.b1), r.texter(r.a1)
	sent := r.holdSMS(a, b)
	r.wait(4 * second)
	r.acknowledgeInALoss(b, (*sent)[0])
	r.wait(second)
	b.Deregister(true)
	r.requireLetters(a, second, "it is delivered")
}

// holdSMS sends a UE an SMS that it does not answer, and returns all that it is sent.
func (r *rig) holdSMS(from, to *texter) (sent *[]*sms.Message) {
	sent = new([]*sms.Message)
	to.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			*sent = append(*sent, m)
		}
		return true
	}
	from.SendText(to.number, "once", "it is ", text.Terms{WantsReport: true})
	r.Await(second, "the SMS arrives", func() bool { return len(*sent) > 0 })
	return sent
}

func (r *rig) acknowledgeInALoss(t *texter, m *sms.Message) {
	edge, core := r.addressesOfA()
	r.Drop = func(from, to netip.AddrPort) bool { return from == edge && to == core }
	t.SaySMS(m.Answer(sms.Accepted, 0))
	r.wait(30 * ms)
	r.Drop = nil
}

// submitOnce has a UE send an SMS that it never repeats, and returns the RP causes with which it is answered.
func (r *rig) submitOnce(from, to *texter) (causes *[]uint8) {
	causes = new([]uint8)
	from.Intercept = func(m *sms.Message) bool {
		if m.Kind != sms.Heard {
			*causes = append(*causes, m.Cause)
		}
		return true
	}
	submit, err := (&tpdu.TPDU{Direction: tpdu.MO, FirstOctet: tpdu.FirstOctet(tpdu.MtSubmit), DA: sms.AddressOf(to.number), UD: []byte("once")}).MarshalBinary()
	r.require(err == nil, "%v", err)
	from.SaySMS(&sms.Message{Kind: sms.Data, TPDU: submit})
	return causes
}

// Bug 1274.
func TestAnSMSThatIsRefusedInACutDoesNotGoOutAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		cut   func(*rig)
		limit time.Duration
	}{
		"its core has noticed":     {func(r *rig) { r.cutOffWithCore(); r.wait(2 * second) }, 100 * ms},
		"its core has yet to":      {(*rig).cutOffWithCore, 21 * second},
		"its core does not answer": {func(r *rig) { r.cutOff(federationtest.Plane) }, 21 * second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigWithALongLease(t)
			a, b := r.texter(r.a1), r.texter(r.b1)
			c.cut(r)
			causes := r.submitOnce(a, b)
			r.wait(c.limit)
			r.require(slices.Equal(*causes, []uint8{sms.CauseTemporaryFailure}), "it is answered with %v", *causes)
			r.wait(2 * second)
			r.Drop = nil
			r.wait(20 * second)
			r.require(len(b.got) == 0 && len(*causes) == 1, "%q is delivered, and the answers are %v", b.got, *causes)
			r.requireBilledSMS()
		})
	}
}

// The home has the SMS, and the cut takes its answer.
func TestAnSMSWhoseAnswerACutTakesIsDeliveredOnce(t *testing.T) {
	for delay := time.Duration(0); delay < 30*ms; delay += ms {
		r := newRigWithALongLease(t)
		a, b := r.texter(r.a1), r.texter(r.b1)
		a.SendText(b.number, "once", "", text.Terms{})
		r.wait(delay)
		r.cutOffWithCore()
		r.wait(8 * second)
		r.Drop = nil
		r.Await(10*second, "it is acknowledged", func() bool { return slices.Equal(a.answers, []uint8{0}) })
		r.requireLetters(b, second, "once")
		r.requireBilledSMS(1)
	}
}

// Bug 2053. The UE never repeats its SMS, so the edge's one answer is what its user sees.
func TestNoSMSIsRefusedWhoseAnswerAShortCutHasTaken(t *testing.T) {
	for delay := time.Duration(0); delay < 30*ms; delay += ms {
		r := newRigWithALongLease(t)
		a, b := r.texter(r.a1), r.texter(r.b1)
		causes := r.submitOnce(a, b)
		r.wait(delay)
		r.cutOffWithCore()
		r.wait(8 * second)
		r.Drop = nil
		r.wait(15 * second)
		r.require(len(*causes) == 1 && ((*causes)[0] == 0) == (len(b.got) == 1), "cut after %v, %q is delivered, and the answers are %v", delay, b.got, *causes)
	}
}

// Bug 2873. Whoever is to tell the home has the UE's context, and has yet to be sent the letter.
func TestAnSMSDoesNotComeAgainToAUEThatDeregistersAfterATakeoverOrAHandover(t *testing.T) {
	for name, play := range map[string]func(r *rig, b *texter, acknowledge func()){
		"the successor hears the RP-ACK": func(r *rig, b *texter, acknowledge func()) {
			r.a.takeOver(50 * ms)
			acknowledge()
			r.wait(200 * ms)
			b.Deregister(true)
		},
		"the successor hears it before it is served": func(r *rig, b *texter, acknowledge func()) {
			r.a.kill()
			acknowledge()
			b.Deregister(true)
			r.wait(50 * ms)
			r.a.resume()
		},
		"the edge dies before its core has it": func(r *rig, b *texter, acknowledge func()) {
			r.a.lossy = true
			acknowledge()
			r.wait(20 * ms)
			r.a.takeOver(50 * ms)
			r.wait(200 * ms)
			b.Deregister(true)
		},
		"the edge dies before its core has the goodbye either": func(r *rig, b *texter, acknowledge func()) {
			r.a.lossy = true
			acknowledge()
			b.Deregister(true)
			r.wait(20 * ms)
			r.a.takeOver(50 * ms)
		},
		"the target hears it": func(r *rig, b *texter, acknowledge func()) {
			r.a1.HandOver(b.UE, r.b1.GNB, nr.Completes)
			r.Await(second, "it has arrived", func() bool { return b.Handovers == 1 && b.Serving() })
			acknowledge()
			b.Deregister(true)
		},
		"the source's core misses it": func(r *rig, b *texter, acknowledge func()) {
			edge, core := r.addressesOfA()
			r.Drop = func(from, to netip.AddrPort) bool { return from == edge && to == core }
			acknowledge()
			r.wait(20 * ms)
			r.Drop = nil
			r.a1.HandOver(b.UE, r.b1.GNB, nr.Completes)
			r.Await(second, "it has arrived", func() bool { return b.Handovers == 1 && b.Serving() })
			b.Deregister(true)
		},
	} {
		for _, body := range []string{"once", strings.Repeat("long ", 40)} {
			t.Run(fmt.Sprintf("%s/%.4s", name, body), func(t *testing.T) {
				r := newRigWithALongLease(t)
				a, b := r.texter(r.b1), r.texter(r.a1)
				var first *sms.Message
				again := 0
				b.Intercept = func(m *sms.Message) bool {
					switch {
					case m.Kind != sms.Data:
					case first == nil:
						first = m
					case slices.Equal(m.TPDU, first.TPDU):
						again++
					}
					return true
				}
				a.SendText(b.number, body, "it is ", text.Terms{WantsReport: true})
				r.Await(second, "the SMS arrives", func() bool { return first != nil })
				play(r, b, func() { b.SaySMS(first.Answer(sms.Accepted, 0)) })
				r.wait(2 * second)
				isReported := slices.Equal(a.got, []string{"it is delivered"})
				r.switchOn(b.phone, r.a1)
				r.wait(2 * second)
				r.require(again == 0 && isReported == (text.Segments(body) == 1), "the SMS comes again %d times, and its sender has %q", again, a.got)
			})
		}
	}
}

// Bug 3000. The edge repeats only its last acknowledgement.
func TestAnSMSDoesNotComeAgainToAUEThatDeregistersInTheMiddleOfTheNextText(t *testing.T) {
	r := newRigWithALongLease(t)
	a, b := r.texter(r.b1), r.texter(r.a1)
	long := strings.Repeat("long ", 40)
	b.Deregister(true)
	r.wait(second)
	a.SendText(b.number, "once", "", text.Terms{})
	a.SendText(b.number, long, "", text.Terms{})
	r.wait(second)
	sent := 0
	b.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data {
			sent++
			r.a.lossy = sent < 3
		}
		return sent == 3
	}
	b.SwitchOn(r.a1.GNB)
	r.Await(2*second, "it has acknowledged a part of the second", func() bool { return sent == 3 })
	b.Deregister(true)
	r.wait(2 * second)
	b.Intercept = nil
	r.switchOn(b.phone, r.a1)
	r.requireLetters(b, second, "once", long)
}
