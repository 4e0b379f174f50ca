package billing

import (
	"cmp"
	"errors"
	"iter"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

const (
	// pageTabs make a page of about 20 kB, which is read whole to find one.
	pageTabs = 256
	// runLength sessions with consecutive ids share an entry of the index. Most that end in one week began in it too.
	runLength = 16
)

// archive holds the tabs of ended sessions, encoded, in pages that never change and so can wait on the disk.
// Only the index is in memory. A page may have a stale copy of a tab that was fetched: the index then names a later page, or none.
type archive struct {
	pages []page // oldest first
	first uint32 // one less than the number of pages[0]
	index map[session.ID][runLength]uint32
	tabs  int // in the index

	lastRead   *chunk.Chunk // counts come in runs, so its bytes are kept
	lastBytes  []byte
	unreadable error
}

type page struct {
	tabs   *chunk.Chunk
	minute uint64 // none of its sessions ended later
}

// archived is a tab in a page, with what is needed to forget it.
type archived struct {
	session session.ID
	row     uint32
	epoch   session.Epoch
	encoded []byte
}

func (t *archived) code(c *wire.Codec) {
	wire.Int(c, &t.session)
	wire.Int(c, &t.row)
	wire.Int(c, &t.epoch)
	c.Bytes(&t.encoded)
}

// pageOf returns the number of the page that has a session's tab, or zero.
func (a *archive) pageOf(id session.ID) uint32 { return a.index[id/runLength][id%runLength] }

func (a *archive) list(id session.ID, number uint32) {
	if a.index == nil {
		a.index = map[session.ID][runLength]uint32{}
	}
	run := a.index[id/runLength]
	if run[id%runLength] == 0 {
		a.tabs++
	}
	run[id%runLength] = number
	a.index[id/runLength] = run
}

func (a *archive) unlist(id session.ID) {
	run := a.index[id/runLength]
	run[id%runLength] = 0
	a.tabs--
	if run == [runLength]uint32{} {
		delete(a.index, id/runLength)
	} else {
		a.index[id/runLength] = run
	}
}

// pageFormat returns the first byte of a page that is written at a level, which is the format of its tabs.
func pageFormat(l level.Logged) uint8 {
	if l.Has(level.V6) {
		return uint8(level.V6)
	}
	return uint8(level.V4)
}

// add makes a page of some tabs, and returns it.
func (a *archive) add(tabs []*Tab, minute uint64, format uint8) *chunk.Chunk {
	out := wire.Writer([]byte{format})
	var scratch []byte
	for _, t := range tabs {
		c := wire.Writer(scratch[:0])
		c.SetFormat(format)
		t.code(&c)
		scratch = c.Buffer()
		(&archived{t.Session, t.Row, t.Ownership.Epoch, scratch}).code(&out)
		a.list(t.Session, a.first+uint32(len(a.pages))+1)
	}
	made := chunk.Of(append([]byte(nil), out.Buffer()...))
	a.pages = append(a.pages, page{made, minute})
	return made
}

// tabsIn yields the tabs of a page, stale or not, each with its format.
func (a *archive) tabsIn(p *chunk.Chunk) iter.Seq2[archived, uint8] {
	return func(yield func(archived, uint8) bool) {
		if p != a.lastRead {
			data, err := p.Bytes()
			if err != nil {
				a.unreadable = cmp.Or(a.unreadable, err)
				return
			}
			a.lastRead, a.lastBytes = p, data
		}
		c := wire.Reader(a.lastBytes)
		var format uint8
		wire.Int(&c, &format)
		for c.More() {
			var t archived
			t.code(&c)
			if c.Err() == nil && !yield(t, format) {
				return
			}
		}
		a.unreadable = cmp.Or(a.unreadable, c.Err())
	}
}

// read returns a copy of a session's tab, or nil.
func (a *archive) read(id session.ID) *Tab {
	number := a.pageOf(id)
	if number == 0 {
		return nil
	}
	for found, format := range a.tabsIn(a.pages[number-a.first-1].tabs) {
		if found.session != id {
			continue
		}
		t, c := &Tab{ended: true}, wire.Reader(found.encoded)
		c.SetFormat(format)
		t.code(&c)
		if c.Err() == nil && len(t.accounts) > 0 {
			return t
		}
	}
	a.unreadable = cmp.Or(a.unreadable, wire.ErrMalformed)
	return nil
}

func (a *archive) overdue(horizon uint64) bool {
	return len(a.pages) > 0 && Closed(a.pages[0].minute, horizon)
}

// dropOldest drops the first page, and tells of each tab that goes with it.
func (a *archive) dropOldest(dropped func(archived)) {
	a.first++
	for t := range a.tabsIn(a.pages[0].tabs) {
		if a.pageOf(t.session) == a.first {
			a.unlist(t.session)
			dropped(t)
		}
	}
	a.pages[0] = page{}
	a.pages = a.pages[1:]
}

// code writes or reads everything but the pages' bytes. The index is made again from those.
func (a *archive) code(c *wire.Codec) {
	wire.List(c, &a.pages, func(p *page, c *wire.Codec) { wire.Int(c, &p.minute) })
}

// Unreadable says why a page of the archive could not be read. The replica must then halt, and pass on nothing that followed.
func (s *Tabs) Unreadable() error { return s.archive.unreadable }

// Pages returns the archive, for a snapshot.
func (s *Tabs) Pages() []*chunk.Chunk {
	pages := make([]*chunk.Chunk, len(s.archive.pages))
	for i, p := range s.archive.pages {
		pages[i] = p.tabs
	}
	return pages
}

// SetPages follows Code. It takes what Pages returned from the front of some chunks, and returns the rest.
func (s *Tabs) SetPages(chunks []*chunk.Chunk) (rest []*chunk.Chunk, err error) {
	a := &s.archive
	if len(chunks) < len(a.pages) {
		return nil, errors.New("the snapshot lacks some of its ended sessions")
	}
	for i := range a.pages {
		a.pages[i].tabs = chunks[i]
		for t := range a.tabsIn(chunks[i]) {
			if s.Get(t.session) != nil || s.Withdrawn != nil && s.Withdrawn(t.row) {
				continue
			}
			if a.pageOf(t.session) == 0 {
				s.countEnded(t.row, t.session)
			}
			a.list(t.session, uint32(i)+1)
		}
	}
	return chunks[len(a.pages):], a.unreadable
}
