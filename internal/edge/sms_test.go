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

// texter is a UE with a number, and what it has been told.
type texter struct {
	*phone
	number  text.Address
	got     []string // bodies, and each report's label and outcome
	answers []uint8
}

func (r *rig) texter(at *cell) *texter {
	t := &texter{number: text.Address(fmt.Sprint(15550000 + len(r.phones)))}
	var terms admin.Subscriber
	copy(terms.MSISDN[:], t.number)
	t.phone = r.provisioned(1, terms)[0]
	t.OnSent = func(_ string, cause uint8) { t.answers = append(t.answers, cause) }
	t.OnLetter = func(l *text.Letter) { t.got = append(t.got, l.Body+l.Label+l.Outcome.String()) }
	r.switchOn(t.phone, at)
	return t
}

func (r *rig) requireLetters(t *texter, limit time.Duration, want ...string) {
	r.Helper()
	r.Await(limit, "the letters arrive", func() bool { return len(t.got) >= len(want) })
	r.wait(2 * second)
	r.require(slices.Equal(t.got, want), "the UE has %q, and not %q", t.got, want)
}

func (r *rig) requireBilledSMS(want ...uint32) {
	r.Helper()
	var got []uint32
	for _, c := range edgetest.Ask(r.World, home, admin.ReadLedger{Limit: admin.MaxBatch}).Records {
		if c.Usage.Kind == session.UsageText {
			got = append(got, c.Usage.Units)
		}
	}
	r.require(slices.Equal(got, want), "the texts are billed as %v SMS, and not %v", got, want)
}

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

var smsStories = []story{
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
			r.a.Proxy().Yield(busy)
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
	{"a core that is cut off acknowledges an SMS", func(r *rig) {
		a, b := r.texter(r.a1), r.texter(r.b1)
		r.cutOff(home.Node(0))
		r.wait(2 * second)
		a.SendText(b.number, "mayday", "", text.Terms{})
		r.Await(second, "it is acknowledged", func() bool { return slices.Equal(a.answers, []uint8{0}) })
		r.Drop = nil
		r.requireLetters(b, 10*second, "mayday")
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
