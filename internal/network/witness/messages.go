// Package witness lets the nodes of an edge's core decide which member of a pair may go on without the other.
// spec/takeover.pml is the model.
//
// A member that stands by has no mesh, and an active one's waits for its mirror. So members ask from their own sockets, in single
// datagrams, which a node answers from its packet loop. It needs no leader, and stores nothing.
package witness

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// Quiet is how long a witness must hear only one member before it lets that begin without the other's consent.
const Quiet = 2 * time.Second

// PairingID is the random name of a pairing. Zero is none.
type PairingID uint64

// Tenure rises whenever another member begins to serve. Of two that serve, the one with the lower stops.
type Tenure uint64

// Mark is how far a witness had got when a pairing was made. It decides that pairing only if it has forgotten nothing since.
type Mark struct{ Life, Decisions uint64 }

// Code implements wire.Coder.
func (m *Mark) Code(c *wire.Codec) {
	wire.Int(c, &m.Life)
	wire.Int(c, &m.Decisions)
}

// Question is what a member sends each witness, 5 to 50 times a second.
type Question struct {
	Life   uint64    // of the member
	At     mono.Time // on its clock
	Tenure Tenure
	Alone  bool // it serves, with no pairing
	Begins bool // it has no records, and asks to begin with none
	Claim  PairingID
	Mark   Mark // of that pairing, for this witness
}

// Code implements wire.Coder.
func (q *Question) Code(c *wire.Codec) {
	wire.Int(c, &q.Life)
	wire.Int(c, &q.At)
	wire.Int(c, &q.Tenure)
	c.Flags(&q.Alone, &q.Begins)
	wire.Int(c, &q.Claim)
	q.Mark.Code(c)
}

// Verdict is one witness's answer to a claim.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // there was no claim, or the witness may have decided it and forgotten
	Won
	Lost
)

// Answer repeats its question.
type Answer struct {
	Question
	Verdict  Verdict
	Present  Mark
	MayBegin bool
	Highest  Tenure // that either member has told it of
	Rival    Tenure // the other member's, if that serves alone
}

// Code implements wire.Coder.
func (a *Answer) Code(c *wire.Codec) {
	a.Question.Code(c)
	wire.Int(c, &a.Verdict)
	a.Present.Code(c)
	c.Bool(&a.MayBegin)
	wire.Int(c, &a.Highest)
	wire.Int(c, &a.Rival)
}
