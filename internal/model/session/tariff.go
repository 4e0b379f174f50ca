package session

import (
	"time"
	_ "time/tzdata" // every node must know each zone that the API has accepted

	"baton/internal/base/wire"
)

// MaxThresholds is how many percentages a Tariff may have.
const MaxThresholds = 4

// Tariff is the part of a plan that only homes need. It came with level 4, and the zero Tariff sells nothing.
type Tariff struct {
	AllowanceBytes uint64 // that each subscriber gets for each month
	RenewsOn       uint8  // the day on whose first midnight a month begins; zero is the 1st
	Zone           string // of that midnight, by its IANA name; empty is UTC
	// SlowedBitsPerS caps the data of a postpaid subscriber that has no allowance or bundle left; zero is no cap.
	SlowedBitsPerS uint64
	// SlowsPrepaid has a prepaid subscriber whose balance is gone go on at that rate too, and not stop.
	SlowsPrepaid bool
	// A home makes a notice when a subscriber has used each of these percentages of its allowance, up to the first zero;
	// and when a prepaid balance falls below NotifyBelowBytes.
	NotifyAt         [MaxThresholds]uint8
	NotifyBelowBytes uint64

	// ClosedAt is the revision of the plans at which this one stopped taking subscribers, on its way to being Deleted; or zero.
	ClosedAt uint64
	Deleted  bool
}

// Code implements wire.Coder.
func (t *Tariff) Code(c *wire.Codec) {
	wire.Int(c, &t.AllowanceBytes)
	wire.Int(c, &t.RenewsOn)
	c.String(&t.Zone)
	wire.Int(c, &t.SlowedBitsPerS)
	c.Bool(&t.SlowsPrepaid)
	c.Fixed(t.NotifyAt[:])
	wire.Int(c, &t.NotifyBelowBytes)
	wire.Int(c, &t.ClosedAt)
	c.Bool(&t.Deleted)
}

// Month names a period of allowance by the calendar month in which it begins, counted from year 0. Zero is none.
type Month uint16

// MonthAt returns the period that has a time, which must be given in the tariff's Zone. A month with fewer days than RenewsOn renews on its last.
func (t *Tariff) MonthAt(local time.Time) Month {
	year, month, day := local.Date()
	days := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
	if day < min(int(t.RenewsOn), days) {
		month--
	}
	return Month(year*12 + int(month) - 1)
}

func (m Month) String() string {
	return time.Date(0, time.Month(m)+1, 1, 0, 0, 0, 0, time.UTC).Format("2006-01")
}
