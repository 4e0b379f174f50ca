package sctp

import (
	"net/netip"
	"slices"
)

// A process that is killed sends no ABORT, and an idle gNB would learn of that only from its next heartbeat, 30 s later on Linux.
// So each association's peer and tag are in memory that outlives the process, and the next one aborts them as it starts.
//
//	address(4) UDP port(2) SCTP port(2) the peer's tag(4), or zeros
const (
	slotBytes = 12
	// MemoryBytes is how much of that memory a Listener uses.
	MemoryBytes = maxAssociations * slotBytes
)

func slotIsFree(slot []byte) bool { return be.Uint32(slot[8:]) == 0 }

// abortLeftovers empties the memory. An ABORT that is lost leaves its peer to its heartbeat.
func (e *endpoint) abortLeftovers() {
	for slot := range slices.Chunk(e.memory, slotBytes) {
		if !slotIsFree(slot) {
			way := netip.AddrPortFrom(netip.AddrFrom4([4]byte(slot)), be.Uint16(slot[4:]))
			e.link.send(way, header{e.port, be.Uint16(slot[6:]), be.Uint32(slot[8:])}.packet(chunk{kind: chunkAbort}))
		}
	}
	clear(e.memory)
}

// remember returns the slot to clear when the association ends, or nil if there is no memory. The caller holds e.mu.
func (e *endpoint) remember(a *association) []byte {
	for slot := range slices.Chunk(e.memory, slotBytes) {
		if slotIsFree(slot) {
			copy(slot, a.peer.Addr().AsSlice())
			be.PutUint16(slot[4:], a.way.Load().Port())
			be.PutUint16(slot[6:], a.peer.Port())
			be.PutUint32(slot[8:], a.theirs.tag)
			return slot
		}
	}
	return nil
}
