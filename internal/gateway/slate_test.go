package gateway

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/dataplane/pathtest"
)

// heapMemory implements Memory.
type heapMemory []byte

func (m *heapMemory) Bytes() []byte { return *m }

func (m *heapMemory) Grow() bool {
	*m = append(*m, make([]byte, slotBytes)...)
	return true
}

func TestAGatewayThatIsKilledJustAfterAWriteLeavesItsCount(t *testing.T) {
	countsLeft := func(toldOfWrite bool) int {
		var memory heapMemory
		killed, next := newRig(pathtest.Gateway.Node(0), pathtest.Topology), newRig(pathtest.Gateway.Node(0), pathtest.Topology)
		killed.KeepCountsIn(killed.links.Now, &memory)
		killed.CountWhenWritten()
		killed.takes(anAnchor, account, 1, 0, 1)
		if toldOfWrite {
			killed.Written(killed.links.Now, []bool{true})
		}
		return next.KeepCountsIn(next.links.Now, &memory)
	}
	if left := countsLeft(true); left != 1 {
		t.Fatalf("a process that has finished its turn leaves %d counts", left)
	}
	var wrong error
	if left := countsLeft(false); left != 1 {
		wrong = fmt.Errorf("a packet has gone out, and %d counts are left", left)
	}
	known.Bug(t, 954, wrong)
}
