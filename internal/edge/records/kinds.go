package records

// Format changes with the coding of any record, and with the layout of the memory. A memory of another format is wiped, and its UEs register again.
const Format = 7

// Kind says what a record is, and so who writes it and what its id means.
type Kind uint8

// The numbers are stored. Each part of the edge has a run of its own.
const (
	// The proxy's, by the serial number of a UE.
	Checkpoint Kind = 1 + iota // of its phone
	ProxyUE                    // what the proxy and the edge know of it
	Counters                   // its usage counters, which change with each packet of data
	Unsent                     // its packets that an earlier process counted, and may not have sent
	Journal                    // a turn's changes to calls' counters, by the number of the first
)

// A pair's are from 8.
const (
	Origin     Kind = 8 + iota // there is one, to show that the records have not been wiped
	Deliveries                 // at a mirror: a turn's packets that may not have been sent, by that turn
	Documents                  // there is one, with the signed files that the edge goes by
	Delivered                  // at a mirror: how many bytes of such a list are known to have been sent, by its turn
	Names                      // the list that pages UEs after a reboot, in parts, for the mirror's disk. From level 7.
)

// The front's are from 16. See sctp/assoc/keep.go.
const (
	SCTPEndpoint    Kind = 16 + iota // its secret, and the last association's number
	SCTPAssociation                  // by its number
	// The rest are by an association's number and a TSN.
	SCTPWritten // a chunk that the peer has yet to acknowledge
	SCTPEarly   // a chunk that has come before an earlier one
	SCTPUnread  // a message that has been acknowledged, and not yet acted on
)

// Those of gNBs and their connections.
const (
	Self        Kind = 32 + iota // what the edge knows of itself. Its id is zero.
	Plan                         // the moves that are near. Likewise.
	Association                  // by its number
	GNB                          // by its ID: what it said when it set up
	Answerer                     // likewise: that it answers on N3, and how far
	Connection                   // by its AMF UE NGAP ID
	Opening                      // a first message that waits, by its number
	Untold                       // a UE that is searched for, by its 5G-TMSI
	Dismissed                    // an idle UE that has yet to hear of its session's end, likewise
	Held                         // the packet for which a UE is paged, by the proxy's serial number of that UE
	Dormant                      // the checkpoint of a UE that another edge has, by its session
)

// Those of handovers are from 48.
const (
	EdgeChannel   Kind = 48 + iota // how far the messages to and from another edge have got, by that edge
	EdgeMessage                    // one that it has yet to acknowledge, in the order of sending
	Verdicts                       // the one that a UE is owed and the one that it owes, by its serial number
	Uptime                         // there is one, with when the edge last ran while calls were due
	Request                        // for a handover to this edge, while it waits for its turn, by its session
	BufferChannel                  // as EdgeChannel, for the packets that gNBs had buffered. It is of level 7.
	BufferMessage                  // as EdgeMessage, likewise
)

// Those of NAS procedures and N3 paths are from 64.
const (
	FormerTunnel Kind = 64 + iota // a closed one, whose last packets its gNB may yet refuse, in the order of closing
)

// LastSerial is the proxy's last serial number, once those have come round. Its id is zero.
const LastSerial Kind = 80

// Beginning is the edges that may have yet to hear that this one has begun afresh, from level 7. Its id is zero.
const Beginning Kind = 81

// LabNote is what an edge in the lab has lately told its crowds, in the order of telling.
const LabNote Kind = 96

// kinds is one more than the highest Kind that there can be.
const kinds = 128
