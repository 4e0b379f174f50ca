package aka

import (
	"crypto/sha256"
	"encoding/binary"

	"baton/internal/model/session"
)

// An answer shows that a SIM is under some edge only if no other edge would have put the challenge. So the home marks the RAND of one
// that is to be relayed, and an edge relays no other. AUTN's MAC covers the RAND, so nobody else can mark it.

// markAt leaves a RAND 80 random bits, and 48 of its mark.
const markAt = 10

// MarkRAND returns a random RAND as one that an edge may relay for a challenger.
func MarkRAND(rand [16]byte, challenger, at session.NodeID) [16]byte {
	input := binary.BigEndian.AppendUint64(rand[:markAt:markAt], uint64(challenger)<<32|uint64(at))
	sum := sha256.Sum256(input)
	copy(rand[markAt:], sum[:])
	return rand
}

// IsMarked reports whether MarkRAND has returned a RAND for those edges.
func IsMarked(rand [16]byte, challenger, at session.NodeID) bool {
	return MarkRAND(rand, challenger, at) == rand
}
