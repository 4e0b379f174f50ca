package addresses

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
)

// Bugs 4005 and 4100. A member that reads the socket past its tape is one that is paused as the system call returns.
func TestASuccessorOverhearsAllEvidenceThatAnotherMemberHasRead(t *testing.T) {
	c := onLoopback(OneMachine, 9899)
	first, second := open(t, c), open(t, c)
	gnb, err := udp.Listen(netip.AddrPortFrom(c.N3.Addr(), 0))
	first.must(err)
	defer func() { first.must(gnb.Close()) }()
	answer := func(sequence uint16, read func() []udp.Datagram) {
		gnb.Send(c.N3, gtpu.AppendDownlink(nil, 5, 1, make([]byte, 40))) // in one run with the answer
		gnb.Send(c.N3, gtpu.AppendEchoResponse(nil, sequence))
		gnb.Flush()
		for giveUp := time.Now().Add(patience); len(read()) == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatal("the answer has not come")
			}
		}
	}
	expect := func(m *member, want ...uint32) {
		t.Helper()
		var got []uint32
		m.N3Tape.Overheard(mono.Now(), func(each gtpu.Trace) {
			if got = append(got, each.Number); each.From != gnb.LocalAddr() || each.Type != gtpu.EchoResponse {
				t.Errorf("it has overheard %+v", each)
			}
		})
		if !slices.Equal(got, want) {
			t.Errorf("it has overheard %v, and not %v", got, want)
		}
	}

	first.N3Tape.Resume(0)
	expect(first)
	answer(1, first.N3Tape.ReadPriority)
	answer(2, first.N3.ReadPriority)
	tags := slices.Repeat([]byte{0xee}, tapeBytes-tagsAt-tagsHeader) // bug 4112: they share a file
	first.SetTags(tags)
	second.N3Tape.Resume(1)
	expect(second, 1, 2)
	expect(second)

	answer(3, first.N3Tape.ReadPriority) // it has woken, and takes its successor's
	answer(4, second.N3Tape.ReadPriority)
	expect(second, 3)

	answer(5, second.N3.ReadPriority)
	third := open(t, c)
	third.N3Tape.Resume(1) // in the place of the second, which was killed
	expect(third, 4, 5, 3)
	if !slices.Equal(third.tape.tags(), tags) {
		t.Error("the associations' tags have changed")
	}
}
