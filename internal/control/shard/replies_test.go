package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestALongReplyIsSentAgainOnlyOnceItIsKnownToBeLost(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneOnGround)
	door, answered := w.nodes[1], false
	var request admin.GetSubscribers
	for range 5000 {
		request.IMSIs = append(request.IMSIs, imsi)
	}
	w.ask(door, firstHome, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: [16]byte{1}, OPc: [16]byte{2}}}})
	repeat := w.send(door, firstHome, request, func(any) { answered = true })
	// repeats counts the long replies that the home sends in two seconds.
	repeats := func() (long int) {
		for i := range 2 * time.Second / step {
			if i%40 == 39 && !answered {
				repeat()
			}
			w.run(step)
			for _, l := range w.mail {
				if l.to == door.id && len(l.msg) > envelopeBytes/8 {
					long++
				}
			}
		}
		return long
	}
	w.lost = func(_, to session.NodeID) bool { return to == door.id } // or slow: the home cannot tell
	if n := repeats(); n != 1 {
		t.Errorf("%d replies were sent while the first could be on its way", n)
	}
	w.heal()
	if n := repeats(); n != 1 || !answered {
		t.Errorf("once it was known to be lost, %d were sent", n)
	}
}
