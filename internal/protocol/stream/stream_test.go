package stream

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
)

// take removes an element at random, or leaves it to be taken again, or loses it.
func take[T any](random *rand.Rand, inFlight *[]T) (v T, ok bool) {
	if len(*inFlight) == 0 {
		return v, false
	}
	i := random.IntN(len(*inFlight))
	if v = (*inFlight)[i]; random.IntN(5) > 0 {
		*inFlight = slices.Delete(*inFlight, i, i+1)
	}
	return v, random.IntN(5) > 0
}

func TestEntriesArriveOnceAndInOrder(t *testing.T) {
	const total = 5000
	for seed := range uint64(20) {
		var (
			random   = rand.New(rand.NewPCG(seed, 0))
			set      = &Set{}
			in       Inbox
			sender   Sender
			receiver Receiver
			batches  []Batch
			acks     []*Ack
			got      int
		)
		for now := mono.Time(0); set.To(Key{}).First() < total; now = now.Add(20 * time.Millisecond) {
			out := set.To(Key{})
			for n := random.IntN(40); n > 0 && out.End() < total; n-- {
				out.Append([]byte(strconv.Itoa(int(out.End()))), Options{Urgent: random.IntN(50) == 0})
			}
			if b, due := sender.Next(now, out, 0); due {
				batches = append(batches, b)
			}
			if b, ok := take(random, &batches); ok {
				if receiver.Wants(in.Next, &b) {
					in.Accept(&b, func(entry []byte) {
						if got++; string(entry) != strconv.Itoa(got-1) {
							t.Fatalf("seed %d: entry %d is %q", seed, got-1, entry)
						}
					})
				}
				acks = append(acks, receiver.Ack(Feed, Point{in.Next, in.sum}, 0, 0))
			}
			if a, ok := take(random, &acks); ok {
				sender.Acknowledge(now, out, a)
				out.Trim(sender.Settled)
			}
			if random.IntN(100) == 0 { // new leaders, one of them from a snapshot
				snapshot := wire.Append(nil, set)
				sender, receiver, set = Sender{}, Receiver{}, &Set{}
				if err := wire.Decode(snapshot, set); err != nil {
					t.Fatal(err)
				}
			}
			if now.Sub(0) > 10*time.Minute {
				t.Fatalf("seed %d: stuck after %d entries", seed, got)
			}
		}
		if got != total {
			t.Fatalf("seed %d: all was trimmed, and %d entries arrived", seed, got)
		}
	}
}

func TestBarrierHoldsBackAllBehindIt(t *testing.T) {
	var out Outbox
	var sender Sender
	for _, barrier := range []uint64{0, 7, 0} {
		out.Append([]byte{1}, Options{Urgent: true, Barrier: barrier})
	}
	if b, _ := sender.Next(1, &out, 6); b.End() != 1 {
		t.Errorf("before the barrier: %+v", b)
	}
	if b, _ := sender.Next(2, &out, 7); b.From != 1 || b.End() != 3 {
		t.Errorf("after the barrier: %+v", b)
	}
}

func TestAckSettlesOnlyWhatEveryReplicaHas(t *testing.T) {
	var r Receiver
	for _, step := range []struct {
		next             Position
		applied, settled uint64
		want             Position
	}{{5, 10, 9, 0}, {8, 12, 9, 0}, {8, 12, 10, 5}, {8, 12, 12, 8}} {
		if a := r.Ack(Feed, Point{At: step.next}, step.applied, step.settled); a.Settled != step.want {
			t.Errorf("%+v: settled %d", step, a.Settled)
		}
	}
}

func FuzzCodecs(f *testing.F) { wiretest.FuzzUnion(f, wire.NewUnion(&Batch{}, &Ack{}, &Key{})) }

func FuzzAccept(f *testing.F) {
	f.Add(uint64(0), []byte{1, 'a', 0, 2, 'b'})
	f.Fuzz(func(t *testing.T, from uint64, data []byte) {
		in, applied := Inbox{Next: 1}, Position(0)
		in.Accept(&Batch{From: Position(from), Data: data}, func([]byte) { applied++ })
		if in.Next != 1+applied || from > 1 && applied > 0 {
			t.Fatalf("%d entries from %d moved the inbox to %d", applied, from, in.Next)
		}
	})
}

func TestWhatAReceiverHasAcknowledgedAndLostIsSentAgain(t *testing.T) {
	var sender Sender
	var out Outbox
	now := mono.Time(time.Hour)
	out.Append([]byte{1}, Options{Urgent: true})
	sender.Next(now, &out, 0)
	sender.Acknowledge(now, &out, &Ack{Next: 1, Sum: out.sumAt(1), Taken: 1})
	sender.Acknowledge(now, &out, &Ack{Gap: true})
	if b, _ := sender.Next(now, &out, 0); b.From != 0 || b.Count != 1 {
		t.Errorf("it sends %+v", b)
	}
}

func TestOnlyAnUrgentEntryThatIsNoRoutinePresses(t *testing.T) {
	var s Set
	for i, c := range []struct{ urgent, routine, presses bool }{{false, false, false}, {true, true, false}, {true, false, true}, {true, true, false}} {
		s.Routine = c.routine
		o := s.To(Key{})
		if o.Append(nil, Options{Urgent: c.urgent}); o.Presses(Position(i)) != c.presses {
			t.Errorf("%+v does not hold", c)
		}
	}
}
