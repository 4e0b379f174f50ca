package udp

import (
	"net/netip"
	"time"
)

// held is any number of datagrams, which wait for a Courier.
type held struct {
	data  []byte
	parts []heldPart
	since time.Time
}

type heldPart struct {
	to  netip.AddrPort
	end int
}

func (h *held) add(to netip.AddrPort, data []byte) {
	if len(h.parts) == 0 {
		h.since = time.Now()
	}
	h.data = append(h.data, data...)
	h.parts = append(h.parts, heldPart{to, len(h.data)})
}

// sendTo sends them in order, and forgets them.
func (h *held) sendTo(c *Conn) {
	start := 0
	for _, p := range h.parts {
		c.flushIfFull(p.end - start)
		c.out.queue(p.to, h.data[start:p.end])
		start, c.out.queuedAt = p.end, h.since
	}
	c.Flush()
	h.data, h.parts = h.data[:0], h.parts[:0]
}
