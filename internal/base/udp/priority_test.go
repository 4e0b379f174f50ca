package udp

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
)

var vote = []byte{ProtocolMesh, Priority, 1}

func withPriority(t *testing.T) *Conn {
	t.Helper()
	c := loopback(t)
	if err := c.OpenPriorityQueue(); err != nil {
		t.Fatal(err)
	}
	return c
}

func awaitPriority(t *testing.T, q PriorityQueue) []Datagram {
	t.Helper()
	for deadline := mono.Now().Add(patience); mono.Now() < deadline; time.Sleep(time.Millisecond) {
		if batch := q.ReadPriority(); len(batch) > 0 {
			return batch
		}
	}
	t.Fatal("nothing came in the priority queue")
	return nil
}

func TestAFullSocketNeitherDelaysNorDropsWhatHasPriority(t *testing.T) {
	sender, c := loopback(t), withPriority(t)
	if err := unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4096); err != nil {
		t.Fatal(err)
	}
	const flood = 200
	for range flood {
		sender.Send(c.LocalAddr(), []byte{ProtocolMesh, byte(MarkVoice), 0})
		sender.Flush()
	}
	sender.Send(c.LocalAddr(), vote)
	sender.Flush()
	if got := awaitPriority(t, c); len(got) != 1 || !HasPriority(got[0].Data) || got[0].From != sender.LocalAddr() {
		t.Errorf("the priority queue had %v", got)
	}
	if got := c.Read(0, 0); len(got) == 0 || len(got) >= receiveMessages {
		t.Errorf("the ordinary queue held %d datagrams of %d, so it was not full", len(got), flood)
	}
}

func TestAnArrivalWithPriorityEndsAWait(t *testing.T) {
	sender, c := loopback(t), withPriority(t)
	for _, c.usualWait = range []time.Duration{0, 4 * briskWait} { // it holds its processor, or parks
		sent := make(chan struct{})
		time.AfterFunc(20*time.Millisecond, func() {
			defer close(sent)
			sender.Send(c.LocalAddr(), vote)
			sender.Flush()
		})
		deadline := mono.Now().Add(patience)
		if got := c.Read(0, deadline); len(got) != 0 || mono.Now() >= deadline || len(c.ReadPriority()) != 1 {
			t.Errorf("it read %v, and waited until %v before its deadline", got, deadline.Sub(mono.Now()))
		}
		<-sent
	}
}

func TestAPumpKeepsThePriorityQueueApart(t *testing.T) {
	sender, c := loopback(t), withPriority(t)
	p := pumpOf(t, c, func() {})
	for _, step := range []func(){p.Start, p.Stop} {
		step()
		sender.Send(c.LocalAddr(), []byte{ProtocolMesh, 0})
		sender.Send(c.LocalAddr(), vote)
		sender.Flush()
		if got := awaitPriority(t, p); len(got) != 1 || !HasPriority(got[0].Data) {
			t.Errorf("the priority queue had %v", got)
		}
		if got := gather(t, p, 1); len(got) != 1 || HasPriority(got[0].Data) {
			t.Errorf("the ordinary queue had %v", got)
		}
	}
}

// Two processes of one node would each get a share of its datagrams.
func TestAnAddressWithAPriorityQueueIsStillInUse(t *testing.T) {
	if _, err := Listen(withPriority(t).LocalAddr()); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a second Listen returned %v", err)
	}
}
