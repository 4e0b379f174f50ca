package admin

import (
	"math"

	"baton/internal/base/wire"
)

// Hole is a run of positions that a ledger skipped when its home accepted a loss. The records that were lost had the first of them.
type Hole struct {
	From uint64 `json:"from" doc:"The first position that has no record"`
	To   uint64 `json:"to" doc:"The position at which the records go on"`
}

// Holes are a ledger's, in order. Most ledgers have none.
type Holes []Hole

// Code implements wire.Coder.
func (holes *Holes) Code(c *wire.Codec) {
	wire.List(c, (*[]Hole)(holes), func(h *Hole, c *wire.Codec) {
		wire.Int(c, &h.From)
		wire.Int(c, &h.To)
	})
}

// Count returns how many records there have been before a position.
func (holes Holes) Count(position uint64) uint64 {
	count := position
	for _, h := range holes {
		count -= min(max(position, h.From), h.To) - h.From
	}
	return count
}

// Position returns that of the record which has so many before it.
func (holes Holes) Position(count uint64) uint64 {
	for _, h := range holes {
		if count >= h.From {
			count += h.To - h.From
		}
	}
	return count
}

// Past returns the first position from that one on which is in no hole.
func (holes Holes) Past(position uint64) uint64 { return holes.Position(holes.Count(position)) }

// Next returns the first hole that ends after a position. After the last, that is an empty one beyond all records.
func (holes Holes) Next(position uint64) Hole {
	for _, h := range holes {
		if h.To > position {
			return h
		}
	}
	return Hole{math.MaxUint64, math.MaxUint64}
}
