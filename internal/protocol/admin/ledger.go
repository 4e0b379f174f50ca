package admin

import (
	"math"
	"slices"
	"strings"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A ledger has a durable cursor for each of its consumers, and drops a record once all have passed it.
// A consumer exists from its first CommitLedger. Until then it reads from where the others have all come.
// Its first cursor may lie behind that, as far as those records are still kept.

// MaxConsumers is how many a ledger may have.
const MaxConsumers = 16

// DefaultConsumer is the one that a request means if it names none.
const DefaultConsumer = "default"

// ReadLedger asks for records from a position on, or from the consumer's cursor if that is later.
type ReadLedger struct {
	From     uint64
	Limit    int
	Consumer string // empty: every record that some consumer has yet to pass
	Again    bool   // From may be behind the cursor
}

// LedgerPage answers ReadLedger. A record's home shard and position name it for ever.
type LedgerPage struct {
	First     uint64 // the position of Records[0]
	Committed uint64 // the consumer's cursor
	End       uint64 // the position that the next record will get
	Records   []Charge
	Known     bool // the consumer has committed a cursor
	Forgotten bool // its cursors are refused
	Cursors   []Cursor
	Holes     Holes // Records lie between two
}

// Cursor is the first position that a consumer has not stored.
type Cursor struct {
	Consumer string
	Position uint64
	Reserved bool // it has committed none here yet
	// TakeOvers are the latest, oldest first. They never change in place.
	TakeOvers []TakeOver
	Round     Round // the latest
}

// PartnerPrefix and a partner's name make the name of a consumer that gets only the records of that partner's subscribers.
// A store belongs to one consumer, so no forgotten flag can put anybody else's records in a partner's.
const PartnerPrefix = "partner."

// KeepsAll reports whether some consumer stores every record. A partner's passes over everybody else's.
func KeepsAll(cursors []Cursor) bool {
	return slices.ContainsFunc(cursors, func(c Cursor) bool { return !strings.HasPrefix(c.Consumer, PartnerPrefix) })
}

// Round says that the store of a tenure may have the records up to a position, though the cursor is not there yet.
type Round struct{ Tenure, To uint64 }

// InRound reports whether a store has yet to say that it has the records of its Round.
func (u *Cursor) InRound() bool { return u.Round.To > u.Position }

// TakeOver says that the stores of tenures below this one, and not below the one before, left the cursor at a position.
type TakeOver struct{ Tenure, At uint64 }

// UnknownPosition is that of a TakeOver which stands for all that have been dropped.
const UnknownPosition = math.MaxUint64

// Latest returns the last take-over, or the zero one.
func (u *Cursor) Latest() TakeOver {
	if len(u.TakeOvers) == 0 {
		return TakeOver{}
	}
	return u.TakeOvers[len(u.TakeOvers)-1]
}

// Charge is a usage record in the ledger.
type Charge struct {
	Usage  session.Usage
	Served session.ShardID
}

// CommitLedger moves a consumer's cursor forward.
type CommitLedger struct {
	Position uint64
	Consumer string
	Forget   bool   // ends the consumer instead
	Reserve  bool   // only makes the consumer exist, unless it has been forgotten
	Revive   bool   // only undoes Forget, so that a cursor may begin it again
	Tenure   uint64 // unless it is zero, the cursor is refused once one with a higher has come
	Storing  bool   // only begins a Round up to Position, which that tenure may then finish in spite of a higher one
}

func (ReadLedger) answer() (a LedgerPage) { return a }
func (CommitLedger) answer() (a Done)     { return a }

// Code implements wire.Coder. Earlier releases logged only the position.
func (r *CommitLedger) Code(c *wire.Codec) {
	wire.Int(c, &r.Position)
	if r.Consumer != "" || r.Forget || r.Reserve || r.Revive || r.Tenure != 0 || r.Storing || c.Reading() && c.More() {
		c.String(&r.Consumer)
		c.Bool(&r.Forget)
		c.Bool(&r.Reserve)
		c.Bool(&r.Revive)
		wire.Int(c, &r.Tenure)
		c.Bool(&r.Storing)
	}
}

// Code implements wire.Coder.
func (u *Cursor) Code(c *wire.Codec) {
	c.String(&u.Consumer)
	wire.Int(c, &u.Position)
	c.Bool(&u.Reserved)
	wire.List(c, &u.TakeOvers, func(t *TakeOver, c *wire.Codec) {
		wire.Int(c, &t.Tenure)
		wire.Int(c, &t.At)
	})
	wire.Int(c, &u.Round.Tenure)
	wire.Int(c, &u.Round.To)
}
