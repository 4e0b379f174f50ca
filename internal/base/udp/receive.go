package udp

import (
	"encoding/binary"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
)

const (
	receiveMessages = 64       // per system call
	messageBytes    = 64 << 10 // a message may hold a whole run of datagrams (UDP GRO)
	// slotBytes staggers the buffers, whose beginnings would otherwise share cache sets.
	slotBytes = messageBytes + 1600
)

var wallClock = time.Now // a test sets it

// receiver holds the buffers of one recvmmsg. Most of their pages are never touched.
type receiver struct {
	data []byte
	*headers
	batch []Datagram
	ages
	backlog bool // the last batch was full
	sparse  bool // the last wait outlasted notBefore

	received  uint64
	overflows uint32
}

// headers is what the kernel is told of the buffers, and says of what it has put there.
type headers struct {
	messages [receiveMessages]message
	slots    [receiveMessages]slot
}

type slot struct {
	from    unix.RawSockaddrInet4
	span    unix.Iovec
	control [96]byte
}

// init maps the buffers outside Go's heap, whose huge pages would make them all resident.
func (r *receiver) init() {
	data, err := unix.Mmap(-1, 0, receiveMessages*slotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		_ = unix.Madvise(data, unix.MADV_NOHUGEPAGE) // only advice
		runtime.AddCleanup(r, func(data []byte) { _ = unix.Munmap(data) }, data)
	} else {
		data = make([]byte, receiveMessages*slotBytes)
	}
	r.place(new(headers), data)
}

func (r *receiver) place(h *headers, data []byte) {
	r.headers, r.data = h, data
	for i := range r.slots {
		s, m := &r.slots[i], &r.messages[i]
		s.span.Base = &r.data[i*slotBytes]
		s.span.SetLen(messageBytes)
		m.Name, m.Namelen = (*byte)(unsafe.Pointer(&s.from)), unix.SizeofSockaddrInet4
		m.Iov, m.Control = &s.span, &s.control[0]
		m.SetIovlen(1)
		m.SetControllen(len(s.control))
	}
}

// Read implements Socket.
func (c *Conn) Read(notBefore, until mono.Time) []Datagram {
	if !c.in.backlog && !c.priority.backlog {
		if c.in.sparse && until > notBefore && c.fd >= 0 {
			// Sleeping to notBefore first would probably cost a wake-up for nothing.
			c.poll(true, until)
			c.in.sparse = mono.Now() >= notBefore
		}
		c.sleep(notBefore)
	}
	for {
		woken := c.woken.Swap(false)
		if len(c.in.receive(c.fd)) > 0 || woken || c.priority.backlog || c.fd < 0 || !c.poll(true, until) {
			return c.in.batch
		}
		c.in.sparse = true
	}
}

// Backlog reports whether the last Read probably left datagrams waiting.
func (c *Conn) Backlog() bool { return c.in.backlog }

// ReadAt returns the time up to which the last Read counted Datagram.Waited.
func (c *Conn) ReadAt() mono.Time { return c.in.readAt }

func (r *receiver) receive(fd int) []Datagram {
	if r.data == nil { // a socket that is never read costs no memory
		r.init()
	}
	r.batch, r.backlog = r.batch[:0], false
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd),
		uintptr(unsafe.Pointer(&r.messages[0])), receiveMessages, 0, 0, 0)
	if errno != 0 {
		return r.batch
	}
	r.backlog = n == receiveMessages
	lastRead := r.readAt
	now := mono.Now() // before the wall clock, or a pause between the two would be in no datagram's wait
	r.read(now, wallClock().UnixNano())
	for i := range int(n) {
		s, m := &r.slots[i], &r.messages[i]
		size, arrivedUnixNs := r.parse(s.control[:m.Controllen])
		waited := r.waited(arrivedUnixNs)
		m.SetControllen(len(s.control))
		from := addressOf(&s.from)
		for rest := r.data[i*slotBytes:][:m.length]; len(rest) > 0; {
			end := min(size, len(rest))
			r.batch = append(r.batch, Datagram{from, rest[:end:end], waited})
			rest = rest[end:]
		}
	}
	if !r.backlog {
		r.emptyBy = lastRead
	}
	r.received += uint64(len(r.batch))
	return r.batch
}

// parse reads what the kernel says about a message: the size of its datagrams and when it came.
func (r *receiver) parse(control []byte) (size int, arrivedUnixNs int64) {
	size = messageBytes
	for len(control) >= unix.SizeofCmsghdr {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
		value := control[unix.CmsgLen(0):header.Len]
		switch header.Type {
		case unix.UDP_GRO:
			size = int(binary.NativeEndian.Uint32(value))
		case unix.SO_RXQ_OVFL:
			r.overflows = binary.NativeEndian.Uint32(value)
		case unix.SO_TIMESTAMPNS_NEW:
			arrivedUnixNs = int64(binary.NativeEndian.Uint64(value)*1e9 + binary.NativeEndian.Uint64(value[8:]))
		}
		control = control[min(unix.CmsgSpace(len(value)), len(control)):]
	}
	return size, arrivedUnixNs
}
