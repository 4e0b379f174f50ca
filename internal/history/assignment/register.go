// Package assignment is a home's register of who had which address, and when. Unlike the rest of a history it is
// replicated state: a record is made by the log entry that begins or ends the session, and is in snapshots and backups.
// A Register is a pure state machine.
package assignment

import (
	"cmp"
	"errors"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// Lanes divide the records by address, so that a search reads only one. The last has those of emergencies.
	Lanes         = emergencyLane + 1
	emergencyLane = 64
	// pageBytes is about 400 records.
	pageBytes = 16 << 10
	// KeepMinutes is how long a record outlasts its session: a week and a day, so that weekly backups overlap.
	KeepMinutes = 8 * 24 * 60
)

// Kind says what a Record is of.
type Kind uint8

// The kinds. Their numbers are part of the stored format. Any other use of an address that must be exact takes a new one.
const (
	Assigned Kind = iota + 1
	Released
	// Held says that the session had the address at that time. It began before the register did.
	Held
	// BackedUp says the same of the time of a backup. The session ended with the federation that was backed up.
	BackedUp
	// Emergency says that the session sent to an emergency destination then, from that core and cell.
	Emergency
)

// Record is one line of the register.
type Record struct {
	Kind    Kind
	Address session.Address
	IMSI    session.IMSI
	Session session.ID
	UnixMs  int64
	Core    session.CoreID
	Cell    session.Cell
	// Epoch is one under which the session was served, and so tells the holders of its IMSI apart: see session.Holder. It is zero below level 6.
	Epoch session.Epoch
}

// hasEpoch is set in the stored Kind of a record that has an Epoch. A page outlives upgrades, so it has no format of its own.
const hasEpoch = 0x40

// Code implements wire.Coder.
func (r *Record) Code(c *wire.Codec) {
	kind := r.Kind
	if r.Epoch != 0 {
		kind |= hasEpoch
	}
	wire.Int(c, &kind)
	if c.Reading() {
		r.Kind, r.Epoch = kind&^hasEpoch, 0
	}
	if kind&hasEpoch != 0 {
		wire.Int(c, &r.Epoch)
	}
	wire.Int(c, &r.Address)
	c.Fixed(r.IMSI[:])
	wire.Int(c, &r.Session)
	wire.Int(c, &r.UnixMs)
	wire.Int(c, &r.Core)
	wire.Int(c, &r.Cell)
}

// Each visits the records of a page. It reuses the Record.
func Each(page []byte, visit func(*Record)) error {
	var r Record
	for c := wire.Reader(page); c.More(); {
		r.Code(&c)
		if c.Err() != nil {
			return c.Err()
		}
		visit(&r)
	}
	return nil
}

// Register holds the first record of every live session, and all records of the last KeepMinutes.
// Full pages never change, and so can wait on the disk. The zero Register is empty.
type Register struct {
	// Shelve, unless it is nil, is given each page that has filled: see replica.Disk.
	Shelve func(*chunk.Chunk)
	// Unreadable says why a page could not be read back. The replica must then halt.
	Unreadable error

	lanes [Lanes]lane
	turn  uint8 // the lane that Expire looks at next
}

type lane struct {
	dropped uint64 // how many pages came before pages[0]
	pages   []page
	open    []byte // it only grows, so snapshots and readers share it
	minute  uint64 // of the last record in open
}

type page struct {
	records *chunk.Chunk
	minute  uint64 // of its last record
}

func laneOf(a session.Address) int { return int(a % emergencyLane) }

// Add appends a record, in one of the home's minutes.
func (g *Register) Add(r *Record, minute uint64) {
	l := &g.lanes[laneOf(r.Address)]
	if r.Kind == Emergency {
		l = &g.lanes[emergencyLane]
	}
	const day = 24 * 60
	if len(l.open) >= pageBytes || len(l.open) > 0 && minute/day != l.minute/day { // or a quiet lane would keep its records for ever
		g.seal(l)
	}
	c := wire.Writer(l.open)
	r.Code(&c)
	l.open, l.minute = c.Buffer(), minute
}

func (g *Register) seal(l *lane) {
	full := chunk.Of(l.open)
	l.pages, l.open = append(l.pages, page{full, l.minute}), nil
	if g.Shelve != nil {
		g.Shelve(full)
	}
}

// Expire drops at most one page that is overdue. It adds again the records whose sessions are still live.
func (g *Register) Expire(minute uint64, live func(session.ID) bool) {
	l := &g.lanes[g.turn]
	g.turn = (g.turn + 1) % Lanes
	if len(l.open) > 0 && minute > l.minute+KeepMinutes {
		g.seal(l)
	}
	if len(l.pages) == 0 || minute <= l.pages[0].minute+KeepMinutes {
		return
	}
	data, err := l.pages[0].records.Bytes()
	l.pages, l.dropped = slices.Clone(l.pages[1:]), l.dropped+1 // a View may share the list
	g.Unreadable = cmp.Or(g.Unreadable, err, Each(data, func(r *Record) {
		if r.Kind != Emergency && live(r.Session) {
			g.Add(r, minute)
		}
	}))
}

// Code writes or reads everything but the full pages.
func (g *Register) Code(c *wire.Codec) {
	wire.Int(c, &g.turn)
	if g.turn >= Lanes {
		c.Fail()
	}
	for i := range g.lanes {
		l := &g.lanes[i]
		wire.Int(c, &l.dropped)
		wire.List(c, &l.pages, func(p *page, c *wire.Codec) { wire.Int(c, &p.minute) })
		wire.Int(c, &l.minute)
		c.Bytes(&l.open)
		if c.Reading() {
			l.open = slices.Clone(l.open)
		}
	}
}

// Pages returns the full pages, for a snapshot.
func (g *Register) Pages() (pages []*chunk.Chunk) {
	for i := range g.lanes {
		for _, p := range g.lanes[i].pages {
			pages = append(pages, p.records)
		}
	}
	return pages
}

// SetPages follows Code. It takes what Pages returned from the front of some chunks, and returns the rest.
func (g *Register) SetPages(chunks []*chunk.Chunk) (rest []*chunk.Chunk, err error) {
	for i := range g.lanes {
		pages := g.lanes[i].pages
		if len(chunks) < len(pages) {
			return nil, errors.New("the snapshot lacks some of its address assignments")
		}
		for j := range pages {
			pages[j].records = chunks[j]
		}
		chunks = chunks[len(pages):]
	}
	return chunks, nil
}
