package proxy

import (
	"baton/internal/base/table"
	"baton/internal/base/udp"
)

// A member can die between sending packets and telling its mirror so, and its successor then takes them off the bill. A late turn
// carries a backlog, so a turn leaves in pieces, and the mirror is told after each. Most turns are one piece.

// dataPerPiece is how many packets of one UE a piece may have, beside one voice frame. Fewer would break up a download's runs.
const dataPerPiece = 32

// A Pieces begins afresh once it has seen so many UEs.
const mostInPieces = 1 << 16

// Pieces divides one turn's datagrams for N3. The zero value is ready for the first.
type Pieces struct {
	// By UE and class: the number of the last piece that had any, times piecePlace, and how many that had.
	packets       table.Table[uint64, uint64]
	piece         uint64 // the present one's number, times that too
	listed, start int    // bytes of the turn's list for the mirror: so far, and before that piece
}

const piecePlace = 2 * dataPerPiece

// Begins takes the label of each datagram in turn, and reports whether that begins another piece.
func (s *Pieces) Begins(label udp.Label) (begins bool) {
	if label[0] == 0 {
		return false
	}
	packets := s.packets.At(label[0]&(laneLabel|voiceLabel|(1<<32-1)) + 1)
	has := *packets - min(*packets, s.piece)
	if begins = has == dataPerPiece || has > 0 && label[0]&voiceLabel != 0; begins {
		has, s.start, s.piece = 0, s.listed, s.piece+piecePlace
	}
	*packets, s.listed = s.piece+has+1, s.listed+deliveryBytes
	return begins
}

// Before returns how much of the turn's list for the mirror precedes the present piece.
func (s *Pieces) Before() (bytes int) { return s.start }

// Reset follows a turn's last datagram.
func (s *Pieces) Reset() {
	if s.listed > 0 && s.packets.Len() > mostInPieces {
		*s = Pieces{}
	}
	s.listed, s.start, s.piece = 0, 0, s.piece+piecePlace
}
