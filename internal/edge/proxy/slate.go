package proxy

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"

	"baton/internal/base/table"
)

// A slate keeps records in memory that outlives the process, which may be killed between any two instructions.
//
// The memory is a run of blocks. Each has a size that is a power of two and never changes, so the next process can walk them.
// A record is never changed in place: its new version goes into a free block, and only then is the old one erased. The next
// process takes the latest version of each key whose checksum is right.
//
//	class(1) format(1) unused(2) checksum(4) | version(8) key(8) length(4) bytes
const (
	classAt, formatAt, checksumAt, versionAt, keyAt, lengthAt, headerBytes = 0, 1, 4, 8, 16, 24, 28
	// A block has 2^class bytes.
	leastClass, mostClass = 7, 24
	// slateFormat changes with the coding of any record. Those of another format are dropped, and their UEs register again.
	slateFormat = 3
)

// Memory outlives a process. An edge's has its UEs' keys, so nobody else may read it.
type Memory interface {
	// Bytes returns all of it. It is zero where it has never been written.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could.
	Grow() bool
}

// block is one more than a block's offset. Zero is none.
type block uint32

// slate is the records in a Memory. The zero slate keeps none.
type slate struct {
	memory  Memory
	bytes   []byte
	end     int // of the last block
	free    [mostClass + 1][]block
	version uint64 // the latest
}

// found is a record that an earlier process has left.
type found struct {
	key     uint64
	version uint64
	block   block
}

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// open takes over a Memory, and returns the latest version of each of its records, in the order of their blocks.
func (s *slate) open(m Memory) []found {
	*s = slate{memory: m, bytes: m.Bytes()}
	all := make([]found, 0, len(s.bytes)>>leastClass/2)
	var places table.Table[uint64, int32] // by one more than a key: one more than its place in all
	for s.end < len(s.bytes) {
		class := s.bytes[s.end+classAt]
		if class < leastClass || class > mostClass || s.end+1<<class > len(s.bytes) {
			break
		}
		b := block(s.end + 1)
		s.end += 1 << class
		if !s.sound(b) {
			s.erase(&b)
			continue
		}
		r := found{order.Uint64(s.at(b)[keyAt:]), s.versionOf(b), b}
		s.version = max(s.version, r.version)
		place := places.At(r.key + 1)
		if *place == 0 {
			all = append(all, r)
			*place = int32(len(all))
			continue
		}
		if rival := &all[*place-1]; r.version > rival.version {
			r, *rival = *rival, r
		}
		s.erase(&r.block)
	}
	return all
}

func (s *slate) at(b block) []byte {
	start := s.bytes[b-1:]
	return start[:1<<start[classAt]]
}

func (s *slate) versionOf(b block) uint64 { return order.Uint64(s.at(b)[versionAt:]) }

func (s *slate) sound(b block) bool {
	room := s.at(b)
	end := headerBytes + int(order.Uint32(room[lengthAt:]))
	if room[formatAt] != slateFormat || s.versionOf(b) == 0 || order.Uint64(room[keyAt:]) == math.MaxUint64 || end > len(room) {
		return false
	}
	return crc32.Checksum(room[versionAt:end], castagnoli) == order.Uint32(room[checksumAt:])
}

// read returns a record, or nil for no block. It is valid until the next write.
func (s *slate) read(b block) []byte {
	if b == 0 {
		return nil
	}
	room := s.at(b)
	return room[headerBytes:][:order.Uint32(room[lengthAt:])]
}

// write replaces the record at *b, which may be none. It reports false if there is no room, and the old one is then erased.
func (s *slate) write(b *block, key uint64, record []byte) bool {
	fresh := s.take(classFor(record))
	if fresh != 0 {
		s.fill(fresh, key, record)
	}
	return s.replace(b, fresh)
}

// duplicate is write for the record in another block, which keeps its version.
func (s *slate) duplicate(b *block, from block) bool {
	record := s.read(from)
	fresh := s.take(classFor(record))
	if fresh != 0 {
		copy(s.at(fresh)[formatAt:], s.at(from)[formatAt:headerBytes+len(record)])
	}
	return s.replace(b, fresh)
}

func classFor(record []byte) int { return max(bits.Len(uint(headerBytes+len(record)-1)), leastClass) }

func (s *slate) replace(b *block, fresh block) bool {
	s.erase(b)
	*b = fresh
	return fresh != 0
}

// fill puts the next version of a record into a block that has room for it, and nothing that is still needed.
func (s *slate) fill(b block, key uint64, record []byte) {
	room := s.at(b)
	s.version++
	room[formatAt] = slateFormat
	order.PutUint64(room[versionAt:], s.version)
	order.PutUint64(room[keyAt:], key)
	order.PutUint32(room[lengthAt:], uint32(len(record)))
	end := headerBytes + copy(room[headerBytes:], record)
	order.PutUint32(room[checksumAt:], crc32.Checksum(room[versionAt:end], castagnoli))
}

// take returns a free block, or zero.
func (s *slate) take(class int) block {
	if class > mostClass {
		return 0
	}
	if free := s.free[class]; len(free) > 0 {
		s.free[class] = free[:len(free)-1]
		return free[len(free)-1]
	}
	for s.end+1<<class > len(s.bytes) {
		if s.end >= 1<<31 || !s.memory.Grow() {
			return 0
		}
		s.bytes = s.memory.Bytes()
	}
	clear(s.bytes[s.end:min(s.end+1<<class+1, len(s.bytes))]) // the run of blocks ends at a class of zero, whatever lies beyond
	s.bytes[s.end+classAt] = byte(class)
	s.end += 1 << class
	return block(s.end - 1<<class + 1)
}

// erase frees the block at *b, if there is one, and wipes the keys that it may have had.
func (s *slate) erase(b *block) {
	if *b == 0 {
		return
	}
	room := s.at(*b)
	clear(room[formatAt:])
	s.free[room[classAt]] = append(s.free[room[classAt]], *b)
	*b = 0
}
