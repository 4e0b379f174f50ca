package crowd

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
)

const (
	// prefetchFrames is how many frames' state is brought into the cache at a time.
	prefetchFrames    = 128
	prefetchDatagrams = 6
	streamHotBytes    = unsafe.Offsetof(stream{}.times)
)

// prefetcher overlaps the cache misses of a turn, which are most of its cost.
type prefetcher struct {
	senders   []phone.Index
	others    []phone.Index
	addresses []session.Address // of others
}

func (c *Crowd) touchHandsets(phones []phone.Index) {
	for _, p := range phones {
		memory.Prefetch(&c.handsets[p], unsafe.Sizeof(handset{}))
	}
}

// prefetchArrivals readies the phones that a batch is for, and the streams that they hear.
func (c *Crowd) prefetchArrivals(batch []udp.Datagram) {
	receivers := c.beam.PrefetchReceivers(batch)
	c.touchHandsets(receivers)
	for _, p := range receivers {
		if s := c.handsets[p].hears; s != none {
			memory.Prefetch(&c.streams[s], streamHotBytes)
		}
	}
}

// prefetchFarEnd readies the senders of the packets that have reached the far end.
func (c *Crowd) prefetchFarEnd() {
	for i := range c.atGateway {
		a := &c.atGateway[i]
		if from := a.packet.from; a.readable && from >= 0 && int(from) < len(c.handsets) {
			memory.Prefetch(&c.handsets[from], unsafe.Sizeof(handset{}))
		}
		if s := a.packet.stream; a.readable && a.packet.voice && int(s) < len(c.streams) {
			memory.Prefetch(&c.streams[s], streamHotBytes)
		}
	}
}

// prefetchVoice readies both ends of the next frames that are due.
func (c *Crowd) prefetchVoice(until mono.Time) {
	w := &c.prefetcher
	for r, n := c.voice, 0; n < prefetchFrames; n++ {
		s := &c.streams[r.next]
		if r.round.Add(s.phase) > until {
			break
		}
		w.expect(s.from, s.to)
		r.advance(len(c.streams), history.FrameSpacing)
	}
	c.prefetchExpected()
}

// prefetchData readies both ends of these packets.
func (c *Crowd) prefetchData(packets []packet) {
	for i := range packets {
		c.prefetcher.expect(packets[i].from, packets[i].to)
	}
	c.prefetchExpected()
}

func (w *prefetcher) expect(from, to int32) {
	if from != history.Nobody {
		w.senders = append(w.senders, phone.Index(from))
	} else {
		w.others = append(w.others, phone.Index(to))
	}
}

func (c *Crowd) prefetchExpected() {
	w := &c.prefetcher
	c.touchHandsets(w.senders)
	c.touchHandsets(w.others)
	c.beam.PrefetchSenders(w.senders)
	for _, p := range w.others {
		w.addresses = append(w.addresses, c.handsets[p].address)
	}
	c.gateway.PrefetchReceivers(w.addresses)
	w.senders, w.others, w.addresses = w.senders[:0], w.others[:0], w.addresses[:0]
}
