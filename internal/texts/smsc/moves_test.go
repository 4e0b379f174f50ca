package smsc

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/texts/text"
)

// Bug 772. Ann's first text lies in a core that is cut off, and her next session has the fresh prefix of a change of homes.
func TestAHomeThatHasASendersEarlierSessionWaitsForItsParts(t *testing.T) {
	h := newHomes(t)
	h.a.session = 1
	h.hand(7, 2, text.Part{Body: "b", Anew: true, Earlier: 1})
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a", "b")
}

// Bug 773.
func TestNoTextOfADeletedSenderGoesOutUnderTheNextWithItsIMSI(t *testing.T) {
	h := newHomes(t)
	h.hand(7, 1, text.Part{Group: 1, Count: 2, Body: "old "})
	h.hand(7, 3, text.Part{Body: "waiting"})
	h.a.Removed(imsi(ann), h.session)
	h.hand(7, 2, text.Part{Body: "cut off"})
	h.session++
	h.hand(7, 4, text.Part{Group: 1, Count: 2, Index: 1, Body: "text"})
	h.hand(7, 5, text.Part{Group: 1, Count: 2, Body: "new "})
	h.b.requireMailbox(bob, "new text")
	h.a.requireMailbox(ann)
	if len(h.a.billed) != 1 {
		t.Errorf("%v are billed", h.a.billed)
	}
}

// Bug 773. Its second part went to the realm that it had meanwhile.
func TestASenderThatReturnsToARealmDoesNotWaitForWhatItSentElsewhere(t *testing.T) {
	h := newHomes(t)
	h.hand(7, 1, text.Part{Body: "a"})
	h.a.Removed(imsi(ann), h.session)
	h.session = 3
	h.hand(7, 3, text.Part{Body: "c", Anew: true, Earlier: 2})
	h.b.requireMailbox(bob, "a", "c")
}

// Bug 780. Ann was deleted at this home, and began a session with a lower prefix in another realm, which has now been rehomed here.
func TestADeletionAtItsNewHomeVoidsNoTextOfARehomedSender(t *testing.T) {
	h := newHomes(t)
	h.a.Removed(imsi(ann), h.session+1)
	move(ann, h.b, h.a)
	h.hand(7, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
}

// Bug 774. A retired home that is still sent texts never falls quiet.
func TestNoTextGoesToAReceiversFormerHomeOnceTheLayoutHasChanged(t *testing.T) {
	h := newHomes(t)
	h.hand(1, 1, text.Part{Body: "a"})
	h.b.requireMailbox(bob, "a")
	move(bob, h.b, h.a)
	f := h.topology.Clone()
	f.Level, f.Cores[1].SubscribersAt = level.V4, []string{f.Cores[0].Name}
	for more := true; more; f, more = h.topology.NextMoveStep() {
		next, err := federation.New(f)
		if err != nil {
			t.Fatal(err)
		}
		h.topology = next
	}
	h.b.away = true
	h.a.has[imsi(bob)] = false // as if he were at a third home, which only an inquiry finds
	h.hand(1, 2, text.Part{Body: "b"})
	h.run(inquiryWait)
	if r, _ := h.a.transit.Get(bob); r.at != 0 {
		t.Errorf("the text was sent to %v", r.at)
	}
}
