package servingpath

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// keepReporting has a phone report every second, and returns how many readings its replica saved meanwhile.
func (h *handset) keepReporting(d time.Duration) int {
	before := h.r.asked.saved
	for range d / time.Second {
		h.signal(&radio.Report{Number: h.counter})
		h.r.wait(time.Second)
		h.r.Flush()
	}
	return h.r.asked.saved - before
}

func TestTheFirstLegSavesEveryTenSecondsAndTheSecondEveryMinute(t *testing.T) {
	for replica, want := range []int{12, 2} {
		h := newRig(replica).hold(0, session.Serving)
		saved := h.keepReporting(2*time.Minute + time.Second)
		if saved != want {
			t.Errorf("replica %d has saved %d readings", replica, saved)
		}
	}
}

func TestTheSecondLegSavesTheLastReportOfAPhoneThatFallsSilent(t *testing.T) {
	r := newRig(1)
	r.hold(0, session.Serving).keepReporting(time.Second)
	r.wait(SaveEvery)
	r.Flush()
	if r.asked.saved != 1 {
		t.Errorf("%d readings", r.asked.saved)
	}
}

func TestTheFirstLegSoonSavesAReportThatFewerThanThreeKnow(t *testing.T) {
	for why, happen := range map[string]func(*handset){
		"the phone falls silent": func(h *handset) {
			for range 2 {
				h.r.wait(time.Second)
				h.r.Flush()
			}
		},
		"a sibling is down": func(h *handset) {
			h.r.mesh.Down[h.r.links.Self+1] = true
			h.keepReporting(time.Second)
		},
	} {
		h := newRig(0).hold(0, session.Serving)
		early := h.keepReporting(3 * time.Second)
		happen(h)
		if early != 0 || h.r.asked.saved != 1 {
			t.Errorf("%s: %d readings before, and %d after", why, early, h.r.asked.saved)
		}
	}
}

func TestAReportIsSavedAtOnceWhenItCannotWait(t *testing.T) {
	for why, happen := range map[string]func(*handset){
		"it is overdue":  func(h *handset) { h.signal(&radio.Report{Number: 99, Overdue: true}) },
		"a release":      (*handset).release,
		"a drop":         func(h *handset) { h.r.Drop(h.ID) },
		"the node stops": func(h *handset) { h.r.SaveAll() },
		"a new balance": func(h *handset) {
			h.Profile.CreditVersion++
			h.r.Hold(h.Held)
		},
	} {
		h := newRig(0).hold(0, session.Serving)
		early := h.keepReporting(time.Second)
		happen(h)
		if early != 0 || h.r.asked.saved != 1 {
			t.Errorf("%s: %d readings before, and %d after", why, early, h.r.asked.saved)
		}
	}
}

// Bug 864. A reading has one date, and the new profile may follow a bundle that pays only for later bytes.
func TestNoReadingSpansTwoProfiles(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.keepReporting(3 * time.Second)
	h.Profile.Version++
	r.Hold(h.Held)
	if r.asked.saved != 1 {
		t.Errorf("%d readings", r.asked.saved)
	}
}
