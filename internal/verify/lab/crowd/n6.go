package crowd

import (
	"context"
	"encoding/gob"
	"iter"
	"net"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A gateway node on a host of its own reaches its crowd's far ends by a TCP connection, which stands for the data network, 5G's N6.
// It loses nothing, since a gateway bills what it has sent out. remote.go is the crowd's end, and hosted.go the gateway's.
const (
	// beatEvery is the longest that either end says nothing.
	beatEvery = 5 * time.Millisecond
	// queuedBatches outlasts a stall of 15 s. Past that the sender waits.
	queuedBatches = 1 << 14
)

// n6Batch is what one end sends in a turn.
type n6Batch struct {
	SentAt  mono.Time // by the sender's clock, as all its times are
	Echo    mono.Time // of a gateway: the last SentAt that it has had
	Takes   bool      // of a gateway: it runs, and is not stopping
	Packets []n6Packet
	Bytes   []byte // of those, end to end

	receivedAt mono.Time
}

// n6Packet is one packet of a batch. One from a far end has only its Size.
type n6Packet struct {
	Size    int
	At      mono.Time // when the gateway sent it out
	Start   uint32    // which start of the node did
	Carried session.Epoch
}

func (b *n6Batch) add(p n6Packet, ip []byte) {
	p.Size = len(ip)
	b.Packets, b.Bytes = append(b.Packets, p), append(b.Bytes, ip...)
}

func (b *n6Batch) all() iter.Seq2[n6Packet, []byte] {
	return func(yield func(n6Packet, []byte) bool) {
		rest := b.Bytes
		for _, p := range b.Packets {
			if !yield(p, rest[:p.Size]) {
				return
			}
			rest = rest[p.Size:]
		}
	}
}

// n6Link is one end of that connection. Goroutines of its own read and write it, so that a loop never waits for the network.
type n6Link struct {
	filling n6Batch
	sentAt  mono.Time
	out     chan n6Batch
	in      tray[n6Batch]
	taken   []n6Batch
}

// newN6Link calls failed if the connection ends. The connection lasts as long as the process.
func newN6Link(conn net.Conn, failed context.CancelCauseFunc) *n6Link {
	l := &n6Link{out: make(chan n6Batch, queuedBatches)}
	go func() {
		encoder := gob.NewEncoder(conn)
		for b := range l.out {
			if err := encoder.Encode(&b); err != nil {
				failed(err)
			}
		}
	}()
	go func() {
		decoder := gob.NewDecoder(conn)
		for {
			var b n6Batch
			if err := decoder.Decode(&b); err != nil {
				failed(err)
				return
			}
			b.receivedAt = mono.Now()
			l.in.put([]n6Batch{b})
		}
	}()
	return l
}

// send sends what has been added to filling, or a beat if one is due.
func (l *n6Link) send(now mono.Time) {
	b := &l.filling
	if len(b.Packets) == 0 && now.Sub(l.sentAt) < beatEvery {
		return
	}
	b.SentAt, l.sentAt = now, now
	l.out <- *b
	b.Packets, b.Bytes = make([]n6Packet, 0, len(b.Packets)), make([]byte, 0, len(b.Bytes))
}

// receive returns the batches that have come, which are valid until the next call.
func (l *n6Link) receive() []n6Batch {
	l.taken = l.in.take(l.taken)
	return l.taken
}
