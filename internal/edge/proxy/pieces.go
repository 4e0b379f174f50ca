package proxy

import "baton/internal/base/udp"

// A member can die between sending packets and telling its mirror so, and its successor then takes them off the bill. A late turn
// carries a backlog, so a turn leaves in pieces, and the mirror is told after each. Most turns are one piece.

// dataPerPiece is how many packets of one UE a piece may have, beside one voice frame. Fewer would break up a download's runs.
const dataPerPiece = 32

// Pieces divides one turn's datagrams for N3. The zero value is ready for the first.
type Pieces struct {
	packets       map[uint64]uint8 // in the present piece, by UE and class
	listed, start int              // bytes of the turn's list for the mirror: so far, and before that piece
}

// Begins takes the label of each datagram in turn, and reports whether that begins another piece.
func (s *Pieces) Begins(label udp.Label) (begins bool) {
	if label[0] == 0 {
		return false
	}
	if s.packets == nil {
		s.packets = map[uint64]uint8{}
	}
	key := label[0] & (ueLabel | voiceLabel)
	has := s.packets[key]
	if begins = has == dataPerPiece || has > 0 && key&voiceLabel != 0; begins {
		clear(s.packets)
		has, s.start = 0, s.listed
	}
	s.packets[key], s.listed = has+1, s.listed+deliveryBytes
	return begins
}

// Before returns how much of the turn's list for the mirror precedes the present piece.
func (s *Pieces) Before() (bytes int) { return s.start }

// Reset follows a turn's last datagram.
func (s *Pieces) Reset() {
	clear(s.packets)
	s.listed, s.start = 0, 0
}
