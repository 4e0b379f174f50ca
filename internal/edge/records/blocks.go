package records

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	cache "baton/internal/base/memory"
)

// Memory outlives a process. An edge's has its UEs' keys, so nobody else may read it.
type Memory interface {
	// Bytes returns all of it. It is zero where it has never been written.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could.
	Grow() bool
}

// Heap is a Memory that ends with its process.
type Heap []byte

// Bytes implements Memory.
func (h *Heap) Bytes() []byte { return *h }

// Grow implements Memory.
func (h *Heap) Grow() bool {
	*h = append(*h, make([]byte, max(len(*h), 1<<segmentClass))...)
	return true
}

// offset is a place in the memory.
type offset uint32

// The memory begins with a few words. lanes.go says how those commit a turn.
const formatAt, turnAt, endsAt, firstAt, clockAt, marksAt, firstBlockAt offset = 0, 8, 16, 32, 40, 48, 64

// A run of blocks follows, up to a class of zero. A block has 2^class bytes for ever, so the next process can walk them.
//
//	class(1) use(1) unused(6) | the next segment(8) | one entry, or a segment's
const (
	useShift, nextAt, blockHeader = 8, 8, 16
	leastClass, mostClass         = 6, 24
)

// use says what a block holds. One that holds nothing is zero after its class.
type use uint8

const (
	unused use = iota
	asRecord
	asSegment
)

// blocks is a Memory, and which of its blocks are free.
type blocks struct {
	memory  Memory
	bytes   []byte
	top     offset // the end of the last block
	free    [mostClass + 1][]offset
	spilled bool
	// beforePublish is for tests.
	beforePublish func(at offset)
}

func (b *blocks) word(at offset) uint64 { return binary.NativeEndian.Uint64(b.bytes[at:]) }

func (b *blocks) setWord(at offset, w uint64) { binary.NativeEndian.PutUint64(b.bytes[at:], w) }

// publish sets a word at once, after all earlier writes and before all later ones. Only such words change what the next process finds.
func (b *blocks) publish(at offset, w uint64) {
	if b.beforePublish != nil {
		b.beforePublish(at)
	}
	atomic.StoreUint64((*uint64)(unsafe.Pointer((*[8]byte)(b.bytes[at:]))), w)
}

func (b *blocks) classOf(block offset) int { return int(uint8(b.word(block))) }

func (b *blocks) sizeOf(block offset) offset { return 1 << b.classOf(block) }

func (b *blocks) useOf(block offset) use { return use(b.word(block) >> useShift) }

func (b *blocks) setUse(block offset, u use) {
	b.publish(block, uint64(b.classOf(block))|uint64(u)<<useShift)
}

func classFor(entryBytes offset) int {
	return max(bits.Len32(uint32(blockHeader+entryBytes-1)), leastClass)
}

// prefetch fetches the start of a block. publish would wait for that line, and for every store before it.
func (b *blocks) prefetch(block offset) { cache.PrefetchBytes(b.bytes[block:][:1<<leastClass]) }

// takenAhead is how many takes before its own a free block is fetched.
const takenAhead = 2

// take returns a free block.
func (b *blocks) take(class int) offset {
	if free := b.free[class]; len(free) > 0 {
		if b.free[class] = free[:len(free)-1]; len(free) > takenAhead {
			b.prefetch(free[len(free)-1-takenAhead])
		}
		return free[len(free)-1]
	}
	block := b.top
	b.top += 1 << class
	b.reach(b.top + blockHeader)
	clear(b.bytes[block : b.top+blockHeader]) // the run ends at a class of zero, whatever lies beyond
	b.publish(block, uint64(class))
	return block
}

// reach makes the memory so long. If it cannot grow, the records move to the heap. Those left behind would soon be out of date,
// and a successor would use their NAS COUNTs again, so they are wiped.
func (b *blocks) reach(end offset) {
	for len(b.bytes) < int(end) {
		if !b.memory.Grow() {
			heap := Heap(slices.Clone(b.bytes))
			b.wipe()
			b.memory, b.spilled = &heap, true
		}
		b.bytes = b.memory.Bytes()
	}
}

func (b *blocks) wipe() {
	if len(b.bytes) >= int(firstBlockAt) {
		b.publish(formatAt, 0)
	}
	clear(b.bytes)
}

// erase frees a block, and wipes the keys that it may have had.
func (b *blocks) erase(block offset) {
	b.setUse(block, unused)
	clear(b.bytes[block+nextAt : block+b.sizeOf(block)])
	b.free[b.classOf(block)] = append(b.free[b.classOf(block)], block)
}
