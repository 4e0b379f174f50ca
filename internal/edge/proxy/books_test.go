package proxy

import (
	"runtime"
	"testing"

	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// Bug 4043. What is allocated stands for the work: the record used to be read and written again for each packet.
func TestATakeoverHandlesEachUnsentPacketOnce(t *testing.T) {
	const packets, serial, quota = 4000, 7, 400 // bytes for each
	s := records.Open(new(records.Heap))
	s.Put(records.Checkpoint, serial, []byte{1})
	var list []byte
	for i := range packets {
		list = AppendDelivery(list, new(Proxy).labelOf(serial<<indexBits, session.Address(i), 100, false))
	}
	s.Put(records.Deliveries, 1, list)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	NoteUnsentTurns(s, true)
	left := NewLeftovers(s)
	for range packets {
		left.Unsent(2, udp.Label{100<<bytesShift | serial, 1})
	}
	left.Keep()
	runtime.ReadMemStats(&after)
	if used := (after.TotalAlloc - before.TotalAlloc) / (2 * packets); used > quota || len(unsentOf(s, serial)) != 2*packets {
		t.Errorf("%d packets are noted, with %d bytes allocated for each", len(unsentOf(s, serial)), used)
	}
}

// Bug 4090. The mesh would refuse such a message each time that it was repeated, and none behind it would be acted on.
func TestNoStateThatIsSentIsTooLongForTheMesh(t *testing.T) {
	p := new(Proxy)
	longest := messages.Append(nil, &prepare{State: p.unlessTooBig(make([]byte, maxStateBytes))})
	if len(longest) < maxStateBytes || len(longest) > mesh.MaxMessage/2 || p.unlessTooBig(make([]byte, maxStateBytes+1)) != nil {
		t.Errorf("the longest request has %d bytes", len(longest))
	}
}
