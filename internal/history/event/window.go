package event

import "baton/internal/base/wire"

// OpenWindow is the usage so far of the UsageWindow that has not ended. Billing may have taken its records out of the ledger,
// so from level 6 a snapshot has it, and a replica that starts from that goes on with the same sums.
type OpenWindow struct {
	Number      uint32
	End         uint64 // the position in the ledger up to which it has summed
	EntryUnixMs int64  // of the last log entry that it has seen
	Partial     bool   // it lacks some records before End
	Used        []Event
}

// Code implements wire.Coder.
func (w *OpenWindow) Code(c *wire.Codec) {
	wire.Int(c, &w.Number)
	wire.Int(c, &w.End)
	wire.Int(c, &w.EntryUnixMs)
	c.Bool(&w.Partial)
	wire.List(c, &w.Used, (*Event).Code)
}
