package links

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

const (
	sampleEvery = 500 * time.Microsecond // on average, at most one datagram in this time is noted
	sampleBurst = 64
	maxKept     = 16384 // beyond this, a random one makes way
	playEvery   = time.Millisecond
	playBatch   = 4
)

// tape is a bounded sample of what a socket sent. It is told the time.
type tape struct {
	recording bool
	rand      *rand.Rand
	sampledTo mono.Time

	kept     []copied
	offered  int // to kept
	playing  []copied
	playAt   mono.Time
	replayed uint64
}

type copied struct {
	to   netip.AddrPort
	data []byte
}

func (t *tape) note(now mono.Time, to netip.AddrPort, data []byte) {
	// The coin keeps the sample from being only the first datagrams of each turn.
	spare := now.Sub(t.sampledTo) / sampleEvery
	if spare < sampleBurst && t.rand.IntN(sampleBurst) >= int(spare) {
		return
	}
	t.sampledTo = max(t.sampledTo, now.Add(-2*sampleBurst*sampleEvery)).Add(sampleEvery)
	t.keep(copied{to, slices.Clone(data)})
}

func (t *tape) keep(c copied) {
	t.offered++
	if len(t.kept) < maxKept {
		t.kept = append(t.kept, c)
	} else if i := t.rand.IntN(t.offered); i < maxKept {
		t.kept[i] = c
	}
}

func (t *tape) rewind(now mono.Time) {
	t.playing, t.playAt = slices.Clone(t.kept), now
}

// next returns when play has more to send.
func (t *tape) next() mono.Time {
	if len(t.playing) == 0 {
		return mono.Never
	}
	return t.playAt
}

// play sends the next few datagrams if it is time, and reports whether it did.
func (t *tape) play(now mono.Time, out udp.Sender) bool {
	if now < t.next() {
		return false
	}
	n := min(playBatch, len(t.playing))
	for _, c := range t.playing[:n] {
		out.Send(c.to, c.data)
	}
	t.playing, t.playAt = t.playing[n:], now.Add(playEvery)
	t.replayed += uint64(n)
	return true
}
