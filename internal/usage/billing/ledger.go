// Package billing is the part of 5G's CHF that makes and keeps charging records.
// Tabs turns running counts of bytes into records. A Ledger holds each record once,
// in order, until the billing consumer has committed a cursor past it. Both are pure
// state machines, and know nothing of who may report what: package home decides that.
package billing

import (
	"cmp"
	"errors"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/base/flaw"
	"baton/internal/base/memory"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

const (
	// MaxBytes bounds the records past the cursor: about twenty million. A full
	// ledger takes no more, and they wait in the serving cores' outboxes.
	MaxBytes = 1 << 30

	pageRecords = 4096

	// Records are kept behind the cursor, for a consumer whose database is rolled back: passedPages always, and up to
	// maxPassedBytes until the others need their room. A consumer that rewinds the cursor over them all leaves the ledger half empty.
	maxPassedBytes = MaxBytes / 2
	passedPages    = 64
)

// Charge is a usage record, and the shard that served it.
type Charge struct {
	Usage  session.Usage
	Served session.ShardID
}

// Page is a run of the ledger's records.
type Page struct {
	First     uint64 // the position of Records[0]
	Committed uint64 // the durable cursor
	End       uint64 // the position that the next record will get
	Records   []Charge
}

// Ledger is replicated state. The zero Ledger is empty.
type Ledger struct {
	// Shelve, unless it is nil, is given each page that has filled: see replica.Disk.
	Shelve func(*chunk.Chunk)
	// Added, unless it is nil, is shown each new record.
	Added func(served session.ShardID, u session.Usage)
	// Unreadable says why a page could not be read back. The replica must then halt, and not pass on what Read returned.
	Unreadable error

	pages       []*chunk.Chunk // of pageRecords each
	open        []byte         // the records after those. It only grows, so a snapshot shares it.
	first       uint64         // the position of the first record of pages[0]
	end         uint64
	committed   uint64
	bytes       int // of the pages that the cursor has not passed
	passedBytes int // of the other pages
	seen        seen
	level       level.Logged
}

// SetLevel says which level's rules to follow.
func (l *Ledger) SetLevel(at level.Logged) { l.level = at }

// Full reports whether the ledger refuses more.
func (l *Ledger) Full() bool { return l.bytes >= MaxBytes }

// End returns the position that the next record will get.
func (l *Ledger) End() uint64 { return l.end }

// Backlog returns how many records are past the cursor.
func (l *Ledger) Backlog() uint64 { return l.end - l.committed }

// Prefetch brings into the cache what Add will need for a row. It changes nothing.
func (l *Ledger) Prefetch(row uint32) {
	if int(row) < len(l.seen.top) {
		memory.Prefetch(&l.seen.top[row], 1)
	}
}

// Add appends a record of the subscriber in that row, and reports false for a
// repeat. A metered record has no identity to repeat: it is made once.
func (l *Ledger) Add(row uint32, from session.ShardID, u *session.Usage) bool {
	if u.Kind != session.UsageMetered && !l.seen.add(row, u.ID) && !flaw.On(flaw.Deduplication) {
		return false
	}
	l.Append(from, u)
	return true
}

// Append is Add for a record that is known to be new.
func (l *Ledger) Append(from session.ShardID, u *session.Usage) {
	if l.Added != nil {
		l.Added(from, *u)
	}
	c := wire.Writer(l.open)
	codeCharge(&c, &Charge{Usage: *u, Served: from})
	l.bytes += len(c.Buffer()) - len(l.open)
	l.open = c.Buffer()
	l.end++
	if l.end%pageRecords == 0 {
		full := chunk.Of(l.open)
		l.pages, l.open = append(l.pages, full), nil
		l.shelve(full)
		l.dropPassed()
	}
}

func (l *Ledger) shelve(page *chunk.Chunk) {
	if l.Shelve != nil {
		l.Shelve(page)
	}
}

func codeCharge(c *wire.Codec, ch *Charge) {
	wire.Int(c, &ch.Served)
	ch.Usage.Code(c)
}

// Settle says that no record is still to come from before the subscriber's phone had that epoch.
func (l *Ledger) Settle(row uint32, e session.Epoch) { l.seen.settle(row, e) }

// Read returns up to limit records from a position on, or from the cursor if that is later.
func (l *Ledger) Read(from uint64, limit int) Page { return l.Reread(max(from, l.committed), limit) }

// Reread is Read from the oldest record that is kept.
func (l *Ledger) Reread(from uint64, limit int) Page {
	from = min(max(from, l.first), l.end)
	out := Page{First: from, Committed: l.committed, End: l.end}
	stop := min(l.end, from+uint64(max(limit, 0)))
	var c wire.Codec
	for p := from - from%pageRecords; p < stop && from < stop; p++ {
		if p%pageRecords == 0 {
			c = wire.Reader(l.page((p - l.first) / pageRecords))
		}
		var ch Charge
		codeCharge(&c, &ch)
		if p >= from {
			out.Records = append(out.Records, ch)
		}
	}
	return out
}

func (l *Ledger) page(number uint64) []byte {
	if number == uint64(len(l.pages)) {
		return l.open
	}
	data, err := l.pages[number].Bytes()
	l.Unreadable = cmp.Or(l.Unreadable, err)
	return data
}

// Commit moves the cursor forward and drops the pages behind it that there is no room for.
func (l *Ledger) Commit(position uint64) error {
	if position > l.end {
		return errors.New("the cursor is past the end of the ledger")
	}
	for page := l.committed / pageRecords; page < position/pageRecords; page++ {
		size := l.pages[page-l.first/pageRecords].Len()
		l.bytes, l.passedBytes = l.bytes-size, l.passedBytes+size
	}
	l.committed = max(l.committed, position)
	l.dropPassed()
	return nil
}

// dropPassed drops the oldest pages behind the cursor for which there is no room. Level 3 has room for only passedPages.
func (l *Ledger) dropPassed() {
	room := 0
	if l.level.Has(level.V4) {
		room = min(maxPassedBytes, MaxBytes-l.bytes)
	}
	for l.passedBytes > room && l.first+(passedPages+1)*pageRecords <= l.committed {
		l.passedBytes -= l.pages[0].Len()
		l.pages[0], l.pages = nil, l.pages[1:]
		l.first += pageRecords
	}
}

// Rewind returns the first position from that one on whose record is kept or is still to come, and moves the cursor back to it if it is past.
func (l *Ledger) Rewind(position uint64) uint64 {
	position = max(position, l.first)
	for page := position / pageRecords; page < l.committed/pageRecords; page++ {
		size := l.pages[page-l.first/pageRecords].Len()
		l.bytes, l.passedBytes = l.bytes+size, l.passedBytes-size
	}
	l.committed = min(l.committed, position)
	return position
}

// Code writes or reads everything but the pages.
func (l *Ledger) Code(c *wire.Codec) {
	wire.Int(c, &l.first)
	wire.Int(c, &l.end)
	wire.Int(c, &l.committed)
	wire.Int(c, &l.bytes)
	l.seen.code(c)
}

// Pages returns the records, for a snapshot.
func (l *Ledger) Pages() []*chunk.Chunk {
	pages := slices.Clone(l.pages)
	if l.end%pageRecords != 0 {
		pages = append(pages, chunk.Of(slices.Clip(l.open)))
	}
	return pages
}

// SetPages restores what Pages returned, after Code.
func (l *Ledger) SetPages(pages []*chunk.Chunk) error {
	if l.end%pageRecords != 0 && len(pages) > 0 {
		open, err := pages[len(pages)-1].Bytes()
		if err != nil {
			return err
		}
		pages, l.open = pages[:len(pages)-1], slices.Clip(open)
	}
	l.pages, l.passedBytes = slices.Clone(pages), 0
	for _, page := range pages[:min((l.committed-l.first)/pageRecords, uint64(len(pages)))] {
		l.passedBytes += page.Len()
	}
	return nil
}
