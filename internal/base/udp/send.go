package udp

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/memory"

	"baton/internal/base/mono"
)

const (
	sendMessages = 256       // per system call
	sendBytes    = 256 << 10 // per system call
	lookBack     = 32        // runs searched for one to the same receiver
	maxRun       = 44        // datagrams per message: what fits the kernel's 64 KiB
	// Only a process that was stopped in mid-turn holds a datagram this long. What it meant to say may no longer be its to say.
	heldAtMost = time.Second
)

// transmitter gathers datagrams for one sendmmsg. A receiver's successive
// datagrams of one size and mark form a run, which crosses the kernel's stack once (UDP
// GSO). The last datagram of a run may be shorter.
type transmitter struct {
	sendsLate bool
	onStale   func(firstRun int) // or nil. It precedes the dropping of that run and all later ones.

	data     []byte // the copies that Send has made
	count    int
	bytes    int
	queuedAt time.Time // of the first. This clock is read with no system call, at which a process is most likely to be stopped.
	*receipts
	runs [sendMessages]run

	tested   map[pathTest]bool // since testedAt
	testedAt mono.Time

	markOf        func(datagram []byte) Mark // in place of MarkOf, unless it is nil
	sent, refused uint64
}

// receipts are the messages of a batch, in which the kernel notes the length of each that it has sent.
type receipts struct {
	messages [sendMessages]message
	singly   [sendMessages]singles
}

// singles is how far a run has been sent one datagram at a time.
type singles struct {
	last message
	// The first done datagrams have been sent. So have the first tried, if last has a length.
	done, tried uint8
}

// sent reports whether a run's datagram has gone to the kernel.
func (r *receipts) sent(run int, ordinal uint8) bool {
	s := &r.singly[run]
	return r.messages[run].length != 0 || ordinal < s.done || ordinal < s.tried && s.last.length != 0
}

type run struct {
	to        unix.RawSockaddrInet4
	mark      Mark
	marking   unix.Cmsghdr // two control messages follow, each with its payload
	service   int32
	_         [4]byte
	control   unix.Cmsghdr
	size      uint16
	_         [6]byte
	datagrams int
	spans     [maxRun]unix.Iovec // one for each datagram
}

func (t *transmitter) init(in *receipts) {
	t.receipts = in
	for i := range t.runs {
		r, m := &t.runs[i], &t.messages[i]
		r.control.Level, r.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		r.control.SetLen(unix.CmsgLen(2))
		r.marking.Level, r.marking.Type = unix.IPPROTO_IP, unix.IP_TOS
		r.marking.SetLen(unix.CmsgLen(4))
		m.Name, m.Namelen = (*byte)(unsafe.Pointer(&r.to)), unix.SizeofSockaddrInet4
		m.Iov, m.Control = &r.spans[0], (*byte)(unsafe.Pointer(&r.marking))
	}
}

// Send implements Socket. It refuses, and counts, a datagram that is empty,
// longer than MaxPayload or not for an IPv4 address.
func (c *Conn) Send(to netip.AddrPort, data []byte) {
	t := c.out
	if !c.takes(to, data) {
		return
	}
	if c.courier != nil {
		c.held.add(to, data)
		return
	}
	if t.data == nil {
		t.data = make([]byte, 0, sendBytes)
	}
	c.flushIfFull(len(data))
	start := len(t.data)
	t.data = append(t.data, data...)
	memory.PrefetchBytes(t.data[len(t.data):min(len(t.data)+len(data), sendBytes)]) // the next one's room
	t.queue(to, t.data[start:])
}

// flushIfFull precedes queue, and reports whether the batch was.
func (c *Conn) flushIfFull(size int) (flushed bool) {
	t := c.out
	if t.receipts == nil {
		t.init(new(receipts))
	}
	if flushed = t.count == sendMessages || t.bytes+size > sendBytes; flushed {
		c.Flush()
	}
	return flushed
}

