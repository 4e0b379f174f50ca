package udp

import (
	"math"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
)

// An Outbox that is never empty goes back to the start of its memory when it has got to outboxRestartsAt, and its courier is idle.
// At outboxWaitsAt it waits for that.
const outboxRestartsAt, outboxWaitsAt = 1 << 20, 8 << 20

// Courier keeps what a loop's turns send until each may leave, and makes the system calls on another goroutine. It sends a turn's
// datagrams of an Outbox, and then those of a Conn. The Outbox's promise through a kill still holds.
//
// While they have a Courier, both sockets only queue: their Flush does nothing. Only the loop may call Take and Close.
type Courier struct {
	outbox *Outbox
	conn   *Conn
	bell   chan struct{}

	queueing     sync.Mutex // guards these four. It is taken after sending.
	queue, spare []*load
	departures   Departures
	expired      []Label

	expiresAt mono.Time // of the next load, or zero

	sending sync.Mutex // guards the rest, and the sockets' batches
	first   Outbox     // a view of outbox, with the same memory and batch
	second  Conn       // and one of conn
	sent    piece
}

// load is one turn's.
type load struct {
	turn      uint64
	bytes     []byte // the outbox's,
	upTo      uint32 // and the end of its entries
	held      held
	readAt    mono.Time
	takenAt   mono.Time
	expiresAt mono.Time
	then      func()
	stopped   bool // its Witness has been shown the first that is unsent
}

// NewCourier starts a Courier. Close it before the sockets.
func NewCourier(o *Outbox, c *Conn) *Courier {
	k := &Courier{outbox: o, conn: c, bell: make(chan struct{}, 1)}
	k.first = Outbox{Conn: &Conn{fd: o.fd, out: o.out}, head: o.head}
	k.second.fd, k.second.out = c.fd, c.out
	o.courier, c.courier = k, k
	o.out.onStale = func(firstRun int) { k.expire(firstRun + 1) }
	go func() {
		for range k.bell {
			k.Finish()
		}
	}()
	return k
}

// Take ends a turn, takes what the sockets have queued, and reports whether there was any. It calls then, which may be nil, once that has been sent.
func (k *Courier) Take(turn uint64, then func()) (some bool) {
	some, k.outbox.isNew = k.outbox.isNew || len(k.conn.held.parts) > 0, false
	k.rewind()
	k.queueing.Lock()
	defer k.queueing.Unlock()
	var l *load
	if n := len(k.spare); n > 0 {
		l, k.spare = k.spare[n-1], k.spare[:n-1]
	} else {
		l = new(load)
	}
	l.turn, l.bytes, l.upTo, l.readAt, l.then = turn, k.outbox.bytes, k.outbox.head.end, k.outbox.in.readAt, then
	l.takenAt, l.expiresAt = mono.Now(), k.expiresAt
	l.held, k.conn.held = k.conn.held, l.held
	k.queue = append(k.queue, l)
	return some
}

// rewind moves the outbox's unsent entries to its start.
func (k *Courier) rewind() {
	switch end := k.outbox.head.end; {
	case end >= outboxWaitsAt:
		k.sending.Lock()
	case end < outboxRestartsAt || !k.sending.TryLock():
		return
	}
	defer k.sending.Unlock()
	k.moved(k.outbox.rewind())
}

// moved follows a move of the outbox's entries, so far back or to other memory. The caller holds sending.
func (k *Courier) moved(by uint32) {
	k.queueing.Lock()
	defer k.queueing.Unlock()
	k.first.head = k.outbox.head
	for _, l := range k.queue {
		l.bytes, l.upTo = k.outbox.bytes, l.upTo-by
	}
}

// Witness is told how far a turn's datagrams of an Outbox have got.
type Witness interface {
	// Next is shown the label of each, and reports whether all before it must go first. Leaving then follows.
	Next(Label) (waits bool)
	// Leaving reports whether the rest may go now. Otherwise that waits for the next SendNext.
	Leaving(turn uint64) (goesOn bool)
	// Expired says that so many have been dropped: see ExpireAt.
	Expired(turn uint64, datagrams int)
	// Left follows the last, ahead of the Conn's.
	Left(turn uint64)
}

