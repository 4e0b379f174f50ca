package udp

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestACourierSendsEachTurnOnceAndInOrderWhoeverGetsThereFirst(t *testing.T) {
	const turns, each, size = 1500, 4, 500 // more than outboxRestartsAt
	receiver, second := loopback(t), loopback(t)
	first := NewOutbox(loopback(t), &roomy{make([]byte, 2*outboxRestartsAt)}, nil, func() {})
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
		courier.Take(uint64(turn), nil)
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
	if heard != sent || counts["udp_datagrams_sent"] != sent || first.head.end > 2*outboxRestartsAt {
		t.Errorf("of %d datagrams %d came, the sockets count %v, and the outbox has got to %d", sent, heard, counts, first.head.end)
	}
}

// The second size fills the memory, which then moves to the heap.
func TestACourierKeepsTurnsBackForAsLongAsItIsTold(t *testing.T) {
	for _, bytes := range []int{4 * outboxRestartsAt, outboxRestartsAt / 2} {
		const turns, behind, size = 3000, 40, 1000
		receiver, second := loopback(t), loopback(t)
		first := NewOutbox(loopback(t), &roomy{make([]byte, bytes)}, nil, func() {})
		courier := NewCourier(first, second)
		for turn := range uint64(turns) {
			for _, socket := range []Socket{first, second} {
				socket.Send(receiver.local, binary.BigEndian.AppendUint64(make([]byte, 0, size), turn)[:size])
				socket.Flush()
			}
			courier.Take(turn+behind, nil)
			for courier.SendNext(turn, nil) {
			}
			var heard []uint64
			for until := mono.Now().Add(10 * time.Second); turn >= behind && len(heard) < 2 && mono.Now() < until; {
				for _, d := range receiver.Read(0, until) {
					heard = append(heard, binary.BigEndian.Uint64(d.Data))
				}
			}
			if turn >= behind && !slices.Equal(heard, []uint64{turn - behind, turn - behind}) || len(receiver.Read(0, 0)) > 0 {
				t.Fatalf("in turn %d came those of %v", turn, heard)
			}
		}
		if first.head.end > outboxRestartsAt+2*size || !courier.Close() {
			t.Errorf("the outbox has got to %d, or has nothing left", first.head.end)
		}
	}
}

// An edge's N2 follows so: a gNB must have a UE's last packets before it is told to let the UE go.
func TestACourierSendsATurnsPacketsBeforeWhatFollowsThem(t *testing.T) {
	receiver, heard := loopback(t), 0
	first := NewOutbox(loopback(t), &roomy{make([]byte, outboxRestartsAt)}, nil, func() {})
	courier := NewCourier(first, loopback(t))
	defer courier.Close()
	first.Send(receiver.local, []byte{1})
	first.Flush()
	courier.Take(1, func() { heard = len(receiver.Read(0, mono.Now().Add(5*time.Second))) })
	if courier.Finish(); heard != 1 {
		t.Error("the packet is still with the courier")
	}
}

// roomy is a Memory that cannot grow.
type roomy struct{ bytes []byte }

func (r *roomy) Bytes() []byte { return r.bytes }
func (*roomy) Grow() bool      { return false }

// witness has each datagram with a label wait, and notes how many have come at each word.
type witness struct {
	receiver *Conn
	come     int
	words    []int
	stops    bool // after each piece
}

func (w *witness) Next(l Label) bool { return l != Label{} }

func (*witness) Expired(uint64, int) {}

func (w *witness) Leaving(uint64) bool {
	for batch := w.receiver.Read(0, mono.Now().Add(10*time.Second)); len(batch) > 0; batch = w.receiver.Read(0, 0) {
		w.come += len(batch)
	}
	w.words = append(w.words, w.come)
	return !w.stops
}

func (w *witness) Left(turn uint64) { w.Leaving(turn) }

