package proxy

import (
	"baton/internal/base/table"
	"baton/internal/base/udp"
)

// A member can die between sending packets and telling its mirror so, and its successor then takes them off the bill. A late turn
// carries a backlog, so a turn leaves in pieces, and the mirror is told after each. Most turns are one piece.

// dataPerPiece is how many packets of one UE a piece may have, beside one voice frame. Fewer would break up a download's runs.
const dataPerPiece = 32

// forgetEvery is how many pieces pass before the UEs that have left are forgotten.
const forgetEvery = 1 << 12

// Pieces divides one turn's datagrams for N3. The zero value is ready for the first.
type Pieces struct {
	packets       table.Table[uint64, share] // by UE and class
	present       uint16
	listed, start int // bytes of the turn's list for the mirror: so far, and before that piece
}

// share is how many packets a UE has in some piece.
type share struct{ piece, packets uint16 }

// Begins takes the label of each datagram in turn, and reports whether that begins another piece.
func (s *Pieces) Begins(label udp.Label) (begins bool) {
	if label[0] == 0 {
		return false
	}
	key := label[0]&(ueLabel|voiceLabel) | 1<<bytesShift // so that none is zero
	has := s.packets.At(key)
	if has.piece != s.present {
		*has = share{piece: s.present}
	}
	if begins = has.packets == dataPerPiece || has.packets > 0 && key&voiceLabel != 0; begins {
		s.next()
		s.start = s.listed
		s.packets.Put(key, share{s.present, 1})
	} else {
		has.packets++
	}
	s.listed += deliveryBytes
	return begins
}

func (s *Pieces) next() {
	if s.present++; s.present == forgetEvery {
		s.packets, s.present = table.Table[uint64, share]{}, 0
	}
}

// Before returns how much of the turn's list for the mirror precedes the present piece.
func (s *Pieces) Before() (bytes int) { return s.start }

// Reset follows a turn's last datagram.
func (s *Pieces) Reset() {
	if s.listed > 0 {
		s.next()
	}
	s.listed, s.start = 0, 0
}
