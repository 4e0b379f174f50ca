package home

import (
	"cmp"
	"fmt"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

// maxForgotten names are refused a cursor. An older one would be a consumer again, which keeps records and loses none.
const maxForgotten = 256

// consumers is the named readers of the shard's ledger, and how far each has come.
//
// Invariants: a cursor never moves back, and the ledger is told to drop only the records that every cursor has passed,
// and that some consumer has stored.
type consumers struct {
	*env

	cursors     []admin.Cursor
	cursorsKept bool // one has been committed under the present rules
	forgotten   forgottenConsumers
	holes       admin.Holes // the positions that were skipped after a loss
}

// list returns the cursors of the ledger's consumers. Earlier releases had one, whose cursor is the ledger's own.
func (cs *consumers) list(kept billing.Page) []admin.Cursor {
	if !cs.cursorsKept && kept.Committed > 0 {
		return []admin.Cursor{{Consumer: admin.DefaultConsumer, Position: kept.Committed}} // which lies before any hole
	}
	return slices.Clone(cs.cursors)
}

func placeOf(cursors []admin.Cursor, consumer string) int {
	return slices.IndexFunc(cursors, func(c admin.Cursor) bool { return c.Consumer == consumer })
}

// maxTakeOvers are remembered of each cursor, not counting those at which it had not moved.
const maxTakeOvers = 32

// takeOver notes where a cursor stands, if that tenure is higher than any that has moved it.
func takeOver(u *admin.Cursor, tenure uint64) {
	if tenure <= u.Latest().Tenure {
		return
	}
	past := slices.Clone(u.TakeOvers)
	if len(past) > 0 && u.Latest().At == u.Position && (!u.InRound() || u.Round.Tenure != u.Latest().Tenure) {
		past = past[:len(past)-1]
	}
	if len(past) == maxTakeOvers {
		past = past[1:]
		past[0].At = admin.UnknownPosition
	}
	u.TakeOvers = append(past, admin.TakeOver{Tenure: tenure, At: u.Position})
}

// move applies a store's request to its consumer's cursor. One that has been taken over from may only finish its round.
func move(u *admin.Cursor, r *admin.CommitLedger) error {
	overtaken := r.Tenure != 0 && r.Tenure < u.Latest().Tenure && !r.Reserve
	if overtaken && (!u.InRound() || r.Tenure != u.Round.Tenure || r.Position > u.Round.To) {
		return admin.Refusal{Reason: fmt.Sprintf("another place took over this consumer at record %d, and gets each from there on", u.Latest().At)}
	}
	takeOver(u, r.Tenure)
	switch {
	case !r.Storing:
		u.Position, u.Reserved = max(u.Position, r.Position), u.Reserved && r.Reserve
	case r.Tenure != u.Round.Tenure || r.Position > u.Round.To:
		u.Round = admin.Round{Tenure: r.Tenure, To: r.Position}
	}
	if overtaken {
		u.TakeOvers = slices.Clone(u.TakeOvers)
		u.TakeOvers[len(u.TakeOvers)-1].At = u.Position
	}
	return nil
}

// ReadLedger returns a page of the shard's ledger, as one consumer sees it.
func (cs *consumers) ReadLedger(ledger *billing.Ledger, r *admin.ReadLedger) admin.LedgerPage {
	kept, holes := ledger.Read(0, 0), cs.holes
	page := admin.LedgerPage{
		Committed: holes.Position(kept.Committed), End: holes.Position(kept.End), Holes: holes,
		Cursors: cs.list(kept), Forgotten: slices.Contains(cs.forgotten, r.Consumer),
	}
	if i := placeOf(page.Cursors, r.Consumer); i >= 0 {
		page.Known, page.Committed = !page.Cursors[i].Reserved, page.Cursors[i].Position
	}
	from := r.From
	if !r.Again {
		from = max(from, page.Committed)
	}
	first := ledger.Reread(holes.Count(from), 0).First
	page.First = holes.Position(first)
	read := ledger.Reread(first, min(r.Limit, int(min(holes.Next(page.First).From-page.First, admin.MaxBatch))))
	page.Records = make([]admin.Charge, len(read.Records))
	for i, record := range read.Records {
		page.Records[i] = admin.Charge(record)
	}
	return page
}

// CommitLedger moves a consumer's cursor, and has the ledger drop what every consumer has passed.
func (cs *consumers) CommitLedger(ledger *billing.Ledger, r *admin.CommitLedger) error {
	kept, holes := ledger.Read(0, 0), cs.holes
	passed := holes.Count(r.Position)
	if cs.old || passed > kept.End { // which the ledger refuses
		return ledger.Commit(passed)
	}
	cursors, name := cs.list(kept), cmp.Or(r.Consumer, admin.DefaultConsumer)
	others := slices.DeleteFunc(slices.Clone(cs.forgotten), func(n string) bool { return n == name })
	forgotten := len(others) < len(cs.forgotten)
	switch i := placeOf(cursors, name); {
	case r.Forget:
		cs.forgotten = append(others[max(len(others)+1-maxForgotten, 0):], name)
		cursors = slices.DeleteFunc(cursors, func(c admin.Cursor) bool { return c.Consumer == name })
	case r.Revive:
		cs.forgotten = others
	case i >= 0:
		if err := move(&cursors[i], r); err != nil {
			return err
		}
	case forgotten && r.Reserve:
	case forgotten:
		return admin.Refusal{Reason: "this consumer has been forgotten; to begin it again give --take-over, or first send a cursor with `revive`"}
	case r.Storing:
		return admin.Refusal{Reason: "this consumer has no cursor here; send one first"}
	case len(cursors) == admin.MaxConsumers:
		return admin.Refusal{Reason: "a ledger has 16 consumers at most; end one with `baton billing forget`"}
	default:
		cursors = append(cursors, admin.Cursor{Consumer: name, Position: holes.Position(ledger.Rewind(passed)), Reserved: r.Reserve})
		takeOver(&cursors[len(cursors)-1], r.Tenure)
	}
	cs.cursors, cs.cursorsKept = cursors, true
	if len(cursors) == 0 || cs.AtLevel(level.V4) && !admin.KeepsAll(cursors) {
		return nil
	}
	return ledger.Commit(holes.Count(slices.MinFunc(cursors, func(a, b admin.Cursor) int { return cmp.Compare(a.Position, b.Position) }).Position))
}

// skip leaves so many positions at the ledger's end unused.
func (cs *consumers) skip(ledger *billing.Ledger, positions uint64) {
	end := cs.holes.Position(ledger.Read(0, 0).End)
	cs.holes = append(cs.holes, admin.Hole{From: end, To: end + positions})
}

// code leaves out the holes, which have another place in a snapshot.
func (cs *consumers) code(c *wire.Codec) {
	wire.List(c, &cs.cursors, (*admin.Cursor).Code)
	c.Bool(&cs.cursorsKept)
	cs.forgotten.Code(c)
}

// forgottenConsumers names the latest to have been ended.
type forgottenConsumers []string

func (f *forgottenConsumers) Code(c *wire.Codec) {
	wire.List(c, (*[]string)(f), func(name *string, c *wire.Codec) { c.String(name) })
}

// learnForgotten is for a new home. A consumer that has a cursor here already has begun again.
func (cs *consumers) learnForgotten(names *forgottenConsumers) {
	for _, name := range *names {
		if placeOf(cs.cursors, name) < 0 {
			cs.forgotten = withMember(cs.forgotten, name)
		}
	}
}
