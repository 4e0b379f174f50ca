package crowd

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
)

// A gNB that takes a packet has been delivered it, whatever its radio does. The one that the UE has left is no such gNB.
func TestAStrayIsDeliveredOnceItsTargetOrItsUEHasIt(t *testing.T) {
	for steps, want := range map[string]uint64{"s": 0, "st": 100, "sh": 100, "sth": 100, "stt": 100, "t": 100, "ts": 100, "tst": 100} {
		s := newStage(t, storm)
		c := s.crowd
		c.totals.DataSent = 1
		c.standard = &standard{strays: map[note]stray{}, proofs: make([]proof, len(c.handsets))}
		pkt := packet{note: note{crowd: uint32(c.index), from: history.Nobody, seq: 1}, size: 100}
		ip, stamp := c.stationery.write(&pkt), func(phone.Index) (phone.Stamp, session.Epoch) { return phone.Stamp{}, 0 }
		for _, step := range steps {
			switch step {
			case 's':
				c.Stray(s.now, ip, stamp)
			case 't':
				c.Taken(s.now, ip, stamp)
			case 'h':
				c.reachUE(s.now, phone.Stamp{}, &pkt)
			}
		}
		if got := c.progress.DeliveredBytes; got != want {
			t.Errorf("after %q, %d bytes are delivered", steps, got)
		}
	}
}
