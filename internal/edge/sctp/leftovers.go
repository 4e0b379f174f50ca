package sctp

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"baton/internal/edge/sctp/assoc"
)

var be = binary.BigEndian

// A process that is killed sends no ABORT, and an idle gNB would learn of that only from its next heartbeat, 30 s later on Linux.
// So each association's peer and tag are in memory that outlives the process, and the next one aborts them as it starts.
//
//	address(4) UDP port(2) SCTP port(2) the peer's tag(4), or zeros
const (
	slotBytes = 12
	// MemoryBytes is how much of that memory a Listener uses.
	MemoryBytes = assoc.MaxAssociations * slotBytes
)

func slotIsFree(slot []byte) bool { return be.Uint32(slot[8:]) == 0 }

// abortLeftovers empties the memory. An ABORT that is lost leaves its peer to its heartbeat.
func (e *endpoint) abortLeftovers() {
	for slot := range slices.Chunk(e.memory, slotBytes) {
		if !slotIsFree(slot) {
			way := netip.AddrPortFrom(netip.AddrFrom4([4]byte(slot)), be.Uint16(slot[4:]))
			e.link.send(way, assoc.AbortPacket(e.port, be.Uint16(slot[6:]), be.Uint32(slot[8:])))
		}
	}
	clear(e.memory)
}

// remember returns the slot to clear when the association ends, or nil if there is no memory. The caller holds e.mu.
func (e *endpoint) remember(a *assoc.Association) []byte {
	for slot := range slices.Chunk(e.memory, slotBytes) {
		if slotIsFree(slot) {
			copy(slot, a.Peer().Addr().AsSlice())
			be.PutUint16(slot[4:], a.Way().Port())
			be.PutUint16(slot[6:], a.Peer().Port())
			be.PutUint32(slot[8:], a.PeerTag())
			return slot
		}
	}
	return nil
}
