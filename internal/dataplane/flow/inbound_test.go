package flow_test

import (
	"testing"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// offer gives a receiver a run of numbers, and returns how many it takes.
func offer(in *flow.Inbound, e session.Epoch, class frame.Class, from, to frame.Number) (taken int) {
	for n := from; n <= to; n++ {
		if p := pathtest.Packet(phone, farEnd, class, n); in.Judge(e, &p) == flow.First {
			in.Take(start, e, &p)
			taken++
		}
	}
	return taken
}

// The burst is longer than the window, and the new epoch's repeats are all copies, so they raise no fence.
func TestASlowLegsCopyOfABurstIsNotTakenAfterAHandover(t *testing.T) {
	const burst = 1000
	for _, class := range []frame.Class{frame.Voice, frame.Data} {
		for _, repeated := range []frame.Class{frame.Voice, frame.Data} {
			var in flow.Inbound
			offer(&in, 1, frame.Voice, 1, burst)
			offer(&in, 1, frame.Data, 1, burst)
			if again := offer(&in, 2, repeated, burst-63, burst) + offer(&in, 1, class, 1, burst); again != 0 {
				t.Errorf("after repeats of class %v, it takes %d packets of class %v again", repeated, again, class)
			}
		}
	}
}

func TestALaterEpochUndoesALeapInEachClassOnce(t *testing.T) {
	const far = 1 << 20
	var in flow.Inbound
	offer(&in, 1, frame.Voice, 1, 10)
	offer(&in, 2, frame.Voice, 10, 10) // a copy, so the former owner is not fenced yet
	offer(&in, 1, frame.Voice, far, far)
	offer(&in, 1, frame.Data, far, far)
	for _, class := range []frame.Class{frame.Data, frame.Voice} {
		if first, again := offer(&in, 2, class, 11, 2010), offer(&in, 2, class, 11, 2010); first != 2000 || again != 0 {
			t.Errorf("of 2,000 packets of class %v it takes %d, and %d of their copies", class, first, again)
		}
	}
}
