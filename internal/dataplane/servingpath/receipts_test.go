package servingpath

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

func TestABusyPhonesCountOfASenderIsSavedOnceItStopsGrowing(t *testing.T) {
	h := newRig(0).hold(0, session.Serving)
	received := session.Count{Account: session.Account{Session: h.ID, Credit: h.Profile.CreditVersion}, Kind: session.Received}
	receipt := session.Count{Account: session.Account{Session: h.ID + 1}, Kind: session.Receipt}
	download := func(reports int, fromSender uint64) {
		for range reports {
			received.Bytes, receipt.Bytes = received.Bytes+1000, receipt.Bytes+fromSender
			h.signal(&radio.Report{Number: h.counter, Counts: []session.Count{received, receipt}})
			h.r.wait(100 * time.Millisecond)
			h.r.Flush()
		}
	}
	download(30, 100)
	early := h.r.asked.saved
	download(11, 0)
	if early != 0 || h.r.asked.saved == 0 {
		t.Errorf("%d readings while the sender sent, and %d a second after it stopped", early, h.r.asked.saved)
	}
}

func TestANativePhoneCannotCallItsBytesTheIMSs(t *testing.T) {
	h := newRig(0).hold(0, session.Serving)
	received := session.Count{Account: session.Account{Session: h.ID, Credit: h.Profile.CreditVersion}, Kind: session.Received, Bytes: 100}
	h.signal(&radio.Report{Number: 1, Overdue: true, Counts: []session.Count{{Account: session.Account{Session: h.ID}, Kind: session.IMSReceived, Bytes: 100}, received}})
	h.r.wait(time.Second)
	h.r.Flush()
	if h.r.asked.savedCounts != 1 {
		t.Errorf("it has saved %d counts", h.r.asked.savedCounts)
	}
}
