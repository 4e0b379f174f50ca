package frame

import (
	"math"
	"time"

	"baton/internal/model/session"
)

// Admission is what a Place frame says of the call at its Address.
type Admission uint8

// The things that a Place says.
const (
	Reserve  Admission = iota // the source of a handover asks its target to keep the call a place
	Admitted                  // the sender's shard has a place for the call
	Refused                   // it has none, so the call's voice is not to be sent to it
	Deferred                  // it is the target of the call's handover, and has none yet, so it wants no copies
	Thinned                   // it has one, but its link has room for only a few frames of the first leg
	Aged                      // to a sibling, from level 5: it has had one for the frame's Age
)

// Age is a time in units of ageUnit, up to about an hour.
type Age uint16

const ageUnit = 50 * time.Millisecond

// AgeOf returns the Age of a time that is not negative.
func AgeOf(d time.Duration) Age { return Age(min(d/ageUnit, math.MaxUint16)) }

// Duration is the inverse of AgeOf.
func (a Age) Duration() time.Duration { return time.Duration(a) * ageUnit }

// placeFirst is the first byte of a Place. The three bits of a kind were used up, and a Found never has that flag.
const placeFirst = byte(Found) | flagBit

const placeBytes = 6

func (f *Frame) appendPlace(b []byte) []byte {
	b = be.AppendUint32(append(b, placeFirst, byte(f.Admission)), uint32(f.Address))
	if f.Admission == Aged {
		b = be.AppendUint16(b, uint16(f.Age))
	}
	return b
}

// parsePlace reads what follows the first byte.
func (f *Frame) parsePlace(b []byte) bool {
	if len(b) < placeBytes-1 {
		return false
	}
	f.Kind, f.Admission, f.Address = Place, Admission(b[0]), session.Address(be.Uint32(b[1:]))
	age := b[placeBytes-1:]
	if f.Admission == Aged && len(age) == 2 {
		f.Age = Age(be.Uint16(age))
		return true
	}
	return f.Admission < Aged && len(age) == 0
}

// AnyFarEnd is the source of a Full note which says that the call has no place at all. Any other may be of a hop that sheds for a moment.
const AnyFarEnd session.Address = 0
