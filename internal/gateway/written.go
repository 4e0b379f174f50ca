package gateway

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A gateway counts what its interface took. An interface that writes in batches says so later,
// and until then the packet waits here, and so does the answer to any Close that came after it.

// outcome is a packet that has been delivered, or a Close, as far as the count needs it.
type outcome struct {
	p         *phone
	tally     *tally
	arrivedAt mono.Time // of a packet
	far       session.Address
	epoch     session.Epoch
	bytes     uint16 // zero for a Close
	voice     bool
	ims       bool
	exempt    bool        // it adds nothing to the count, and is acknowledged only to show that this node lives
	leg       session.Leg // of a Close
	sent      uint64      // the same
}

// CountWhenWritten says that Deliver only queues a packet, and that Written will follow.
func (g *Gateway) CountWhenWritten() { g.writesLater = true }

// WriteCount returns the count that the write of a packet is to raise. Only Deliver may ask. The count is valid until Written has been told of that packet.
func (g *Gateway) WriteCount() WriteCount { return g.writeCount }

// write delivers a packet, and counts it now or once it has been written.
func (g *Gateway) write(now mono.Time, ip []byte, o *outcome) {
	g.writeCount = WriteCount{}
	if g.writesLater && !o.exempt {
		g.writeCount = g.counts.beginWrite(now, o.tally, o.epoch)
	}
	g.deliver(now, o.epoch, ip)
	g.follow(o)
}

// beginWrite gives a tally a slot, which it keeps until endWrite.
func (c *counts) beginWrite(now mono.Time, t *tally, carried session.Epoch) WriteCount {
	c.keepStep(now, t)
	t.unwritten++
	t.slot = c.slate.write(t.slot, t, step{bytes: t.Taken, epoch: max(t.epoch, carried), at: now})
	if t.slot == 0 {
		return WriteCount{}
	}
	return WriteCount{c.slate.taken(t.slot), markName(t.slot, t.By.Life())}
}

func (c *counts) endWrite(t *tally) {
	t.unwritten--
	if t.unwritten == 0 && !t.waiting {
		c.slate.erase(t.slot)
		t.slot = 0
	}
}

// Written says of each of the next packets that Deliver was given whether the interface took it.
func (g *Gateway) Written(now mono.Time, taken []bool) {
	g.links.Now = now
	done := 0
	for ; done < len(g.unwritten); done++ {
		o := &g.unwritten[done]
		if o.bytes == 0 {
			g.conclude(o)
			continue
		}
		if len(taken) == 0 {
			break
		}
		if taken[0] {
			g.conclude(o)
		}
		if !o.exempt {
			g.counts.endWrite(o.tally)
		}
		taken = taken[1:]
	}
	g.unwritten = append(g.unwritten[:0], g.unwritten[done:]...)
}

// follow concludes an outcome at once, unless it must wait for the interface.
func (g *Gateway) follow(o *outcome) {
	if g.writesLater && o.bytes > 0 || len(g.unwritten) > 0 {
		g.unwritten = append(g.unwritten, *o)
	} else {
		g.conclude(o)
	}
}

// conclude answers a Close, or counts a packet and has both its sender and its home told.
func (g *Gateway) conclude(o *outcome) {
	t := o.tally
	if o.bytes == 0 {
		g.sendAnswer(o.p, o.far, o.leg, t, o.sent)
		return
	}
	t.epoch = max(t.epoch, o.epoch)
	if !o.exempt && o.ims {
		g.counts.raise(g.links.Now, t.imsPart(), uint64(o.bytes))
	}
	if !o.exempt {
		g.counts.raise(g.links.Now, t, uint64(o.bytes))
		g.mirror.counted(o.arrivedAt)
	}
	g.owe(o)
}

// Saved reports whether the homes have logged every byte that has been delivered.
func (g *Gateway) Saved() bool { return len(g.unwritten) == 0 && g.counts.saved() }