// SendNext sends the oldest turn's datagrams, unless that is later than a turn, and reports whether it has sent them all. w may be nil.
func (k *Courier) SendNext(upTo uint64, w Witness) bool {
	k.sending.Lock()
	defer k.sending.Unlock()
	l := k.next(upTo)
	if l == nil {
		return false
	}
	k.first.bytes, k.first.in.readAt, k.second.in.readAt = l.bytes, l.readAt, l.readAt
	for at := k.first.head.done; w != nil && at < l.upTo; {
		entry, next := k.first.entryAt(at)
		if !l.stopped && w.Next(labelOf(entry)) {
			k.sendUpTo(l, at, w)
			if l.stopped = !w.Leaving(l.turn); l.stopped {
				return false
			}
		}
		at, l.stopped = next, false
	}
	k.sendUpTo(l, l.upTo, w)
	if w != nil {
		w.Left(l.turn)
	}
	k.noteDeparture(l)
	l.held.sendTo(&k.second)
	if l.then != nil {
		l.then()
	}
	k.queueing.Lock()
	defer k.queueing.Unlock()
	l.then, l.stopped = nil, false
	k.queue, k.spare = slices.Delete(k.queue, 0, 1), append(k.spare, l)
	return true
}

// ExpireAt says until when the next turn that is taken may send those datagrams of the Outbox whose Labels do not begin with zero.
func (k *Courier) ExpireAt(at mono.Time) { k.expiresAt = at }

// Expired returns the Labels of those that have been dropped since the last call. Each is there before any later datagram has left.
func (k *Courier) Expired() []Label {
	k.queueing.Lock()
	defer k.queueing.Unlock()
	all := k.expired
	k.expired = nil
	return all
}

// sendUpTo also tells of those that the socket drops, if a pause comes between the look at the time and its system call.
func (k *Courier) sendUpTo(l *load, end uint32, w Witness) {
	k.sent = piece{l.turn, end, w}
	if l.expiresAt != 0 && k.first.head.done < end && mono.Now() >= l.expiresAt {
		k.expire(0)
	}
	k.first.sendUpTo(end)
}

// piece is the part of a load that is being sent.
type piece struct {
	turn    uint64
	end     uint32
	witness Witness // or nil
}

// expire drops the piece's labelled datagrams whose runs are at least so high: see dropLabelled.
func (k *Courier) expire(leastRun int) {
	k.queueing.Lock()
	before := len(k.expired)
	k.expired = k.first.dropLabelled(k.expired, k.sent.end, leastRun)
	dropped := len(k.expired) - before
	k.queueing.Unlock()
	if dropped > 0 && k.sent.witness != nil {
		k.sent.witness.Expired(k.sent.turn, dropped)
	}
}

// noteDeparture precedes the system call, so that a pause never makes a datagram seem to have left later than it did.
func (k *Courier) noteDeparture(l *load) {
	if len(l.held.parts) > 0 {
		k.queueing.Lock()
		defer k.queueing.Unlock()
		k.departures.Note(l.takenAt, mono.Now())
	}
}

// HeldFor is that of the Conn's Departures.
func (k *Courier) HeldFor(queuedAt mono.Time) time.Duration {
	k.queueing.Lock()
	defer k.queueing.Unlock()
	return k.departures.HeldFor(queuedAt)
}

// Steady is that of the Conn's Departures.
func (k *Courier) Steady() (since, until mono.Time) {
	k.queueing.Lock()
	defer k.queueing.Unlock()
	return k.departures.Steady()
}

func (k *Courier) next(upTo uint64) *load {
	k.queueing.Lock()
	defer k.queueing.Unlock()
	if len(k.queue) == 0 || k.queue[0].turn > upTo {
		return nil
	}
	return k.queue[0]
}

// Wake has its own goroutine call Finish.
func (k *Courier) Wake() {
	select {
	case k.bell <- struct{}{}:
	default:
	}
}

// Finish returns once every turn that it has taken has been sent.
func (k *Courier) Finish() {
	for k.SendNext(math.MaxUint64, nil) {
	}
}

// Close ends its goroutine, and gives the sockets back. What it has not sent stays in the Outbox's memory. It reports whether there was any.
func (k *Courier) Close() (unsent bool) {
	close(k.bell)
	k.sending.Lock()
	defer k.sending.Unlock()
	k.queueing.Lock()
	defer k.queueing.Unlock()
	unsent, k.queue = len(k.queue) > 0, nil
	k.outbox.courier, k.conn.courier, k.conn.held, k.outbox.out.onStale = nil, nil, held{}, nil
	return unsent
}

// exclude keeps it from sending, until the function that it returns is called. k may be nil.
func (k *Courier) exclude() (done func()) {
	if k == nil {
		return func() {}
	}
	k.sending.Lock()
	return k.sending.Unlock
}
