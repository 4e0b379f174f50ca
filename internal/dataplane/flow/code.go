package flow

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// This file codes the ends of flows, so that an edge can hand a UE's to the next edge.

// Coder is the state of one encoding or decoding.
type Coder struct {
	*wire.Codec
	Now   mono.Time
	flows wire.Shared[Flow]
}

// Time codes a time of this machine's clock.
func (c *Coder) Time(t *mono.Time) { mono.Code(c.Codec, c.Now, t) }

// Numbers codes a number of each class.
func (c *Coder) Numbers(n *[frame.Classes]frame.Number) {
	for class := range n {
		wire.Int(c.Codec, &n[class])
	}
}

// Flow codes a pointer to a flow. Pointers that are equal before are equal after.
func (c *Coder) Flow(p **Flow) {
	c.flows.Code(c.Codec, p, func(f *Flow) {
		wire.Int(c.Codec, &f.To)
		wire.Int(c.Codec, &f.Far)
		c.Time(&f.UsedAt)
		c.Numbers(&f.Last)
		wire.Int(c.Codec, &f.Base)
		c.Numbers(&f.Closed)
	})
}

// SomeFlow is Flow for a pointer that may not be nil.
func (c *Coder) SomeFlow(p **Flow) {
	c.Flow(p)
	if *p == nil {
		c.Fail()
	}
}

// Code codes an origin's end. Its ration of Asks begins anew.
func (o *Outbound) Code(c *Coder) {
	wire.Int(c.Codec, &o.base)
	wire.List(c.Codec, &o.flows, func(f **Flow, _ *wire.Codec) { c.SomeFlow(f) })
	wire.List(c.Codec, &o.ways, func(w *way, _ *wire.Codec) { w.code(c) })
	if len(o.flows) > maxFlows || len(o.ways) > maxFlows {
		c.Fail()
	}
}

func (w *way) code(c *Coder) {
	wire.Int(c.Codec, &w.peer)
	c.Flow(&w.flow)
	c.Time(&w.sentAt)
	c.Flow(&w.left)
	c.Bool(&w.standIn)
	c.Time(&w.dataAt)
	wire.List(c.Codec, &w.waiting, func(held *waiting, _ *wire.Codec) {
		c.Time(&held.at)
		c.Bytes((*[]byte)(&held.ip))
		if c.Reading() {
			held.ip = slices.Clone(held.ip)
		}
		if !held.ip.Valid() {
			c.Fail()
		}
	})
}

// Skip leaves out so many numbers of each class in every flow, those yet to begin too. An earlier holder of this end may have used them.
func (o *Outbound) Skip(numbers [frame.Classes]frame.Number) {
	o.base += slices.Max(numbers[:])
	for _, f := range o.flows {
		for class, n := range numbers {
			f.Last[class] += n
		}
	}
}

// Code codes a receiver's end.
func (in *Inbound) Code(c *Coder) {
	wire.Int(c.Codec, &in.Origin)
	wire.Int(c.Codec, &in.Receiver)
	wire.Int(c.Codec, &in.Epoch)
	c.Time(&in.TakenAt)
	for class := range in.windows {
		c.Bool(&in.inherited[class])
		in.windows[class].code(c.Codec)
	}
	c.Numbers(&in.numbers)
	wire.Int(c.Codec, &in.under)
}

func (w *Window) code(c *wire.Codec) {
	wire.Int(c, &w.high)
	wire.Optional(c, &w.long)
	words := w.ring()
	for i := range words {
		missing := ^words[i] // few are, so most words take one byte
		wire.Int(c, &missing)
		words[i] = ^missing
	}
}

// Code codes what has been forgotten.
func (l *Lives) Code(c *wire.Codec) { wire.Int(c, &l.forgotten) }

// Highest returns the highest number taken of each class.
func (in *Inbound) Highest() (highest [frame.Classes]frame.Number) {
	for class := range in.windows {
		highest[class] = in.windows[class].high
	}
	return highest
}

// TakeUpTo counts as taken every number up to what a later copy of this end had reached, under that copy's epoch.
func (in *Inbound) TakeUpTo(now mono.Time, epoch session.Epoch, highest [frame.Classes]frame.Number) {
	in.Epoch, in.TakenAt = max(in.Epoch, epoch), now
	for class, high := range highest {
		if high == 0 {
			continue
		}
		w := in.Window(frame.Class(class))
		w.high = max(w.high, high)
		w.ring().Close(uint64(w.high))
	}
}

// DropHeld drops the packets that have no number yet. Another holder of this end may send them under numbers of its own.
func (o *Outbound) DropHeld() {
	for i := range o.ways {
		o.ways[i].waiting = nil
	}
}
