package shard

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

// The first replica logs nothing more. A report reaches the second while an earlier one is on its way into the log.
func TestAReportIsDraftedThoughAnEarlierOneIsLoggedAfterIt(t *testing.T) {
	draft := func(r *reporter, received uint64) {
		h := r.held[homeA]
		own := session.Count{Account: session.Account{Session: h.ID, Credit: h.Profile.CreditVersion}, Kind: session.Received, Bytes: received}
		r.SaveReading(session.Reading{Ref: h.Ref(), IMSI: h.IMSI, Warrant: h.Warrant, Counts: []session.Count{own}, Draft: true, Standby: true})
	}
	for name, earlier := range map[string]func(w billedWorld, first, second *reporter){
		"a reading": func(_ billedWorld, first, _ *reporter) { first.read(homeA, 1, 1000) },
		"its own draft": func(w billedWorld, _, second *reporter) {
			draft(second, 1000)
			w.run(standbyFor + step)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newBilledWorld(t)
			second := w.follower()
			earlier(w, w.replicas[slices.IndexFunc(w.replicas, func(r *reporter) bool { return r != second })], second)
			draft(second, 5000)
			w.run(20 * time.Second)
			if _, down := w.exported(homeA); down != 5000 {
				t.Errorf("%d bytes are exported", down)
			}
		})
	}
}
