package udp

import (
	"encoding/binary"
	"testing"
	"time"

	"baton/internal/base/mono"
)

var _ Socket = (*Pump)(nil)

func pumpOf(t *testing.T, c *Conn, prepare func()) *Pump {
	p := NewPump(c, prepare)
	t.Cleanup(p.Stop)
	return p
}

func TestAPumpKeepsOrderAndLosesNothingAsItStartsAndStops(t *testing.T) {
	const rounds, each = 60, 40
	c := loopback(t)
	p := pumpOf(t, c, func() {})
	p.lasts = patience // a busy machine must cost no datagram here
	var sent, read uint32
	for round := range rounds {
		for step := range 3 {
			if round>>step&1 == 1 {
				p.Start()
			} else {
				p.Stop()
			}
			for range each {
				p.Send(c.LocalAddr(), binary.BigEndian.AppendUint32(nil, sent))
				sent++
			}
			p.Flush()
			p.Send(c.LocalAddr(), []byte("never sent"))
			p.Discard()
			time.Sleep(2 * pumpEvery) // so that a Stop often leaves parcels unread
		}
		for _, d := range gather(t, p, int(sent-read)) {
			if len(d.Data) != 4 || binary.BigEndian.Uint32(d.Data) != read || d.From != c.LocalAddr() {
				t.Fatalf("datagram %d is %q, from %v", read, d.Data, d.From)
			}
			read++
		}
	}
	p.Stop()
	p.Start()
	counters := map[string]uint64{}
	p.Counters(counters)
	if got := counters["udp_datagrams_received"]; got != uint64(sent) {
		t.Errorf("it counts %d datagrams of %d", got, sent)
	}
}

// Late packets are dropped by their wait, so that must include their time in the pump.
func TestADatagramWaitsInAPumpAsInItsSocket(t *testing.T) {
	const unreadFor = 50 * time.Millisecond
	sender, c := loopback(t), loopback(t)
	p := pumpOf(t, c, func() {})
	sender.Send(c.LocalAddr(), []byte("late"))
	sender.Flush()
	p.Start()
	for deadline := mono.Now().Add(patience); len(p.unread.full) < 10 && mono.Now() < deadline; {
		time.Sleep(pumpEvery)
	}
	time.Sleep(unreadFor)
	if batch := p.Read(0, 0); len(batch) != 1 || batch[0].Waited < unreadFor*9/10 {
		t.Errorf("it read %v", batch)
	}
}

func TestAPumpThatStallsSendsNothingStaleAndStallsItsReader(t *testing.T) {
	c, receiver := loopback(t), loopback(t)
	const stall = heldAtMost / 3 // which the socket itself would let pass: bug 1294
	p := pumpOf(t, c, func() { time.Sleep(stall) })
	began := mono.Now()
	p.Start()
	p.Send(receiver.LocalAddr(), []byte("stale"))
	p.Flush()
	p.Read(0, 0)
	if took := mono.Now().Sub(began); took < stall {
		t.Errorf("after %v it read nothing from a socket that nobody had looked at", took)
	}
	p.Stop() // so that a busy machine cannot make the next stale
	p.Send(receiver.LocalAddr(), []byte("fresh"))
	p.Flush()
	if got := gather(t, receiver, 1); string(got[0].Data) != "fresh" {
		t.Errorf("it sent %q", got[0].Data)
	}
}
