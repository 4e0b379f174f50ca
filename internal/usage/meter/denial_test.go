package meter

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// admit has the phone acknowledge all that it was sent, and say that it has taken so much in all.
func (r *replica) admit(bytes uint64) {
	account := session.Account{Session: r.held.ID, Credit: r.held.Profile.CreditVersion}
	r.hear(radio.Report{Acknowledged: r.counter, Counts: []session.Count{{Account: account, Kind: session.Received, Bytes: bytes}}})
}

func (r *replica) takeAll() { r.admit(r.downlink.sent.total()) }

func TestDataIsSlowedWhileMuchOfItIsDenied(t *testing.T) {
	const offered = 1_000_000 // in a second
	r, taken := newReplica(0), uint64(0)
	second := func(takenPct uint64) (sent uint64) {
		for i := range offered / 1000 {
			if r.now = r.now.Add(time.Millisecond); r.down(frame.Data, 1000) == Carried {
				sent, taken = sent+1000, taken+10*takenPct
			}
			if i%80 == 0 {
				r.admit(taken)
			}
		}
		return sent
	}
	for _, phase := range []struct{ takenPct, least, most uint64 }{{80, offered, offered}, {0, 1, slowedBitsPerS/8 + 1000}, {100, offered, offered}} {
		for range 30 {
			second(phase.takenPct)
		}
		if sent := second(phase.takenPct); sent < phase.least || sent > phase.most {
			t.Errorf("a phone that takes %d%% is sent %d bytes a second", phase.takenPct, sent)
		}
	}
}

func TestFadesInAFastDownloadSlowItForSecondsAtMost(t *testing.T) {
	for fades, longest := range map[int]time.Duration{1: 0, 3: 5 * time.Second} {
		r, taken := newReplica(0), uint64(0)
		burst := func() (sent uint64) {
			for r.down(frame.Data, 1024) == Carried {
				sent += 1024
			}
			return sent
		}
		for range 80 {
			taken += burst()
			r.admit(taken)
		}
		for range fades {
			burst()
			r.admit(taken)
		}
		began := r.now
		for sent := burst(); sent < maxTrust; sent = burst() {
			if taken += sent; r.now.Sub(began) >= longest {
				t.Fatalf("after %d fades it is slowed for over %v", fades, longest)
			}
			r.admit(taken)
			r.now = r.now.Add(100 * time.Millisecond)
		}
	}
}
