package smsc

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// Bug 4199. Bob's plane has been sent a text, and its validity ends after some change.
func TestATextExpiresOnlyIfNoAnswerCanBeOnItsWay(t *testing.T) {
	leaves := func(h *homes) {
		h.b.served.Owner, h.b.served.Formers[2] = h.a.self, h.plane
		NewLeader(h.b.State, h.b, 1<<32)
	}
	ends := func(h *homes) { h.b.session, h.b.served = 0, text.Correspondent{} }
	// Some edge answers each question, after a change that comes so late.
	answersAfter := func(late time.Duration, change func(*text.Correspondent)) func(*homes) {
		return func(h *homes) {
			h.b.onDeliver = func(m *text.Deliver) {
				if m.Piece.First == 0 {
					h.later = append(h.later, func() {
						h.b.leader.Confirm(h.plane, &text.Confirm{Proof: text.Proof{IMSI: imsi(bob), Served: h.plane}})
					})
				}
			}
			for until := h.now.Add(late); h.now < until; h.run(time.Second) {
				h.b.leader.Heard(h.now, h.plane)
			}
			change(&h.b.served)
		}
	}
	for name, c := range map[string]struct {
		relayed, planeIsHeard bool
		meanwhile             func(*homes)
		want                  string
	}{
		"a new leader hears the core that the phone has left": {false, true, leaves, "code expired"},
		"it does not": {false, false, leaves, "code unconfirmed"},
		"the session is parked and then ends, since its edge is silent": {true, true, func(h *homes) {
			h.b.served.Owner = 0
			h.run(10 * time.Second)
			ends(h)
		}, "code unconfirmed"},
		"its edge has not delivered it":          {true, true, answersAfter(0, func(*text.Correspondent) {}), "code expired"},
		"a rescuer has not":                      {true, true, answersAfter(0, func(c *text.Correspondent) { c.Epoch, c.Rescued = 2, 2 }), "code unconfirmed"},
		"an edge that was never sent it has not": {true, true, answersAfter(16*time.Second, func(c *text.Correspondent) { c.Epoch = 2 }), "code unconfirmed"},
		"the UE deregisters":                     {true, true, ends, "code expired"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHomes(t)
			h.b.session, h.b.served = 2, text.Correspondent{Owner: h.plane, Relayed: c.relayed}
			h.hand(1, 1, text.Part{Body: "code", Terms: text.Terms{Validity: 20 * time.Second}})
			h.run(2 * time.Second)
			c.meanwhile(h)
			for range 30 {
				for _, core := range []session.ShardID{h.a.self, h.plane} {
					if core != h.plane || c.planeIsHeard {
						h.b.leader.Heard(h.now, core)
					}
				}
				h.run(time.Second)
			}
			h.a.requireMailbox(ann, c.want)
		})
	}
}
