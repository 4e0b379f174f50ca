package pair

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/network/witness"
)

// A member can be paused between sending a piece of a turn and telling its mirror so. When it wakes and has stepped down, it knows exactly
// how far it had got, and says so in each status. Its successor can then bill that piece. spec/lastpiece.pml is the model.

// lastWordWait is how long the successor waits for that. Those bytes hold their credit meanwhile.
const lastWordWait = 2 * time.Second

// Piece is what a successor knows of the first one that it was not told had left.
type Piece uint32

// The states.
const (
	PieceLost Piece = iota // or there is none, or nobody will say
	PieceInDoubt
	PieceSent
)

// lastWord is how far a member had got when it lost a pairing.
type lastWord struct {
	pairing witness.PairingID // or zero
	left    uint64
	leaving progress
}

func (w *lastWord) code(c *wire.Codec) {
	if wire.Int(c, &w.pairing); w.pairing != 0 {
		wire.Int(c, &w.left)
		wire.Int(c, &w.leaving.turn)
		wire.Int(c, &w.leaving.bytes)
	}
}

// hasStalledSinceAnswer reports whether a pause explains why a member's mirror has stopped hearing it. If not, a cut does, and N3 may
// have lost the piece too. Such a member has no last word.
func (m *Member) hasStalledSinceAnswer() bool {
	return m.machine.stalls[stallsKept-1] > m.active.freshUntil.Add(-freshFor)
}

// lastWord is of a Member that is Over, and will send no more.
func (m *Member) lastWord() lastWord {
	return lastWord{m.active.lostPairing, m.active.left, m.active.leaving}
}

// lastPiece is a successor's doubt.
type lastPiece struct {
	state   Piece
	pairing witness.PairingID
	start   progress
	until   mono.Time
}

// doubtLastPiece precedes a takeover. A mirror that has restarted does not know where in its turn the piece begins.
func (m *Member) doubtLastPiece() {
	r := &m.mirror
	if len(r.doubts) == 0 || len(r.doubts) != m.store.Len(records.Deliveries) {
		return
	}
	m.lastPiece = lastPiece{PieceInDoubt, m.seat.terms.id, progress{turn: r.doubts[0]}, m.now.Add(lastWordWait)}
	if r.trimmed.turn == r.doubts[0] {
		m.lastPiece.start = r.trimmed
	}
}

func (p *lastPiece) hear(w lastWord) {
	switch {
	case p.state != PieceInDoubt || w.pairing != p.pairing:
	case w.left >= p.start.turn, w.leaving.turn == p.start.turn && w.leaving.bytes > p.start.bytes:
		p.state = PieceSent
	default:
		p.state = PieceLost
	}
}

// LastPiece returns what a member that has taken over knows of it.
func (m *Member) LastPiece() Piece {
	if p := &m.lastPiece; p.state == PieceInDoubt && m.now >= p.until {
		p.state = PieceLost
	}
	return m.lastPiece.state
}