func (c *Conn) takes(to netip.AddrPort, data []byte) bool {
	if len(data) == 0 || len(data) > MaxPayload || !to.Addr().Is4() {
		defer c.courier.exclude()()
		c.out.refused++
		return false
	}
	return true
}

// queue adds a datagram, where it lies, to a batch that has room. It returns its run, and its place in that.
func (t *transmitter) queue(to netip.AddrPort, data []byte) (run, ordinal int) {
	if t.count == 0 {
		t.queuedAt = time.Now()
	}
	t.bytes += len(data)
	name := unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapPort(to.Port()), Addr: to.Addr().As4()}
	mark := MarkOf(data)
	if t.markOf != nil {
		mark = t.markOf(data)
	}
	i := t.runFor(name, mark, len(data))
	r, m := &t.runs[i], &t.messages[i]
	r.spans[r.datagrams].Base = &data[0]
	r.spans[r.datagrams].SetLen(len(data))
	r.datagrams++
	m.SetIovlen(r.datagrams)
	m.SetControllen(unix.CmsgSpace(4) + min(r.datagrams-1, 1)*unix.CmsgSpace(2))
	return i, r.datagrams - 1
}

// runFor returns the run that a datagram joins. Only the latest of that receiver and mark can take it, which keeps their order.
func (t *transmitter) runFor(to unix.RawSockaddrInet4, mark Mark, size int) int {
	for i := t.count - 1; i >= max(t.count-lookBack, 0); i-- {
		if r := &t.runs[i]; r.to == to && r.mark == mark {
			if size <= int(r.size) && r.datagrams < maxRun && int(r.spans[r.datagrams-1].Len) == int(r.size) {
				return i
			}
			break
		}
	}
	r := &t.runs[t.count]
	r.to, r.size, r.datagrams = to, uint16(size), 0
	r.mark, r.service = mark, mark.codePoint()<<2
	t.messages[t.count].length, t.singly[t.count].done, t.singly[t.count].tried = 0, 0, 0
	t.count++
	return t.count - 1
}

// Flush implements Socket. What the kernel will not take is dropped and counted.
func (c *Conn) Flush() {
	if c.courier != nil {
		return
	}
	t := c.out
	c.testPaths()
	next := 0
	for next < t.count && !t.stale() {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(c.fd),
			uintptr(unsafe.Pointer(&t.messages[next])), uintptr(t.count-next), 0, 0, 0)
		if errno != 0 {
			c.sendSingly(next, t.runs[next].datagrams)
			next++
			continue
		}
		for end := next + int(n); next < end; next++ {
			t.sent += uint64(t.runs[next].datagrams)
		}
	}
	if next < t.count && t.onStale != nil {
		t.onStale(next)
	}
	c.Discard()
}

// SendLate has Flush send what it has held, however long that was.
func (c *Conn) SendLate() { c.out.sendsLate = true }

// stale precedes each system call that sends.
func (t *transmitter) stale() bool { return !t.sendsLate && time.Since(t.queuedAt) > heldAtMost }

// Discard implements Socket.
func (c *Conn) Discard() {
	if c.courier != nil {
		c.held = held{}
		return
	}
	c.out.count, c.out.bytes, c.out.data = 0, 0, c.out.data[:0]
}

// sendSingly sends the first datagrams of a run one by one. The kernel will
// not segment for a path with a smaller MTU, but it will fragment.
func (c *Conn) sendSingly(run, datagrams int) {
	s := &c.out.singly[run]
	s.last.Msghdr = c.out.messages[run].Msghdr
	s.last.SetIovlen(1)
	s.last.SetControllen(unix.CmsgSpace(4))
	for i := 0; i < datagrams && !c.out.stale(); i++ {
		s.last.Iov, s.last.length = &c.out.runs[run].spans[i], 0
		s.tried++
		_, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(c.fd), uintptr(unsafe.Pointer(&s.last)), 1, 0, 0, 0)
		s.done = s.tried
		if errno == 0 {
			c.out.sent++
		} else {
			c.out.refused++
		}
	}
}
