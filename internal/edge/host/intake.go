package host

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// A system call can return thousands of datagrams, which a starved loop needs a tenth of a second for. Every exchange with a core
// or another edge takes a turn or more, so the loop takes partBytes at a time, and leaves the rest for its next turn.
const partBytes = 48 << 10

// intake is a socket's ordinary queue.
type intake struct {
	socket interface {
		Read(notBefore, until mono.Time) []udp.Datagram
		ReadAt() mono.Time
	}
	unread  []udp.Datagram // of the socket's last batch
	wasFull bool           // that batch may have left some behind
}

// Read returns the next part, which is valid until the next call. It waits only if nothing is left of the last batch.
func (in *intake) Read(notBefore, until mono.Time) []udp.Datagram {
	if len(in.unread) == 0 {
		in.unread = in.socket.Read(notBefore, until)
		in.wasFull = len(in.unread) >= fullBatch
	}
	n := 0
	for bytes := 0; n < len(in.unread) && bytes < partBytes; n++ {
		bytes += len(in.unread[n].Data)
	}
	part := in.unread[:n]
	in.unread = in.unread[n:]
	return part
}

// age adds to a part's waits the time since it left the socket. The process may have been paused meanwhile.
func (in *intake) age(now mono.Time, part []udp.Datagram) {
	since := now.Sub(in.socket.ReadAt())
	for i := range part {
		part[i].Waited += since
	}
}
