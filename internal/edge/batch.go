package edge

import (
	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// batch is copies of some datagrams. On the way out, From is where each goes.
type batch struct {
	datagrams []udp.Datagram
	bytes     []byte
	lastAt    int       // where the last begins
	since     mono.Time // when the first was added
}

func (b *batch) add(now mono.Time, d udp.Datagram) {
	if len(b.datagrams) == 0 {
		b.since = now
	}
	b.lastAt = len(b.bytes)
	b.write(d.Data)
	memory.PrefetchRoom(b.datagrams, 4, 1)
	b.datagrams = append(b.datagrams, udp.Datagram{})
	last := &b.datagrams[len(b.datagrams)-1] // field by field, since a copy of the whole would wait for the stores that had made it
	last.From, last.Data, last.Waited = d.From, b.bytes[b.lastAt:len(b.bytes):len(b.bytes)], d.Waited-now.Sub(b.since)
}

// lengthen adds to the last datagram.
func (b *batch) lengthen(more []byte) {
	b.write(more)
	b.datagrams[len(b.datagrams)-1].Data = b.bytes[b.lastAt:len(b.bytes):len(b.bytes)]
}

// write asks for later room too, which the processor that read the last batch still has.
func (b *batch) write(data []byte) {
	b.bytes = append(b.bytes, data...)
	memory.PrefetchRoom(b.bytes, 512, len(data))
}

// take returns them all, with their waits until now. They are valid until the next add.
func (b *batch) take(now mono.Time) []udp.Datagram {
	all := b.datagrams
	for i := range all {
		all[i].Waited += now.Sub(b.since)
	}
	b.datagrams, b.bytes = all[:0], b.bytes[:0]
	return all
}
