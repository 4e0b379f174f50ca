package udp

import (
	"encoding/binary"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestACourierSendsEachTurnOnceAndInOrderWhoeverGetsThereFirst(t *testing.T) {
	const turns, each, size = 1500, 4, 500 // more than outboxRestartsAt
	receiver, second := loopback(t), loopback(t)
	first := NewOutbox(loopback(t), &roomy{make([]byte, 2*outboxRestartsAt)}, nil)
	courier := NewCourier(first, second)
	defer courier.Close()
	var sent, heard uint64
	for turn := range turns {
		for _, socket := range []Sender{first, second} {
			for range each {
				socket.Send(receiver.local, binary.BigEndian.AppendUint64(make([]byte, 0, size), sent)[:size])
				sent++
			}
		}
		courier.Take()
		if turn%3 != 0 { // or else its goroutine gets no processor
			courier.Wake()
		}
		if turn%3 != 2 {
			continue
		}
		for until := mono.Now().Add(10 * time.Second); heard < sent && mono.Now() < until; {
			for _, d := range receiver.Read(0, until) {
				if number := binary.BigEndian.Uint64(d.Data); number != heard {
					t.Fatalf("datagram %d came in the place of %d", number, heard)
				}
				heard++
			}
		}
	}
	counts := map[string]uint64{}
	first.Counters(counts)
	second.Counters(counts)
	if heard != sent || counts["udp_datagrams_sent"] != sent || first.head.end > outboxRestartsAt {
		t.Errorf("of %d datagrams %d came, the sockets count %v, and the outbox has got to %d", sent, heard, counts, first.head.end)
	}
}

// roomy is a Memory that cannot grow.
type roomy struct{ bytes []byte }

func (r *roomy) Bytes() []byte { return r.bytes }
func (*roomy) Grow() bool      { return false }
