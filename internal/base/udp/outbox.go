package udp

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"baton/internal/base/memory"
)

// Memory outlives a process.
type Memory interface {
	// Bytes returns all of it, always at the same address. It is zero where it has never been written.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could.
	Grow() bool
}

// Label is its sender's note on a datagram, for the next process.
type Label [2]uint64

// Lasting is a bit of a Label's first word. It says that its datagram is better late than never.
const Lasting = 1 << 35

// Expires reports whether the datagram is dropped if it has waited too long.
func (l Label) Expires() bool { return l[0] != 0 && l[0]&Lasting == 0 }

// Outbox is a Conn whose datagrams wait for Flush in a Memory. Each is sent once, even if the process is killed: the system call
// that sends one also writes its length there, and the next process sends those that have none.
type Outbox struct {
	*Conn
	memory Memory
	bytes  []byte
	head   *outboxHead
	isNew  bool // it has an entry that its Courier has yet to take
}

// outboxHead begins the memory. Each store to it leaves a state from which the next process can go on.
type outboxHead struct {
	receipts receipts
	// The entries from done to end are in the Conn's batch, or wait for one. Both count from the end of the head.
	done, end uint32
}

// An entry is a header and a datagram. Its run is one more than the place of its message in the Conn's batch, or zero.
//
//	length(2) port(2) address(4) run(2) place in the run(1) unused(5) label(16)
const (
	portAt, addressAt, runAt, ordinalAt, labelAt, entryHeader = 2, 4, 8, 10, 16, 32
	headBytes                                                 = int(unsafe.Sizeof(outboxHead{}))
)

var native = binary.NativeEndian

// NewOutbox takes over a Conn that has nothing queued. It first sends what an earlier process has left, if owed says so. That is asked
// once of each, and then asked is called, before the Memory forgets any. With a nil Memory, or a full one, it leaves nothing to the next.
func NewOutbox(c *Conn, m Memory, owed func(label Label, datagram []byte) bool, asked func()) *Outbox {
	o := &Outbox{Conn: c, memory: m}
	if !o.makeRoom(sendBytes) {
		o.memory, o.bytes = nil, make([]byte, headBytes+sendBytes)
	}
	o.head = (*outboxHead)(unsafe.Pointer(&o.bytes[0]))
	var entries, dropped [][]byte
	for at := o.head.done; at < o.head.end; {
		entry, next := o.entryAt(at)
		run := int(native.Uint16(entry[runAt:]))
		settled := native.Uint16(entry[portAt:]) == 0 || run != 0 && o.head.receipts.sent(run-1, entry[ordinalAt])
		if settled || !owed(labelOf(entry), entry[entryHeader:]) {
			dropped = append(dropped, entry)
		}
		entries, at = append(entries, entry), next
	}
	asked()
	for _, entry := range dropped {
		native.PutUint16(entry[portAt:], 0)
	}
	for _, entry := range entries {
		native.PutUint16(entry[runAt:], 0)
	}
	clear(o.bytes[:unsafe.Sizeof(receipts{})]) // as bytes, since the collector must not see another process's pointers
	c.out.init(&o.head.receipts)
	o.Flush()
	return o
}

func (o *Outbox) makeRoom(bytes int) bool {
	for len(o.bytes) < headBytes+bytes {
		if o.memory == nil || len(o.memory.Bytes()) == len(o.bytes) && !o.memory.Grow() {
			return false
		}
		o.bytes = o.memory.Bytes()
	}
	return true
}

// EmptyOutbox forgets what an earlier process has left in a Memory, which may be nil.
func EmptyOutbox(m Memory) {
	if m != nil && len(m.Bytes()) >= headBytes {
		(*outboxHead)(unsafe.Pointer(&m.Bytes()[0])).set(0, 0)
	}
}

// set changes both ends with one store.
func (h *outboxHead) set(done, end uint32) {
	ends := [2]uint32{done, end}
	atomic.StoreUint64((*uint64)(unsafe.Pointer(&h.done)), *(*uint64)(unsafe.Pointer(&ends)))
}

