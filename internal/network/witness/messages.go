// Package witness lets the nodes of an edge's core decide which member of a pair may go on without the other.
// spec/takeover.pml is the model.
//
// A member that stands by has no mesh, and an active one's waits for its mirror. So members ask from their own sockets, in single
// datagrams, which a node answers from its packet loop. It needs no leader, and no disk.
package witness

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// Quiet is how long a witness must hear only one member before it lets that begin without the other's consent.
const Quiet = 2 * time.Second

// PairingID is the random name of a pairing. Zero is none.
type PairingID uint64

// Tenure rises whenever another member begins to serve.
type Tenure uint64

// Rank says which of two members that serve must stop. Only one that has begun afresh can serve beside the other.
type Rank struct {
	Tenure Tenure
	Age    time.Duration // of its records, since they began empty. Zero if it is not known, as below level 7.
}

// Compare is positive if r goes on, and zero if neither is ahead. Ages need no date, and so come first, unless they are of one beginning.
func (r Rank) Compare(other Rank) int {
	if r.Age != 0 && other.Age != 0 && (r.Age-other.Age).Abs() > Quiet {
		return cmp.Compare(other.Age, r.Age)
	}
	return cmp.Compare(r.Tenure, other.Tenure)
}

// Mark is how far a witness had got when a pairing was made. It decides that pairing only if it has forgotten nothing since.
type Mark struct{ Life, Decisions uint64 }

// Code implements wire.Coder.
func (m *Mark) Code(c *wire.Codec) {
	wire.Int(c, &m.Life)
	wire.Int(c, &m.Decisions)
}

// Question is what a member sends each witness, 5 to 50 times a second.
type Question struct {
	Life uint64    // of the member
	At   mono.Time // on its clock
	Rank
	Alone  bool // it serves, with no pairing
	Begins bool // it has no records, and asks to begin with none
	Claim  PairingID
	Mark   Mark // of that pairing, for this witness

	// From level 7. A process that `apply` has moved may still run, and must be told from its successor.
	Address  string // at which it began, as its federation file has that
	Revision uint64 // of that file
	Serves   bool
}

// Code implements wire.Coder.
func (q *Question) Code(c *wire.Codec) {
	wire.Int(c, &q.Life)
	wire.Int(c, &q.At)
	wire.Int(c, &q.Tenure)
	placed := q.Address != ""
	c.Flags(&q.Alone, &q.Begins, &placed, &q.Serves)
	wire.Int(c, &q.Claim)
	q.Mark.Code(c)
	if placed {
		c.String(&q.Address)
		wire.Int(c, &q.Revision)
		wire.Int(c, &q.Age)
	}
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
	Rival    Rank   // the other member's, if that serves alone

	// For a Question with an Address.
	LeftBehind bool // the witness's file has moved or retired the asker, so its question counts for nothing
	Superseded bool // and a process that the file has in its place serves
}

// Code implements wire.Coder.
func (a *Answer) Code(c *wire.Codec) {
	a.Question.Code(c)
	wire.Int(c, &a.Verdict)
	a.Present.Code(c)
	c.Bool(&a.MayBegin)
	wire.Int(c, &a.Highest)
	wire.Int(c, &a.Rival.Tenure)
	if a.Address != "" {
		wire.Int(c, &a.Rival.Age)
		c.Flags(&a.LeftBehind, &a.Superseded)
	}
}
