package records

import (
	"math/bits"

	cache "baton/internal/base/memory"
)

// A call's counters are put for every frame, and the next frame makes them stale. To replace them where they lie would touch a page
// that nothing else has touched since, which took a tenth of the loop. So every change is appended to a log, and one store of the
// log's end commits a turn. The log is a chain of blocks, called segments. When the oldest is dropped, those of its entries that are
// still their records' latest are copied to blocks of their own.
const (
	segmentClass = 15
	// logBytes holds two frames of each of a footprint's calls.
	logBytes = 4 << 20
	// A segment is dropped after logTurns in any case, since it may have the keys of a UE that has left. A log that has grown past
	// busySegments in so few, and still grows, waits busyLogTurns. By then calls have replaced their records, which so need no copying.
	logTurns, busyLogTurns, busySegments = 256, 4096, 4
)

// An entry is a head, an id and a record, padded to a multiple of entryHeader. A segment's entries end at a head of zero.
const idAt, entryHeader = 8, 16

type head struct {
	kind    Kind
	deletes bool
	length  int
	written uint32 // the low bits of its turn
}

const deletesBit, lengthShift, writtenShift = 1 << 7, 8, 32

func (h head) word() uint64 {
	w := uint64(h.kind) | uint64(h.length)<<lengthShift | uint64(h.written)<<writtenShift
	if h.deletes {
		w |= deletesBit
	}
	return w
}

func (h head) entryBytes() offset { return offset(h.length+2*entryHeader-1) &^ (entryHeader - 1) }

func (s *Store) headAt(entry offset) head { return headOf(s.word(entry)) }

func headOf(w uint64) head {
	return head{Kind(w % kinds), w&deletesBit != 0, int(uint32(w) >> lengthShift), uint32(w >> writtenShift)}
}

func (s *Store) recordAt(entry offset) []byte {
	length := s.headAt(entry).length
	return s.bytes[entry+entryHeader:][:length:length]
}

type log struct {
	segments   []segment // the oldest first
	bytes      int
	end, limit offset   // of the entries in the newest, and of its room
	settling   []offset // room for dropSegment
	latest     []uint64 // a bit for each place at which an entry may begin: it is in the log, and the index names it
}

type segment struct {
	block offset
	begun uint64 // in this turn
}

const bytesPerWord = 64 * entryHeader

func (l *log) note(entry offset) {
	word := int(entry / bytesPerWord)
	if word >= len(l.latest) {
		l.latest = append(l.latest, make([]uint64, word+1-len(l.latest))...)
	}
	l.latest[word] |= 1 << (entry / entryHeader % 64)
}

func (l *log) isLatest(entry offset) bool {
	word := int(entry / bytesPerWord)
	return word < len(l.latest) && l.latest[word]&(1<<(entry/entryHeader%64)) != 0
}

// forget undoes note, and reports whether there was anything to undo.
func (l *log) forget(entry offset) bool {
	if !l.isLatest(entry) {
		return false
	}
	l.latest[entry/bytesPerWord] &^= 1 << (entry / entryHeader % 64)
	return true
}

func (s *Store) append(h head, id uint64, record []byte) offset {
	size := h.entryBytes()
	if s.log.end+size > s.log.limit {
		s.beginSegment(max(classFor(size), segmentClass))
	}
	entry := s.log.end
	s.setWord(entry, h.word())
	s.setWord(entry+idAt, id)
	copy(s.bytes[entry+entryHeader:], record)
	s.log.end += size
	cache.PrefetchBytes(s.bytes[s.log.end:min(s.log.end+size, s.log.limit)]) // the next one's room
	return entry
}

func (s *Store) beginSegment(class int) {
	block := s.take(class)
	s.setUse(block, asSegment)
	if n := len(s.log.segments); n > 0 {
		s.publish(s.log.segments[n-1].block+nextAt, uint64(block))
	}
	s.chain(block)
}

func (s *Store) chain(block offset) {
	l := &s.log
	l.segments, l.bytes = append(l.segments, segment{block, s.Turn()}), l.bytes+int(s.sizeOf(block))
	l.end, l.limit = block+blockHeader, block+s.sizeOf(block)
}

// trimLog follows a commit. Its work is in proportion to what the turns have written.
func (s *Store) trimLog() {
	l := &s.log
	for l.bytes > logBytes && len(l.segments) > 1 {
		s.dropSegment()
	}
	switch oldest, newest := l.segments[0], l.segments[len(l.segments)-1]; {
	case len(l.segments) > busySegments && s.Turn()-newest.begun < logTurns && s.Turn()-oldest.begun < busyLogTurns:
	case s.Turn()-oldest.begun < logTurns:
	case len(l.segments) > 1:
		s.dropSegment()
	case l.end > oldest.block+blockHeader:
		s.beginSegment(segmentClass) // the next commit ends in that one, and so can drop this
	}
}

// dropSegment may be cut off and done again: until the log begins after it, the segment overrules the blocks that it fills.
func (s *Store) dropSegment() {
	l := &s.log
	oldest := l.segments[0].block
	end := oldest + s.sizeOf(oldest)
	l.settling = l.settling[:0]
	for word := oldest / bytesPerWord; word <= (end-1)/bytesPerWord && int(word) < len(l.latest); word++ {
		for left := l.latest[word]; left != 0; left &= left - 1 {
			if entry := word*bytesPerWord + offset(bits.TrailingZeros64(left))*entryHeader; entry >= oldest && entry < end {
				l.settling = append(l.settling, entry)
				cache.PrefetchBytes(s.bytes[entry:][:entryHeader])
			}
		}
	}
	for _, entry := range l.settling {
		h := s.headAt(entry)
		s.index[h.kind].Prefetch(s.word(entry+idAt) + 1)
		cache.PrefetchBytes(s.bytes[entry:][:h.entryBytes()])
	}
	for _, entry := range l.settling {
		s.settle(entry)
	}
	l.segments, l.bytes = l.segments[1:], l.bytes-int(end-oldest)
	s.publish(firstAt, uint64(l.segments[0].block))
	s.erase(oldest)
}

// settle copies an entry of the log to a block.
func (s *Store) settle(entry offset) {
	h := s.headAt(entry)
	block := s.take(classFor(h.entryBytes()))
	copy(s.bytes[block+blockHeader:], s.bytes[entry:entry+h.entryBytes()])
	s.setUse(block, asRecord)
	s.log.forget(entry)
	s.index[h.kind].At(s.word(entry+idAt) + 1).entry = block + blockHeader
}
