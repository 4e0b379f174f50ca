package session

import (
	"cmp"

	"baton/internal/base/wire"
)

// Holder identifies one of the subscribers that an IMSI has been given to in turn. An IMSI's epochs only rise, through deletions,
// changes of home and restores, so whatever happened under an epoch below FirstEpoch was an earlier holder's.
// A subscriber that was created below level 6 has the zero Holder.
type Holder struct {
	FirstEpoch    Epoch
	CreatedUnixMs int64
}

// OrLater returns whichever of two holders of an IMSI had it last.
func (h Holder) OrLater(other Holder) Holder {
	if cmp.Or(cmp.Compare(other.FirstEpoch, h.FirstEpoch), cmp.Compare(other.CreatedUnixMs, h.CreatedUnixMs)) > 0 {
		return other
	}
	return h
}

// Known reports whether h is not the zero Holder.
func (h Holder) Known() bool { return h.FirstEpoch != 0 }

// Code implements wire.Coder.
func (h *Holder) Code(c *wire.Codec) {
	wire.Int(c, &h.FirstEpoch)
	wire.Int(c, &h.CreatedUnixMs)
}
