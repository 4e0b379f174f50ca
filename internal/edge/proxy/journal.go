package proxy

import (
	"encoding/binary"
	"slices"

	"baton/internal/base/table"
	"baton/internal/edge/records"
	"baton/internal/phone"
)

// A call's books are stored a few times a second. In between, each of its frames adds a phone.Step to the journal. A turn's steps
// are one record, a page, which the mirror stores unread. Only a successor sorts them by UE.
//
// Steps are numbered through all pages. A page's id is the number of its first, and books begin with the number of the next.
//
//	the UE's serial number(4) its step(8)
const stepBytes, positionBytes = 12, 8

// journal is the steps that a successor may need.
//
// Invariant: a page is deleted only when no stored books are followed by a step of it.
type journal struct {
	page  []byte   // this turn's
	first uint64   // the number of that one's first step
	pages []uint64 // the id of each stored page, oldest first
	// readers is the books that began an interval, oldest first. Some have been replaced since.
	readers []reader
	left    *leftSteps // or nil
}

type reader struct {
	u    *ue
	from uint64
}

// noReader is the journalFrom of a UE whose books are followed by no step.
const noReader = 1<<64 - 1

func (j *journal) position() uint64 { return j.first + uint64(len(j.page)/stepBytes) }

func (j *journal) add(serial uint64, s phone.Step) {
	j.page = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(j.page, uint32(serial)), uint64(s))
}

func (p observer) Tallied(i phone.Index, s phone.Step) { p.journal.add(p.ues[i].id.serial(), s) }

func (p *Proxy) keepBooks(i phone.Index, books []byte, inInterval bool) {
	u, j := p.ues[i], &p.journal
	p.record = append(binary.LittleEndian.AppendUint64(p.record[:0], j.position()), books...)
	p.records.Put(records.Counters, u.id.serial(), p.record)
	if u.journalFrom = noReader; inInterval {
		u.journalFrom = j.position()
		j.readers = append(j.readers, reader{u, u.journalFrom})
	}
}

// keepJournal follows the turn's books.
func (p *Proxy) keepJournal() {
	j := &p.journal
	if len(j.page) > 0 {
		p.records.Put(records.Journal, j.first, j.page)
		j.pages = append(j.pages, j.first)
		j.first, j.page = j.position(), j.page[:0]
	}
	for len(j.readers) > 0 && j.readers[0].u.journalFrom != j.readers[0].from {
		j.readers[0], j.readers = reader{}, j.readers[1:]
	}
	if p.Restoring() {
		return
	}
	j.left = nil
	needed := j.first
	if len(j.readers) > 0 {
		needed = j.readers[0].from
	}
	for len(j.pages) > 0 && j.endOfOldest() <= needed {
		p.records.Delete(records.Journal, j.pages[0])
		j.pages = j.pages[1:]
	}
}

func (j *journal) endOfOldest() uint64 {
	if len(j.pages) > 1 {
		return j.pages[1]
	}
	return j.first
}

// leftSteps is an earlier process's journal, as a list for each UE.
type leftSteps struct {
	first  uint64                      // the number of steps[0]
	steps  []leftStep                  // in order
	latest table.Table[Serial, uint32] // one more than its place in steps
	room   []phone.Step
}

type leftStep struct {
	step    phone.Step
	earlier uint32 // as latest, for the same UE
}

// resume takes over an earlier process's pages.
func (j *journal) resume(s *records.Store) {
	*j = journal{pages: s.IDs(records.Journal)}
	if len(j.pages) == 0 {
		return
	}
	last := j.pages[len(j.pages)-1]
	j.first = last + uint64(len(s.Get(records.Journal, last))/stepBytes)
	l := &leftSteps{first: j.pages[0], steps: make([]leftStep, 0, j.first-j.pages[0])}
	for _, id := range j.pages {
		for entry := range slices.Chunk(s.Get(records.Journal, id), stepBytes) {
			latest := l.latest.At(Serial(binary.LittleEndian.Uint32(entry)))
			l.steps = append(l.steps, leftStep{phone.Step(binary.LittleEndian.Uint64(entry[4:])), *latest})
			*latest = uint32(len(l.steps))
		}
	}
	j.left = l
}

// booksOf returns the books that an earlier process has left of a UE, and the steps that follow them, which are valid until the next call.
func (p *Proxy) booksOf(serial Serial) (books []byte, steps []phone.Step) {
	record, l := p.records.Get(records.Counters, uint64(serial)), p.journal.left
	if len(record) < positionBytes {
		return nil, nil
	}
	if l != nil {
		from := binary.LittleEndian.Uint64(record)
		steps = l.room[:0]
		for at := l.latest.Get(serial); at > 0 && l.first+uint64(at) > from; at = l.steps[at-1].earlier {
			steps = append(steps, l.steps[at-1].step)
		}
		slices.Reverse(steps)
		l.room = steps
	}
	return record[positionBytes:], steps
}
