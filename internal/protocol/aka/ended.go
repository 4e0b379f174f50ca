package aka

import (
	"encoding/binary"

	"baton/internal/model/session"
)

// A home that has forgotten a session has no key in common with its phone. So it proves that
// the session has ended with the home network's key, to a key of the phone's, as in a SUCI.

// EndedProof is the word of a home, or the phone's expectation of it, that a session has ended. Each gives its own private key and the
// other's public one. It costs one scalar multiplication, and reports false for a key of low order.
func EndedProof(private, peer, phonePublic [32]byte, id session.ID) (proof [tagSize]byte, ok bool) {
	keys, ok := agree(private, peer, phonePublic)
	if !ok {
		return proof, false
	}
	// It is longer than any MSIN, so no SUCI's tag is one.
	return [tagSize]byte(keys.tag(binary.BigEndian.AppendUint64([]byte("ended"), uint64(id)))), true
}
