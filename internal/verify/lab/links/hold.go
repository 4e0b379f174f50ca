package links

import (
	"net/netip"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

const (
	pageEntries = 32
	pageBytes   = 11 * udp.MaxPayload
)

// page holds successive datagrams of one link. Their entries lie together, so listing them waits for no datagram's bytes.
type page struct {
	count, used int // of entries and of bytes
	// users counts the datagrams that have not been read, and the link while it still writes here.
	users   int
	of      *hold
	entries [pageEntries]entry
	bytes   [pageBytes]byte
}

type entry struct {
	address          [4]byte // of the sender
	port, start, end uint16
}

// parcel is datagrams that were admitted one after another, lie together in a page, and are due together.
type parcel struct {
	due    mono.Time
	number uint64 // of the last, in the order of admission
	page   *page
	span
}

// span is some of a page's entries.
type span struct{ start, end int32 }

func (p parcel) before(q parcel) bool { return p.due < q.due || p.due == q.due && p.number < q.number }

// hold keeps datagrams until they are due.
type hold struct {
	held      []parcel // a heap, earliest first
	latest    int      // where in held the last parcel was put, which may since have moved
	heldBytes int
	admitted  uint64
	batch     []udp.Datagram
	spare     []*page
	read      []*page // that only the batch still uses
}

// wrap copies a datagram to a link's page, which it replaces if that is full.
func (h *hold) wrap(to **page, from netip.AddrPort, data []byte) parcel {
	if p := *to; p == nil || p.count == pageEntries || p.used+len(data) > pageBytes {
		h.turnPage(to)
	}
	p := *to
	e, start, end := &p.entries[p.count], p.used, p.used+len(data)
	e.address, e.port, e.start, e.end = from.Addr().As4(), from.Port(), uint16(start), uint16(end)
	p.count, p.used, p.users = p.count+1, end, p.users+1
	h.admitted++
	copy(p.bytes[start:], data)
	memory.PrefetchBytes(p.bytes[end:min(end+len(data), pageBytes)]) // the next one's room
	return parcel{number: h.admitted, page: p, span: span{int32(p.count - 1), int32(p.count)}}
}

func (h *hold) turnPage(at **page) {
	if *at != nil {
		h.leave(*at)
	}
	if n := len(h.spare); n > 0 {
		*at, h.spare = h.spare[n-1], h.spare[:n-1]
	} else {
		*at = new(page)
	}
	(*at).count, (*at).used, (*at).users = 0, 0, 1
	(*at).of = h
	h.heldBytes += pageBytes
}

func (h *hold) leave(p *page) {
	p.users--
	if p.users == 0 {
		h.read, h.heldBytes = append(h.read, p), h.heldBytes-pageBytes
	}
}

// next returns when the earliest datagram is due.
func (h *hold) next() mono.Time {
	if len(h.held) == 0 {
		return mono.Never
	}
	return h.held[0].due
}

// take returns a batch of what is due. It is valid until the next call.
func (h *hold) take(now mono.Time) []udp.Datagram {
	h.spare, h.read, h.batch = append(h.spare, h.read...), h.read[:0], h.batch[:0]
	for len(h.batch) < maxBatch && h.next() <= now {
		p := &h.held[0]
		e := &p.page.entries[p.start]
		h.batch = append(h.batch, udp.Datagram{})
		d := &h.batch[len(h.batch)-1]
		d.From = netip.AddrPortFrom(netip.AddrFrom4(e.address), e.port)
		d.Data, d.Waited = p.page.bytes[e.start:e.end:e.end], now.Sub(p.due)
		h.leave(p.page)
		p.start++
		if p.start == p.end {
			h.pop()
		}
	}
	return h.batch
}

// add and pop are written out because container/heap allocates for each element.
func (h *hold) add(p parcel) {
	if h.latest < len(h.held) {
		if last := &h.held[h.latest]; last.number+1 == p.number && last.due == p.due && last.page == p.page {
			last.number, last.end = p.number, p.end
			return
		}
	}
	i := len(h.held)
	h.held = append(h.held, p)
	for ; i > 0 && p.before(h.held[(i-1)/2]); i = (i - 1) / 2 {
		h.held[i] = h.held[(i-1)/2]
	}
	h.held[i], h.latest = p, i
}

func (h *hold) pop() {
	held, n := h.held, len(h.held)-1
	last, i := held[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && held[child+1].before(held[child]) {
			child++
		}
		if last.before(held[child]) {
			break
		}
		held[i] = held[child]
	}
	held[i], h.held = last, held[:n]
}
