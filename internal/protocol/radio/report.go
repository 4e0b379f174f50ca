package radio

import (
	"math"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// The most that one message holds. With these, it fits a datagram.
const (
	MaxCounts = 32
	MaxTaken  = 4
)

// Report gives a replica the phone's running counts.
type Report struct {
	Number uint32 // rises with each report
	// Acknowledged is the counter of the last record that the phone has heard from this replica.
	Acknowledged uint32
	// Gaps is how many earlier records it has yet to hear, and would take. Only a prepaid phone says, and only from level 4.
	Gaps uint16
	// Overdue says that the phone has waited long enough for these counts to be saved.
	Overdue bool
	Spent   session.Spend
	Open    Open
	Counts  []session.Count // all that are not known to be saved
	Taken   []Taken
}

// Open is a phone's prepaid uplink that is not known to be taken or lost.
type Open struct {
	Credit   session.Version // that it was paid from
	Bytes    uint64
	ToPhones uint64 // of those
}

// Code implements wire.Coder.
func (m *Report) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	m.codeAcknowledgedAndGaps(c)
	m.codeOpenAndOverdue(c)
	m.Spent.Code(c)
	wire.List(c, &m.Counts, (*session.Count).Code)
	if len(m.Counts) > MaxCounts {
		c.Fail()
	}
	codeTaken(c, &m.Taken)
}

// codeAcknowledgedAndGaps takes one number for both, so that a report with no gaps is as level 3 has it.
func (m *Report) codeAcknowledgedAndGaps(c *wire.Codec) {
	both := uint64(m.Gaps)<<32 | uint64(m.Acknowledged)
	wire.Int(c, &both)
	if both>>32 > math.MaxUint16 {
		c.Fail()
	}
	if c.Reading() {
		m.Gaps, m.Acknowledged = uint16(both>>32), uint32(both)
	}
}

// codeOpenAndOverdue takes one byte for both, where nothing is open. Most reports are of that kind.
func (m *Report) codeOpenAndOverdue(c *wire.Codec) {
	both := m.Open.Bytes << 1
	if m.Overdue {
		both++
	}
	wire.Int(c, &both)
	if c.Reading() {
		m.Open, m.Overdue = Open{Bytes: both >> 1}, both&1 == 1
	}
	if m.Open.Bytes > 0 {
		wire.Int(c, &m.Open.Credit)
		wire.Int(c, &m.Open.ToPhones)
	}
}

// Counted acknowledges a Report: a quorum has it on disk.
type Counted struct{ Report uint32 }

// Code implements wire.Coder.
func (m *Counted) Code(c *wire.Codec) { wire.Int(c, &m.Report) }

// Taken is the latest packets that a phone has of one flow, so that a replica need not send them.
type Taken struct {
	Origin   uint64
	Receiver frame.Incarnation
	Class    frame.Class
	High     frame.Number
	Bits     uint64 // the lowest is for High, and the others for the numbers before it
}

func codeTaken(c *wire.Codec, list *[]Taken) {
	wire.List(c, list, func(t *Taken, c *wire.Codec) {
		wire.Int(c, &t.Origin)
		t.Receiver.Code(c)
		wire.Int(c, &t.Class)
		wire.Int(c, &t.High)
		missing := ^t.Bits // mostly zero, which is short
		wire.Int(c, &missing)
		t.Bits = ^missing
		if t.Class >= frame.Classes {
			c.Fail()
		}
	})
	if len(*list) > MaxTaken {
		c.Fail()
	}
}
