package udp

import "sync"

// outboxRestartsAt is how far an Outbox that is never empty advances through its memory. It is then flushed in place.
const outboxRestartsAt = 2 << 20

// Courier makes the system calls of a loop's turn on another goroutine, while the loop takes its next turn. It sends an Outbox's
// datagrams and then a Conn's, in the order that their Flush would, and the Outbox's promise through a kill still holds.
//
// It has one turn's datagrams at most. If it has not begun when the loop needs them gone, the loop sends them itself,
// so the loop never waits for a processor to be free. Only the loop may call its methods, but for Finish.
type Courier struct {
	outbox *Outbox
	conn   *Conn
	bell   chan struct{}

	sending sync.Mutex // guards the rest
	loaded  bool
	first   Outbox // a view of outbox, with the same memory and batch
	upTo    uint32 // the end of its entries that are to be sent
	second  Conn   // has conn's socket, and trades batches with it
}

// NewCourier starts a Courier. Close it before the sockets.
func NewCourier(o *Outbox, c *Conn) *Courier {
	k := &Courier{outbox: o, conn: c, bell: make(chan struct{}, 1)}
	k.first = Outbox{Conn: &Conn{fd: o.fd, out: o.out}, head: o.head}
	k.second.fd, k.second.out = c.fd, &transmitter{markOf: c.out.markOf}
	o.courier, c.courier = k, k
	go func() {
		for range k.bell {
			k.Finish()
		}
	}()
	return k
}

// Take takes what the sockets have queued, in place of their Flush. Wake must follow.
func (k *Courier) Take() {
	k.Finish()
	if k.outbox.head.done >= outboxRestartsAt {
		k.outbox.Flush()
	}
	k.sending.Lock()
	defer k.sending.Unlock()
	k.loaded, k.upTo, k.first.bytes, k.first.head = true, k.outbox.head.end, k.outbox.bytes, k.outbox.head
	k.first.in.readAt, k.second.in.readAt = k.outbox.in.readAt, k.conn.in.readAt
	k.second.out, k.conn.out = k.conn.out, k.second.out
}

// Wake has it send what it has taken.
func (k *Courier) Wake() {
	select {
	case k.bell <- struct{}{}:
	default:
	}
}

// Finish returns once what was taken has been sent. k may be nil.
func (k *Courier) Finish() {
	if k == nil {
		return
	}
	k.sending.Lock()
	defer k.sending.Unlock()
	if k.loaded {
		k.first.sendUpTo(k.upTo)
		k.second.Flush()
		k.loaded = false
	}
}

// Close sends what it has taken, and ends its goroutine.
func (k *Courier) Close() {
	k.Finish()
	close(k.bell)
}

// counted returns the batches that have a socket's counts. k may be nil.
func (k *Courier) counted(c *Conn) []*transmitter {
	k.Finish()
	if k != nil && c == k.conn {
		return []*transmitter{c.out, k.second.out}
	}
	return []*transmitter{c.out}
}
