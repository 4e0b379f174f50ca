package records

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// Clock translates between this machine's monotonic clock and the one in the records, which goes on through a takeover.
// It is how far the latter is ahead. Zero and mono.Never stay as they are.
type Clock int64

// Time is a time as a record has it.
type Time int64

// Keep returns a time of this machine's for a record.
func (c Clock) Keep(t mono.Time) Time {
	if t == 0 || t == mono.Never {
		return Time(t)
	}
	return Time(max(t+mono.Time(c), 1))
}

// Recall is the inverse of Keep. A time from before this machine started becomes the earliest that it has.
func (c Clock) Recall(t Time) mono.Time { return mono.Time((-c).Keep(mono.Time(t))) }

// Code writes a time into a record, or reads it back.
func (c Clock) Code(codec *wire.Codec, t *mono.Time) {
	kept := c.Keep(*t)
	wire.Int(codec, &kept)
	if codec.Reading() {
		*t = c.Recall(kept)
	}
}

// Clock returns the one for these records. It does not change while the edge serves.
func (s *Store) Clock() Clock { return Clock(s.front.word(clockAt)) }

// SetClock is for a mirror, which learns it from the active member.
func (s *Store) SetClock(c Clock) { s.publish(clockAt, uint64(c)) }