// spill moves it to the heap, where it leaves nothing to the next process.
func (o *Outbox) spill(bytes int) {
	defer o.courier.exclude()()
	heap, done, end := make([]byte, headBytes+2*bytes), o.head.done, o.head.end
	copy(heap[headBytes:], o.bytes[headBytes:])
	o.head.set(0, 0)
	o.memory, o.bytes, o.head = nil, heap, (*outboxHead)(unsafe.Pointer(&heap[0]))
	o.head.set(done, end)
	o.out.init(&o.head.receipts)
	if o.courier != nil {
		o.courier.moved(0)
	}
}

// rewind copies the unsent entries to the start, if that overwrites none of them, and returns how far they have moved.
func (o *Outbox) rewind() (by uint32) {
	done, end := o.head.done, o.head.end
	if end-done > done {
		return 0
	}
	copy(o.bytes[headBytes:], o.bytes[headBytes+int(done):headBytes+int(end)])
	o.head.set(0, end-done)
	return done
}

func (o *Outbox) entryAt(at uint32) (entry []byte, next uint32) {
	entry = o.bytes[headBytes+int(at):]
	entry = entry[:entryHeader+int(native.Uint16(entry))]
	return entry, at + uint32(len(entry))
}

func labelOf(entry []byte) Label {
	return Label{native.Uint64(entry[labelAt:]), native.Uint64(entry[labelAt+8:])}
}

// Send implements Socket, with the zero Label.
func (o *Outbox) Send(to netip.AddrPort, data []byte) { o.SendLabelled(to, data, Label{}) }

// SendLabelled queues a datagram. It refuses what a Conn does. It sends nothing.
func (o *Outbox) SendLabelled(to netip.AddrPort, data []byte, label Label) {
	if !o.takes(to, data) {
		return
	}
	if need := int(o.head.end) + entryHeader + len(data); !o.makeRoom(need) {
		o.spill(need)
	}
	entry := o.bytes[headBytes+int(o.head.end):]
	native.PutUint16(entry, uint16(len(data)))
	native.PutUint16(entry[portAt:], to.Port())
	*(*[4]byte)(entry[addressAt:]) = to.Addr().As4()
	native.PutUint16(entry[runAt:], 0)
	native.PutUint64(entry[labelAt:], label[0])
	native.PutUint64(entry[labelAt+8:], label[1])
	copy(entry[entryHeader:], data)
	o.head.end, o.isNew = o.head.end+uint32(entryHeader+len(data)), true
	room := entry[entryHeader+len(data):]
	memory.PrefetchBytes(room[:min(len(room), 2*(entryHeader+len(data)))]) // for the next ones
}

// Flush implements Socket.
func (o *Outbox) Flush() {
	if o.courier == nil {
		o.sendUpTo(o.head.end)
		o.Discard()
	}
}

func (o *Outbox) sendUpTo(end uint32) {
	for at := o.head.done; at < end; {
		entry, next := o.entryAt(at)
		if o.flushIfFull(len(entry) - entryHeader) {
			o.head.done = at
		}
		if port := native.Uint16(entry[portAt:]); port != 0 {
			run, ordinal := o.out.queue(netip.AddrPortFrom(netip.AddrFrom4([4]byte(entry[addressAt:])), port), entry[entryHeader:])
			entry[ordinalAt] = byte(ordinal)
			native.PutUint16(entry[runAt:], uint16(run+1))
		}
		at = next
	}
	o.Conn.Flush()
	o.head.done = end
}

// dropLabelled keeps sendUpTo from sending those whose Labels expire, and appends those Labels. It leaves the entries
// of earlier runs, of which the first is that of an entry in no batch.
func (o *Outbox) dropLabelled(dropped []Label, end uint32, leastRun int) []Label {
	for at := o.head.done; at < end; {
		entry, next := o.entryAt(at)
		if label := labelOf(entry); label.Expires() && native.Uint16(entry[portAt:]) != 0 && int(native.Uint16(entry[runAt:])) >= leastRun {
			native.PutUint16(entry[portAt:], 0)
			dropped = append(dropped, label)
		}
		at = next
	}
	return dropped
}

// Discard implements Socket. With a Courier it does nothing.
func (o *Outbox) Discard() {
	if o.courier == nil {
		o.head.set(0, 0)
	}
}
