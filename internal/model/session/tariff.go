package session

import (
	"slices"
	"strings"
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
	Promised       Promise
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

// Promise is the month in which a tariff's day or zone was last changed, and the latest of its former days. It ends no earlier than that.
type Promise struct {
	Month    Month  `json:"month"`
	RenewsOn uint8  `json:"renews_on"`
	Zone     string `json:"zone"` // or several, with commas between: the day must have begun in them all
}

// Later returns the promise that keeps two for one month. It looks up no zone, so that a log entry may call it.
func (p Promise) Later(other Promise) Promise {
	switch {
	case p.day() < other.day():
		return other
	case p.day() == other.day() && !slices.Contains(p.zones(), other.Zone):
		p.Zone += "," + other.Zone
	}
	return p
}

func (p Promise) zones() []string { return strings.Split(p.Zone, ",") }

// day returns that of the calendar month after p.Month on which that period ends.
func (p Promise) day() int {
	days := time.Date(0, time.Month(p.Month)+3, 0, 0, 0, 0, 0, time.UTC).Day()
	return min(max(int(p.RenewsOn), 1), days)
}

// Code implements wire.Coder.
func (t *Tariff) Code(c *wire.Codec) {
	wire.Int(c, &t.AllowanceBytes)
	wire.Int(c, &t.RenewsOn)
	c.String(&t.Zone)
	wire.Int(c, &t.Promised.Month)
	wire.Int(c, &t.Promised.RenewsOn)
	c.String(&t.Promised.Zone)
	wire.Int(c, &t.SlowedBitsPerS)
	c.Bool(&t.SlowsPrepaid)
	c.Fixed(t.NotifyAt[:])
	wire.Int(c, &t.NotifyBelowBytes)
	wire.Int(c, &t.ClosedAt)
	c.Bool(&t.Deleted)
}

// Month names a period of allowance by the calendar month in which it begins, counted from year 0. Zero is none.
type Month uint16

// MonthAt returns the period that has a time. zone looks up a time zone by its name.
func (t *Tariff) MonthAt(at time.Time, zone func(string) *time.Location) Month {
	p := t.Promised
	lastsIn := func(name string) bool { return monthAt(at.In(zone(name)), p.RenewsOn) == p.Month }
	if p.Month != 0 && slices.ContainsFunc(p.zones(), lastsIn) {
		return p.Month
	}
	return monthAt(at.In(zone(t.Zone)), t.RenewsOn)
}

// monthAt has a month with fewer days than renewsOn renew on its last.
func monthAt(local time.Time, renewsOn uint8) Month {
	year, month, day := local.Date()
	days := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
	if day < min(int(renewsOn), days) {
		month--
	}
	return Month(year*12 + int(month) - 1)
}

func (m Month) String() string {
	return time.Date(0, time.Month(m)+1, 1, 0, 0, 0, 0, time.UTC).Format("2006-01")
}
