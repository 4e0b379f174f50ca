package udp

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func split(t *testing.T, first *Conn, others int) []*Conn {
	t.Helper()
	sockets, err := first.Split(others)
	if err != nil {
		t.Fatal(err)
	}
	all := []*Conn{first}
	for _, s := range sockets {
		t.Cleanup(func() { _ = s.Close() })
		all = append(all, s.(*Conn))
	}
	return all
}

func TestTheKernelSteersBySlotOnlyWhileItIsAskedTo(t *testing.T) {
	for _, others := range []int{1, 2, 4} {
		sender, group := loopback(t), split(t, loopback(t), others)
		for _, on := range []bool{false, true, false} {
			if err := group[0].Steer(on); err != nil {
				t.Fatal(err)
			}
			want := make([]int, len(group))
			for i := range 50 { // of one size, so that they would form one run but for their slots
				slot, socket := Slot(i%5), 0
				if on {
					socket = slot.Among(others)
				}
				sender.Send(group[0].LocalAddr(), []byte{ProtocolMesh, Handling(MarkVoice, slot), byte(socket)})
				want[socket]++
			}
			sender.Flush()
			for socket, c := range group {
				for _, d := range gather(t, c, want[socket]) {
					if int(d.Data[2]) != socket {
						t.Fatalf("with steering %v among %d, slot %d came to socket %d", on, others, SlotOf(d.Data), socket)
					}
				}
			}
		}
	}
}

func TestAGroupHasOneAddressAndKeepsItsPortToItself(t *testing.T) {
	receiver, group := loopback(t), split(t, loopback(t), 2)
	group[2].Send(receiver.LocalAddr(), []byte{1})
	group[2].Flush()
	if from := gather(t, receiver, 1)[0].From; from != group[0].LocalAddr() {
		t.Errorf("it came from %v", from)
	}
	if _, err := Listen(group[0].LocalAddr()); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a second node on the same port gets %v", err)
	}
}
