package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A core stages a phone's handovers by its cell, and its home records them there. So a phone that has changed cell says so, and says so
// again to each later core, whose grant may be older than the change. Its repeats make good a lost signal, and two that have crossed.
const (
	firstRelocateRepeat = time.Second
	lastRelocateRepeat  = time.Minute
)

// relocation is nil until a phone has changed cell.
type relocation struct {
	under  session.Epoch // that the repeats are for
	tellAt mono.Time
	repeat time.Duration
}

// Relocate is Locate for a phone that travels, and also tells its core.
func (b *Beam) Relocate(now mono.Time, i Index, cell session.Cell) {
	p := b.at(now, i)
	p.cell, p.relocation = cell, &relocation{}
	p.wake(now)
}

// stepRelocation is a step of a phone that is served.
func (p *phone) stepRelocation() {
	r := p.relocation
	if r == nil {
		return
	}
	if r.under != p.epoch {
		*r = relocation{p.epoch, p.now, firstRelocateRepeat}
	}
	if p.now >= r.tellAt {
		p.signal(p.node, &radio.Relocate{Cell: p.cell})
		r.tellAt, r.repeat = p.now.Add(r.repeat), min(2*r.repeat, lastRelocateRepeat)
	}
	p.wake(r.tellAt)
}
