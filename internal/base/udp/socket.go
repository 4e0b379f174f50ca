// Package udp is the seam between Baton and the network: a batched datagram
// socket, driven by one goroutine.
package udp

import (
	"net/netip"
	"time"

	"baton/internal/base/mono"
)

// MaxPayload is the largest datagram that fits a 1,450-byte IPv4 path, such as an overlay on Ethernet.
const MaxPayload = 1422

// MaxPadding is the most that a full datagram is lengthened by. A receiver's
// datagrams cross the kernel together, at a third of the cost, only while they have one size.
const MaxPadding = 160

// The high four bits of a datagram's first byte name its protocol, and the low
// four that protocol's format version.
const (
	ProtocolMask  = 0xf0
	ProtocolRadio = 0x10
	ProtocolMesh  = 0x20
	// These two are for the members of an edge.
	ProtocolWitness = 0x30
	ProtocolPair    = 0x40
)

// Datagram is one received datagram.
type Datagram struct {
	From netip.AddrPort
	Data []byte
	// Waited is how long before Read returned it the datagram arrived.
	Waited time.Duration
}

// Sender queues datagrams. Send copies data and never blocks; delivery is not promised.
type Sender interface {
	Send(to netip.AddrPort, data []byte)
}

// Socket sends and receives in batches. Only Wake may be called from another goroutine.
type Socket interface {
	Sender
	// Flush transmits what Send has queued.
	Flush()
	// Discard drops what Send has queued.
	Discard()
	// Read returns what has arrived, in a bounded batch that the caller may
	// modify and that is valid until the next Read. Unless a backlog is waiting,
	// it does not return before notBefore, so that traffic gathers into bundles.
	// It returns by until, or after a Wake, even with nothing.
	Read(notBefore, until mono.Time) []Datagram
	// Wake makes the current or next Read return once notBefore has passed.
	Wake()
	Close() error
}
