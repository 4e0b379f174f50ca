package edge_test

import (
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// textOnce sends a UE a text, and has something happen when the edge has sent it on. It demands that the UE gets that once.
func (r *rig) textOnce(from, to *texter, meanwhile func()) {
	r.Helper()
	before, due := len(to.got), true
	to.Intercept = func(m *sms.Message) bool {
		if m.Kind == sms.Data && due {
			due = false
			meanwhile()
		}
		return false
	}
	from.SendText(to.number, "once", "", text.Terms{})
	r.wait(30 * second)
	r.require(len(to.got) == before+1, "the UE has had it %d times", len(to.got)-before)
}

// holdNAS keeps a gNB's Uplink NAS Transports from its edge, until they are released.
func (r *rig) holdNAS(c *cell) (release func()) {
	var held []n2.Message
	c.garble = func(b []byte) []byte {
		if m, is := n2.Decode(b).(*n2.UplinkNASTransport); is {
			held = append(held, m)
			return nil
		}
		return b
	}
	return func() {
		c.garble = nil
		for _, m := range held {
			c.site.do(func() { c.site.take(c.link, m) })
		}
	}
}

// Bug 4022.
func TestAnSMSWhoseAnswerCrossesSomethingComesOnce(t *testing.T) {
	play(t, []story{
		{"a release for inactivity, asked for at any moment", func(r *rig) {
			a, b := r.texter(r.b1), r.texter(r.a1)
			for offset := time.Duration(0); offset < 150*ms; offset += 4 * ms {
				r.ping(b.phone)
				r.After(second+offset, func() { r.a1.Release(b.UE) })
				r.wait(second)
				r.textOnce(a, b, func() {})
			}
		}},
		{"any other release, if the gNB still passes the answer on", func(r *rig) {
			a, b := r.texter(r.b1), r.texter(r.a1)
			r.textOnce(a, b, func() {
				r.a1.hearsAt = r.Now().Add(50 * ms)
				ids := n2.IDs{AMF: n2.AMFID(b.AMFID()), RAN: n2.RANID(b.RANID())}
				r.a.do(func() { r.a.take(r.a1.link, &n2.UEContextReleaseRequest{IDs: ids}) })
			})
		}},
		{"a path switch, which passes it on N2", func(r *rig) {
			a, b := r.texter(r.b1), r.texter(r.a1)
			r.textOnce(a, b, func() {
				r.a1.sendsAt = r.Now().Add(200 * ms)
				r.After(10*ms, func() { r.a1.HandOverXn(b.UE, r.a2.GNB) })
			})
			r.require(r.a.count(edge.PathSwitches) == 1, "the UE has not moved")
		}},
		{"two, there and back", func(r *rig) {
			a, b := r.texter(r.b1), r.texter(r.a1)
			r.textOnce(a, b, func() {
				release := r.holdNAS(r.a1)
				r.After(10*ms, func() { r.a1.HandOverXn(b.UE, r.a2.GNB) })
				r.After(100*ms, func() { r.a2.HandOverXn(b.UE, r.a1.GNB) })
				r.After(200*ms, release)
			})
			r.require(r.a.count(edge.PathSwitches) == 2, "the UE has not come back")
		}},
		{"one, and a release that is under way or over", func(r *rig) {
			for _, takes := range []time.Duration{200 * ms, 0} {
				a, b := r.texter(r.b1), r.texter(r.a1)
				r.textOnce(a, b, func() {
					release := r.holdNAS(r.a1)
					r.After(10*ms, func() { r.a1.HandOverXn(b.UE, r.a2.GNB) })
					r.After(100*ms, func() {
						r.a2.hearsAt = r.Now().Add(takes)
						r.a.do(func() {
							r.a.take(r.a2.link, &n2.UEContextReleaseRequest{IDs: n2.IDs{AMF: n2.AMFID(b.AMFID()), RAN: n2.RANID(b.RANID())}})
						})
					})
					r.After(200*ms, release)
				})
			}
		}},
	}, federation.Access{}, nil)
}

// Bug 4022. It reads no answer, and its successor may be another edge.
func TestAnEdgeThatIsStoppingSendsNoSMS(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	a, b := r.texter(r.b1), r.texter(r.a1)
	r.a.do(func() { r.a.Stop(r.Now(), false) })
	a.SendText(b.number, "later", "", text.Terms{})
	r.wait(second)
	r.require(len(b.got) == 0, "it has sent one")
	r.a.takeOver(100 * ms)
	r.wait(30 * second)
	r.require(len(b.got) == 1, "the UE has had it %d times", len(b.got))
}
