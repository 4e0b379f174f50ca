package frame

import "baton/internal/model/session"

// Admission is what a Place frame says of the call at its Address.
type Admission uint8

// The things that a Place says.
const (
	Reserve  Admission = iota // the source of a handover asks its target to keep the call a place
	Admitted                  // the sender's shard has a place for the call
	Refused                   // it has none, so the call's voice is not to be sent to it
	Deferred                  // it is the target of the call's handover, and has none yet, so it wants no copies
	Thinned                   // it has one, but its link has room for only a few frames of the first leg
)

// placeFirst is the first byte of a Place. The three bits of a kind were used up, and a Found never has that flag.
const placeFirst = byte(Found) | flagBit

const placeBytes = 6

func (f *Frame) appendPlace(b []byte) []byte {
	return be.AppendUint32(append(b, placeFirst, byte(f.Admission)), uint32(f.Address))
}

// parsePlace reads what follows the first byte.
func (f *Frame) parsePlace(b []byte) bool {
	if len(b) != placeBytes-1 {
		return false
	}
	f.Kind, f.Admission, f.Address = Place, Admission(b[0]), session.Address(be.Uint32(b[1:]))
	return f.Admission <= Thinned
}
