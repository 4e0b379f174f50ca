package peer

import (
	"baton/internal/base/wire"
)

// SerialsPerBlock is how many serials of NGAP IDs an edge is given at a time.
const SerialsPerBlock = 1 << 16

// AskSerials is an edge's request to the first shard of its own core, for a block of serials that none of its processes has had.
type AskSerials struct {
	Number uint64 // drawn for each request, and the same in its repeats
	Used   uint64 // the last serial that the edge knows it has given out, or zero
}

// Code implements wire.Coder.
func (m *AskSerials) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Used)
}

// Serials answers AskSerials, once the block is in the shard's log.
type Serials struct {
	Number uint64
	After  uint64 // the serial before the block's first. It is never zero.
}

// RandomSerial returns where the serials begin, for a request's number, if neither the edge nor its core knows of any.
func RandomSerial(number uint64) uint64 { return number>>32 + 1 }

// IsRandom reports whether the block begins there.
func (m *Serials) IsRandom() bool { return m.After == RandomSerial(m.Number) }

// Code implements wire.Coder.
func (m *Serials) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.After)
}
