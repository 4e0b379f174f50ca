package assoc

import "net/netip"

// A peer gives an association up after some retransmissions in a row, which with short timers takes 5 s. It probes the path meanwhile,
// and counts anew at each HEARTBEAT ACK (clause 8.3). A process with no records can send those, since they acknowledge no DATA.

// A list of tags has an entry for each path of each association: the endpoint's tag, the peer's, and the path's IPv4 address.
const tagEntryBytes = 12

// AppendTags appends what AnswerHeartbeat needs.
func (e *Endpoint) AppendTags(list []byte) []byte {
	for _, a := range e.associations {
		for _, path := range a.paths {
			list = append(be.AppendUint32(be.AppendUint32(list, a.own.tag), a.theirs.tag), path.Addr().AsSlice()...)
		}
	}
	return list
}

// AnswerHeartbeat returns the answer to a packet, if that has a HEARTBEAT of an association in the list, and otherwise nil.
func AnswerHeartbeat(list []byte, way netip.AddrPort, packet []byte) []byte {
	h, chunks, ok := parse(packet)
	for ; ok && len(list) >= tagEntryBytes; list = list[tagEntryBytes:] {
		if be.Uint32(list) != h.tag || netip.AddrFrom4([4]byte(list[8:])) != way.Addr() {
			continue
		}
		for _, c := range chunks {
			if c.kind == chunkHeartbeat {
				return h.reply(be.Uint32(list[4:])).packet(chunk{kind: chunkHeartbeatAck, value: c.value})
			}
		}
	}
	return nil
}
