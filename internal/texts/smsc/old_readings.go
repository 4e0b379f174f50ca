package smsc

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// The segments of a long text share only a reference, which their sender may use for one text after another. A segment that is like an
// earlier one may be a repeat, or may be common to two texts, and neither SMPP nor SMS says which. So the home keeps every reading of
// the segments that a sender can have meant, and delivers only a text that all of them have. That is the rule of level 5: see old_join.go.

// maxReadings bounds the work for one segment.
const maxReadings = 64

// piece names a part of a join. Serials count the join's parts from 1.
type piece struct{ serial, digest uint32 }

func (p *piece) code(c *wire.Codec) {
	wire.Int(c, &p.serial)
	wire.Int(c, &p.digest)
}

// draft has a text's pieces, by index. One that has not come is zero.
type draft [text.MaxSegments]piece

func (d *draft) code(c *wire.Codec) {
	for i := range d {
		d[i].code(c)
	}
}

// firstMissing returns MaxSegments if none is.
func (d *draft) firstMissing() int {
	if i := slices.Index(d[:], piece{}); i >= 0 {
		return i
	}
	return len(d)
}

// segment is a part of a long text, and what its sender's earlier ones say of it.
type segment struct {
	piece
	index, count int
	isKnown      bool // one like it has come before
	followsBreak bool // its sender may have lost answers since the last segment under this reference
	mayStray     bool // the one like it came in its turn, by a connection that may have broken unseen
}

// reading is one way to take each segment under a reference for a repeat or for a new one.
type reading struct {
	whole []draft // the texts that it has, and that have yet to be delivered, oldest first
	open  draft   // the text that it has begun
	// inOrder says that no new segment came before its turn.
	inOrder bool
	// mayRepeat says that no new segment has come since a break. A sender's repeats come before its new segments.
	mayRepeat bool
	// replaces says that the open text has taken the place of an abandoned one that began alike. It must then come in order.
	replaces bool
	lastNew  uint32 // the serial of its last new segment
}

func (r *reading) code(c *wire.Codec) {
	wire.List(c, &r.whole, (*draft).code)
	r.open.code(c)
	c.Bool(&r.inOrder)
	c.Bool(&r.mayRepeat)
	c.Bool(&r.replaces)
	wire.Int(c, &r.lastNew)
}

func (r *reading) awaits(g *segment) bool { return r.open.firstMissing() == g.index }

// with returns the reading in which a segment is new.
func (r reading) with(g *segment) reading {
	r.inOrder = r.inOrder && r.awaits(g)
	r.mayRepeat, r.lastNew = false, g.serial
	r.open[g.index] = g.piece
	if r.open.firstMissing() == g.count {
		r.whole, r.open = append(slices.Clip(r.whole), r.open), draft{}
		r.replaces = false
	}
	return r
}

// restart returns the reading in which an open text was abandoned, and a first segment begins the next.
func (r *reading) restart(first *segment) reading {
	return reading{whole: r.whole, inOrder: true, replaces: r.open[0].digest == first.digest}.with(first)
}

// endsAtPause reports whether the reading needs a sender that keeps no order to be in the middle of a text.
func (r *reading) endsAtPause() bool { return !r.inOrder && r.open != draft{} }

// readings is all that fit. With none, the segments fit no sender, and nothing is delivered.
type readings []reading

// add merges two readings that have one open text, and either one past or one future.
func (all *readings) add(r reading) {
	i := slices.IndexFunc(*all, func(had reading) bool {
		return had.open == r.open && (had.inOrder == r.inOrder && had.mayRepeat == r.mayRepeat || slices.Equal(had.whole, r.whole))
	})
	if i < 0 {
		*all = append(*all, r)
		return
	}
	had := &(*all)[i]
	had.whole, had.lastNew = common(had.whole, r.whole), max(had.lastNew, r.lastNew)
	had.inOrder, had.mayRepeat = had.inOrder || r.inOrder, had.mayRepeat || r.mayRepeat
	had.replaces = had.replaces && r.replaces
}

// common returns those of some texts that are among the others too.
func common(some, others []draft) []draft {
	byFirst := make(map[piece]*draft, len(others))
	for i := range others {
		byFirst[others[i][0]] = &others[i]
	}
	return slices.DeleteFunc(slices.Clone(some), func(t draft) bool { return byFirst[t[0]] == nil || *byFirst[t[0]] != t })
}

// after returns the readings once one more segment has come. again is nil, unless that ends a copy, in order, of a text that was delivered.
func (all readings) after(g *segment, again *draft) (next readings) {
	for _, r := range all {
		had := r.open[g.index]
		switch {
		case had == piece{} && (!r.replaces || r.awaits(g)):
			next.add(r.with(g))
		case g.index == 0 && r.inOrder:
			next.add(r.restart(g))
		}
		r.mayRepeat = r.mayRepeat || g.followsBreak
		switch mayBeRepeat := g.isKnown && r.mayRepeat || g.mayStray && r.inOrder && !r.awaits(g); {
		case had.digest == g.digest: // its sender may know only the repeat's id
			r.open[g.index] = g.piece
		case !mayBeRepeat:
			continue
		case again != nil && r.open == draft{} && r.lastNew < again[0].serial: // a text that is repeated whole is delivered again
			r.whole = append(slices.Clip(r.whole), *again)
		}
		next.add(r)
	}
	switch {
	case len(next) > maxReadings:
		return nil
	case len(next) == 0 && len(all) > 0 && g.index == 0:
		return readings{(&reading{whole: all.agreed()}).restart(g)}
	}
	return next
}

// agreed returns the texts that every reading has.
func (all readings) agreed() (texts []draft) {
	for i, r := range all {
		if i == 0 {
			texts = r.whole
		}
		texts = common(texts, r.whole)
	}
	return texts
}

// takeFirst removes and returns the text with which every reading begins, if there is one.
func (all readings) takeFirst() (first draft, found bool) {
	if len(all) == 0 || slices.ContainsFunc(all, func(r reading) bool { return len(r.whole) == 0 || r.whole[0] != all[0].whole[0] }) {
		return first, false
	}
	first = all[0].whole[0]
	for i := range all {
		all[i].whole = all[i].whole[1:]
	}
	return first, true
}

func (all readings) haveTexts() bool {
	return slices.ContainsFunc(all, func(r reading) bool { return len(r.whole) > 0 })
}

// awaitPause reports whether afterPause would change anything.
func (all readings) awaitPause() bool {
	return len(all) == 0 || all.haveTexts() || slices.ContainsFunc(all, func(r reading) bool { return r.endsAtPause() != all[0].endsAtPause() })
}

// afterPause returns the readings of a sender that has fallen silent.
func (all readings) afterPause() readings {
	if slices.ContainsFunc(all, func(r reading) bool { return !r.endsAtPause() }) {
		all = slices.DeleteFunc(all, func(r reading) bool { return r.endsAtPause() })
	}
	return all.withoutDisputed()
}

// withoutDisputed leaves each reading only the texts that all have.
func (all readings) withoutDisputed() (left readings) {
	agreed := all.agreed()
	for _, r := range all {
		r.whole = agreed
		left.add(r)
	}
	return left
}

// pieces returns those that any reading has, of texts with that many.
func (all readings) pieces(count uint8) map[piece]bool {
	isUsed := map[piece]bool{}
	for _, r := range all {
		for i := range count {
			isUsed[r.open[i]] = true
			for t := range r.whole {
				isUsed[r.whole[t][i]] = true
			}
		}
	}
	return isUsed
}
