package crowd

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
)

// A turn's cache misses would be most of its cost, so each of its loops fetches ahead: see memory.Ahead.
const (
	// How many items apart the links are fetched, where an item takes longer than a miss, and where it is far quicker.
	slowLead, quickLead = 2, 8
	streamHotBytes      = unsafe.Offsetof(stream{}.seen)
)

// prefetch readies what a packet in one direction needs.
func (h *handset) prefetch(uplink bool) {
	if uplink {
		memory.PrefetchPart(h, 0, unsafe.Offsetof(h.down))
	} else {
		memory.PrefetchPart(h, unsafe.Sizeof(h.up), unsafe.Sizeof(*h))
	}
}

// prefetch readies a stream for its next frame, in two links.
func (s *stream) prefetch(link int) {
	if link == 0 {
		memory.Prefetch(s, streamHotBytes)
		return
	}
	memory.PrefetchAll(&s.seen[(s.highest+1)%seenFrames/64])
	memory.PrefetchAll(&s.times[(s.newest+1)%recalled])
}

// prefetchReceiver readies the handset of a phone that a record is for, and then the stream that it hears.
func (c *Crowd) prefetchReceiver(p phone.Index, link int) {
	if h := &c.handsets[p]; link == 0 {
		h.prefetch(false)
	} else if h.hears != none {
		c.streams[h.hears].prefetch(link - 1)
	}
}

// prefetchArrival readies a packet that has reached the far end, and then its sender and its stream.
func (c *Crowd) prefetchArrival(item, link int) {
	a := &c.atGateway[item]
	if link == 0 {
		memory.PrefetchAll(a)
		return
	}
	if from := a.packet.from; link == 1 && from >= 0 && int(from) < len(c.handsets) {
		c.handsets[from].prefetch(true)
	}
	if s := a.packet.stream; a.packet.voice && int(s) < len(c.streams) {
		c.streams[s].prefetch(link - 1)
	}
}

// prefetchDue readies the phone that is to send a packet, or else the handset that it is for.
func (c *Crowd) prefetchDue(item, link int) {
	p := &c.due[item]
	if link == 0 {
		c.handsets[p.phone()].prefetch(p.from != history.Nobody)
	}
	if p.from != history.Nobody {
		c.beam.PrefetchSender(phone.Index(p.from), link)
	}
}
