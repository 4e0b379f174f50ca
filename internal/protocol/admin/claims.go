package admin

import (
	"cmp"
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// An IMSI may live at any home, and a number's holder at any shard. Whoever would give one out
//
//  1. claims it under a Ballot at every shard that could have it,
//  2. then asks them all whether they have it,
//  3. and then writes, which the one shard allows only if no higher ballot has claimed it there.
//
// Of two racers, the one with the higher ballot claims at the other's shard either before the other's write, which is
// then refused, or after it, and then sees it. A claim holds nobody up, so none has to be released. See spec/claims.pml.

// Ballot orders the attempts to give out an IMSI or a number.
type Ballot struct {
	Round uint64 // above every Surveyed.Round that the attempt has seen
	Draw  uint64 // random
}

// Compare orders ballots.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Draw, other.Draw))
}

// Claimed is an IMSI or a number.
type Claimed uint64

// ClaimedIMSI names an IMSI in a Claim.
func ClaimedIMSI(imsi session.IMSI) Claimed { return Claimed(imsi.Key()) }

// ClaimedNumber names a number in a Claim. Fifteen digits leave the top four bits of a key free.
func ClaimedNumber(n session.MSISDN) Claimed { return Claimed(n.Key() | 1<<60) }

// Claim stops the writes of lower ballots. Under a Once.Key it also leaves a mark: see Surveyed.Marked.
type Claim struct {
	Ballot Ballot
	Of     []Claimed
}

func (Claim) answer() (a Done) { return a }

func init() { gob.Register(Claim{}) }

// Code implements wire.Coder.
func (b *Ballot) Code(c *wire.Codec) {
	wire.Int(c, &b.Round)
	wire.Int(c, &b.Draw)
}

// Code implements wire.Coder.
func (r *Claim) Code(c *wire.Codec) {
	r.Ballot.Code(c)
	wire.Ints(c, &r.Of)
}