func TestACourierTellsItsWitnessOfEachPiece(t *testing.T) {
	w := &witness{receiver: loopback(t)}
	first := NewOutbox(loopback(t), &roomy{make([]byte, outboxRestartsAt)}, nil, func() {})
	courier := NewCourier(first, loopback(t))
	defer courier.Close()
	for _, label := range []uint64{0, 0, 1, 0, 0, 1} {
		first.SendLabelled(w.receiver.local, []byte("packet"), Label{label})
	}
	courier.Take(1, nil)
	if courier.SendNext(1, w); !slices.Equal(w.words, []int{2, 5, 6}) {
		t.Errorf("it is told after %v datagrams", w.words)
	}
}

// Bug 2650. A member that had been paused in a turn sent the rest of that after its successor had begun.
func TestACourierStopsBetweenPiecesUntilItMayGoOn(t *testing.T) {
	w := &witness{receiver: loopback(t), stops: true}
	first := NewOutbox(loopback(t), &roomy{make([]byte, outboxRestartsAt)}, nil, func() {})
	courier := NewCourier(first, loopback(t))
	defer courier.Close()
	for _, label := range []uint64{0, 0, 1, 0, 0, 1} {
		first.SendLabelled(w.receiver.local, []byte("packet"), Label{label})
	}
	ended := false
	courier.Take(1, func() { ended = true })
	for _, words := range [][]int{{2}, {2, 5}, {2, 5, 6}} {
		if whole := courier.SendNext(1, w); whole != (len(words) == 3) || ended != whole || !slices.Equal(w.words, words) {
			t.Fatalf("it is told after %v datagrams, and not %v; the turn has ended: %v", w.words, words, ended)
		}
		if courier.SendNext(0, w) || len(w.receiver.Read(0, 0)) > 0 {
			t.Fatal("it sends while it may not")
		}
	}
}

// Bug 4003.
func TestACourierDropsTheLabelledDatagramsOfATurnThatHasExpired(t *testing.T) {
	receiver := loopback(t)
	first := NewOutbox(loopback(t), nil, nil, func() {})
	courier := NewCourier(first, loopback(t))
	defer courier.Close()
	for turn, lasts := range []time.Duration{time.Hour, 0, time.Hour} {
		first.SendLabelled(receiver.local, []byte{byte(turn), 1}, Label{7, uint64(turn)})
		first.SendLabelled(receiver.local, []byte{byte(turn), 0}, Label{0, uint64(turn)})
		courier.ExpireAt(mono.Now().Add(lasts))
		courier.Take(uint64(turn), nil)
	}
	courier.Finish()
	var heard []byte
	for _, d := range gather(t, receiver, 5) {
		heard = append(heard, d.Data...)
	}
	if expired := courier.Expired(); !slices.Equal(heard, []byte{0, 1, 0, 0, 1, 0, 2, 1, 2, 0}) || !slices.Equal(expired, []Label{{7, 1}}) || courier.Expired() != nil {
		t.Errorf("%v have come, and %v have expired", heard, expired)
	}
}

// Bug 4111. The process is paused once the datagram is in the socket's batch.
func TestACourierTellsOfTheLabelledDatagramsThatItsSocketHasHeldTooLong(t *testing.T) {
	receiver := loopback(t)
	first := NewOutbox(loopback(t), nil, nil, func() {})
	courier := NewCourier(first, loopback(t))
	defer courier.Close()
	first.out.markOf = func(data []byte) Mark {
		if data[0] == 1 {
			first.out.queuedAt = time.Now().Add(-2 * heldAtMost)
		}
		return MarkNone
	}
	for turn := range uint64(3) {
		first.SendLabelled(receiver.local, []byte{byte(turn)}, Label{7, turn})
		courier.Take(turn, nil)
	}
	courier.Finish()
	if heard, expired := gather(t, receiver, 2), courier.Expired(); len(heard) != 2 || !slices.Equal(expired, []Label{{7, 1}}) {
		t.Errorf("%v have come, and %v have expired", heard, expired)
	}
}
