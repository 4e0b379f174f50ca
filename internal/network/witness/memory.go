package witness

import (
	"encoding/binary"
	"hash/crc32"

	"baton/internal/base/wire"
)

// A pairing whose witnesses have forgotten it is lost with either member. So a witness keeps its life and its decisions for its node's
// next process. A takeover waits for no disk, so that is shared memory, and a reboot begins a new life.
//
//	checksum:4 length:4 life, and each edge's decisions
const lengthAt, bodyAt = 4, 8

// Memory outlives a process. One process has it at a time.
type Memory interface {
	// Bytes returns all of it.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could.
	Grow() bool
}

func (k *kept) Code(c *wire.Codec) {
	wire.Int(c, &k.life)
	wire.Map(c, &k.edges, func(e **edge, c *wire.Codec) {
		if *e == nil {
			*e = new(edge)
		}
		wire.Int(c, &(*e).decisions)
		for i := range (*e).latest {
			wire.Int(c, &(*e).latest[i].pairing)
			wire.Int(c, &(*e).latest[i].winner)
		}
	})
}

// recall goes on with the last process's life, unless that was killed as it wrote. It precedes the first answer.
func (w *Witness) recall() {
	if w.open == nil {
		return
	}
	if w.memory, w.open = w.open(), nil; w.memory == nil {
		return
	}
	if b := w.memory.Bytes(); len(b) >= bodyAt {
		var last kept
		body := b[bodyAt:][:min(int(binary.BigEndian.Uint32(b[lengthAt:])), len(b)-bodyAt)]
		if binary.BigEndian.Uint32(b) == crc32.ChecksumIEEE(body) && wire.Decode(body, &last) == nil {
			w.kept = last
		}
	}
	w.keep()
}

// keep precedes the answer that tells of a decision. If there is no room, the next process finds nothing.
func (w *Witness) keep() {
	if w.memory == nil {
		return
	}
	b := wire.Append(make([]byte, bodyAt), &w.kept)
	binary.BigEndian.PutUint32(b, crc32.ChecksumIEEE(b[bodyAt:]))
	binary.BigEndian.PutUint32(b[lengthAt:], uint32(len(b)-bodyAt))
	for len(w.memory.Bytes()) < len(b) {
		if !w.memory.Grow() {
			clear(w.memory.Bytes())
			return
		}
	}
	copy(w.memory.Bytes(), b)
}
