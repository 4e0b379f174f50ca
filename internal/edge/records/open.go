package records

import (
	"math"
	"slices"
	"sync"
)

// formatWord is unlike the first word of any earlier layout.
const formatWord = 0xba70<<48 | Format<<8

// Open takes over a Memory and those of any lanes, with the last turn that an earlier process has committed there.
// It wipes them all if it cannot read one.
func Open(m Memory, lanes ...Memory) *Store {
	s := newGroup(m, lanes)
	s.open()
	return s
}

// New wipes them, and keeps records there.
func New(m Memory, lanes ...Memory) *Store {
	s := newGroup(m, lanes)
	s.Clear()
	return s
}

// open may itself be cut off at any instruction.
func (s *Store) open() {
	if slices.ContainsFunc(s.all, (*Store).isForeign) {
		s.Clear()
		return
	}
	for _, each := range s.all {
		each.findMark()
	}
	if !s.indexAll() {
		s.Clear()
		return
	}
	for _, each := range s.all {
		clear(each.bytes[each.log.end:each.log.limit])
		each.bury()
	}
}

// indexAll reads the memories side by side, since the calls wait for it. It changes none, and reports whether all are sound.
func (s *Store) indexAll() bool {
	sound := make([]bool, len(s.all))
	var readers sync.WaitGroup
	for i, each := range s.all {
		readers.Go(func() { sound[i] = each.replay(each.walk()) })
	}
	readers.Wait()
	return !slices.Contains(sound, false)
}

func (s *Store) isForeign() bool {
	return len(s.bytes) < int(firstBlockAt) || s.word(formatAt) != formatWord
}

// Clear removes every record at once, for a member that is to become a mirror. The turns are counted anew.
func (s *Store) Clear() {
	for _, each := range s.all {
		each.wipe()
		*each = Store{
			blocks: blocks{memory: each.memory, bytes: each.bytes, top: firstBlockAt, spilled: each.spilled, beforePublish: each.beforePublish},
			front:  s, all: each.all,
		}
		each.reach(firstBlockAt)
		each.beginSegment(segmentClass)
		each.setWord(firstAt, uint64(each.log.segments[0].block))
		each.setWord(endAt(0), uint64(each.log.end))
	}
	for _, each := range slices.Backward(s.all) { // the front's vouches for the others
		each.publish(formatAt, formatWord)
	}
}

// walk indexes the blocks that hold records, and returns the segments.
func (s *Store) walk() (segments []offset) {
	for s.top = firstBlockAt; int(s.top)+blockHeader <= len(s.bytes); s.top += s.sizeOf(s.top) {
		block := s.top
		if class := s.classOf(block); class < leastClass || class > mostClass || int(block)+1<<class > len(s.bytes) {
			break
		}
		entry := block + blockHeader
		switch h := s.headAt(entry); {
		case s.useOf(block) == asSegment:
			segments = append(segments, block)
		case s.useOf(block) == asRecord && s.sound(entry, block+s.sizeOf(block)) && s.index[h.kind].Get(s.word(entry+idAt)+1).entry == 0:
			s.index[h.kind].Put(s.word(entry+idAt)+1, place{entry, h.written})
		default:
			s.dying = append(s.dying, block)
		}
	}
	return segments
}

func (s *Store) sound(entry, limit offset) bool {
	h := s.headAt(entry)
	return h.kind != 0 && entry+h.entryBytes() <= limit && s.word(entry+idAt) != math.MaxUint64
}

// replay indexes the log up to its committed end, and leaves all else to bury. It reports false if the log is damaged.
func (s *Store) replay(segments []offset) bool {
	unchained := map[uint64]bool{}
	for _, block := range segments {
		unchained[uint64(block)] = true
	}
	l, end := &s.log, s.word(endAt(s.mark))
	for next := s.word(firstAt); len(l.segments) == 0 || uint64(l.end) != end; next = s.word(offset(next) + nextAt) {
		if !unchained[next] {
			return false
		}
		delete(unchained, next)
		for s.chain(offset(next)); uint64(l.end) != end && l.end < l.limit && s.word(l.end) != 0; l.end += s.headAt(l.end).entryBytes() {
			if !s.sound(l.end, l.limit) {
				return false
			}
			h := s.headAt(l.end)
			s.enter(change{s.word(l.end + idAt), l.end, h.kind, h.deletes}, h.written)
		}
	}
	for _, block := range segments {
		if unchained[uint64(block)] {
			s.dying = append(s.dying, block)
		}
	}
	return true
}
