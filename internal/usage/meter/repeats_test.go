package meter

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/protocol/frame"
)

// flood offers a packet each millisecond for that long, and returns the bytes that the phone has then taken in all.
func (r *replica) flood(lasts time.Duration, taken uint64, arrives func() bool) uint64 {
	const size = 1250
	had := true
	for i := range lasts / time.Millisecond {
		r.now = r.now.Add(time.Millisecond)
		outcome := r.down(frame.Data, size)
		had = had && outcome != Carried
		if (outcome == Carried || outcome == Repeated) && arrives() && !had {
			taken, had = taken+size, true
		}
		if i%100 == 0 {
			r.admit(taken)
		}
	}
	return taken
}

func TestAnHourOfABadRadioLeavesLittleDebtAtTheHome(t *testing.T) {
	const atHome = 16 << 20
	lossy := func(share float64) func(*replica) func() bool {
		random := rand.New(rand.NewPCG(1, 1))
		return func(*replica) func() bool { return func() bool { return random.Float64() >= share } }
	}
	thin := func(every time.Duration) func(*replica) func() bool {
		return func(r *replica) func() bool {
			freeAt := r.now
			return func() bool {
				fits := freeAt.Sub(r.now) < 100*time.Millisecond
				if fits {
					freeAt = max(freeAt, r.now).Add(every)
				}
				return fits
			}
		}
	}
	for name, radio := range map[string]func(*replica) func() bool{
		"loses 30%": lossy(0.3), "loses 80%": lossy(0.8), "carries 1 Mbit/s": thin(10 * time.Millisecond), "carries 100 kbit/s": thin(100 * time.Millisecond),
	} {
		r := newReplica(0)
		taken := r.flood(time.Hour, 0, radio(r))
		if sent := r.downlink.sent.total(); sent > taken+taken/deniedOneIn+atHome/2 {
			t.Errorf("a radio that %s was sent %d bytes, and took %d", name, sent, taken)
		}
		mended := func() bool { return true }
		taken = r.flood(time.Minute, taken, mended)
		if got := r.flood(time.Second, taken, mended) - taken; got < 1_200_000 {
			t.Errorf("a minute after a radio that %s has mended, it gets %d bytes a second", name, got)
		}
	}
}
