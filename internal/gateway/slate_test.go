package gateway

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// heapMemory implements Memory. It grows within its capacity.
type heapMemory []byte

func newHeapMemory() *heapMemory { return new(make(heapMemory, 0, 64*slotBytes)) }

func (m *heapMemory) Bytes() []byte { return *m }

func (m *heapMemory) Grow() bool {
	*m = (*m)[:len(*m)+slotBytes]
	return true
}

const packetBytes = 88

// writer is a node whose interface writes later.
type writer struct {
	*rig
	memory *heapMemory
	number frame.Number
}

func newWriter() *writer {
	w := &writer{rig: newRig(pathtest.Gateway.Node(0), pathtest.Topology), memory: newHeapMemory()}
	w.KeepCountsIn(w.links.Now, w.memory)
	w.CountWhenWritten()
	return w
}

func (w *writer) queue() WriteCount {
	w.number++
	w.takes(anAnchor, account, 1, 0, w.number)
	return w.WriteCount()
}

func (w *writer) writeOne() {
	w.queue().Add(packetBytes)
	w.Written(w.links.Now, []bool{true})
}

func (w *writer) cutBatch() { w.counts.cut(w.links.Now, w.counts.homes[0], &peer.Receipts{}) }

// left returns what a next process would hand in.
func (w *writer) left(lastWrites ...WriteMark) (values []step) {
	next := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	next.KeepCountsIn(w.links.Now, new(slices.Clone(*w.memory)), lastWrites...)
	for _, h := range next.counts.homes {
		for _, t := range h.waiting {
			values = append(values, t.present())
		}
	}
	return values
}

// Bug 954.
func TestAGatewayThatIsKilledJustAfterAWriteLeavesItsCount(t *testing.T) {
	w := newWriter()
	killed := func(when string, packets uint64, lastWrites ...WriteMark) {
		t.Helper()
		var billed uint64
		for _, value := range w.left(lastWrites...) {
			billed = max(billed, value.bytes)
		}
		if billed != packets*packetBytes {
			t.Errorf("a kill %s bills %d bytes for %d packets", when, billed, packets)
		}
	}
	first := w.queue()
	mark := first.Mark(packetBytes)
	killed("before a write", 0)
	killed("as it returns", 1, mark)
	first.Add(packetBytes)
	killed("before its mark is cleared", 1, mark)
	second := w.queue()
	w.Written(w.links.Now, []bool{true})
	w.cutBatch()
	w.counts.endBatch(w.counts.homes[0])
	killed("in a write that a logged batch has overtaken", 2, second.Mark(packetBytes))
	mark = second.Mark(packetBytes)
	w.Written(w.links.Now, []bool{false})
	killed("after a write that failed, with all else logged", 0, mark)
	if s := &w.counts.slate; len(s.free) != int(s.slots()) {
		t.Errorf("%d slots of %d are free", len(s.free), s.slots())
	}
}

// The limit of bug 954. Without io_uring the next process gets no mark. A lane has made three writes of a turn, and is killed in the fourth.
func TestAGatewayWithNoRingLeavesOnlyTheWriteThatItIsKilledInUnbilled(t *testing.T) {
	const queued, written = 10, 3
	w := newWriter()
	var counts []WriteCount
	for range queued {
		counts = append(counts, w.queue())
	}
	for _, count := range counts[:written] {
		count.Add(packetBytes)
	}
	if left := w.left(); len(left) != 1 || left[0].bytes != written*packetBytes {
		t.Errorf("it leaves %+v for %d packets of %d bytes", left, written, packetBytes)
	}
}

// Bug 952.
func TestTheSlateKeepsEachStepWithItsDate(t *testing.T) {
	w := newWriter()
	var carried []mono.Time
	for i := range 10 {
		w.writeOne()
		carried = append(carried, w.links.Now)
		if i == 0 {
			w.cutBatch()
		}
		w.links.Now = w.links.Now.Add(7 * time.Second)
	}
	left := w.left()
	if len(left) != len(carried) {
		t.Fatalf("%d values of %d are left", len(left), len(carried))
	}
	for i, value := range left {
		if late := value.at.Sub(carried[i]); value.bytes != uint64(i+1)*packetBytes || late < 0 || late > time.Second {
			t.Errorf("value %d is %d bytes, and %v late", i, value.bytes, late)
		}
	}
}

func TestManyWaitingTalliesShareABoundOnTheirSteps(t *testing.T) {
	const sessions = 1 << 14
	r := newCountsRig()
	for range 3 * sharedSteps / sessions {
		for i := range uint64(sessions) {
			r.take(session.Account{Session: session.NewID(countsHomes[0], 1+i)}, 1)
		}
		r.now = r.now.Add(stepEvery)
	}
	kept := 0
	for _, tally := range r.tallies {
		kept += len(tally.pastSteps())
	}
	if kept != r.steps || kept > sharedSteps+sessions*fewSteps {
		t.Errorf("%d steps are kept, and %d counted", kept, r.steps)
	}
}
