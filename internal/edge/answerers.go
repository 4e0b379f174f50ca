package edge

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"baton/internal/edge/records"
)

// answerers is the gNBs that have answered a request on N3. It outlasts the process, since the next could not tell such a gNB,
// while N3 is cut, from one that never answers. A gNB that sets up under another name may be of another make.
// The list of names.go has those gNBs too, and outlasts the machine's restart.
//
//	the gNB's ID(4), the checksum of the RAN node name under which it answered(4), the rounds that have been settled(8)
//
// Zeros are no entry.
type answerers struct{ records.Memory }

const answererBytes = 16

// processMemory is a records.Memory that ends with the process.
type processMemory []byte

func (m *processMemory) Bytes() []byte { return *m }

func (m *processMemory) Grow() bool {
	*m = append(*m, make([]byte, answererBytes)...)
	return true
}

// RetainPaths gives a new edge the memory in which it keeps what it knows of its gNBs, before Retain.
func (e *Edge) RetainPaths(m records.Memory) {
	e.answerers = answerers{m}
	for _, g := range e.gnbs {
		if entry := e.answerers.entryOf(g); entry != nil {
			g.path.Answers, g.path.Before = true, binary.BigEndian.Uint64(entry[8:])
		}
	}
}

// noteSettled follows the settling of a round.
func (a answerers) noteSettled(g *gnb) {
	if entry := a.entryOf(g); entry != nil {
		binary.BigEndian.PutUint64(entry[8:], g.path.Before+g.path.Settled)
	}
}

// entryFor returns the entry that a gNB would have now. It is never zero.
func entryFor(g *gnb) uint64 {
	return uint64(g.ID)<<32 | uint64(crc32.ChecksumIEEE([]byte(g.name))|1)
}

func (a answerers) find(wanted func(entry uint64) bool) []byte {
	for entry := range slices.Chunk(a.Bytes(), answererBytes) {
		if wanted(binary.BigEndian.Uint64(entry)) {
			return entry
		}
	}
	return nil
}

// entryOf returns a gNB's entry under any name, or nil.
func (a answerers) entryOf(g *gnb) []byte {
	return a.find(func(entry uint64) bool { return entry != 0 && uint32(entry>>32) == g.ID })
}

// has reports whether a gNB has answered under its present name.
func (a answerers) has(g *gnb) bool {
	entry := a.entryOf(g)
	return entry != nil && binary.BigEndian.Uint64(entry) == entryFor(g)
}

func (a answerers) forget(g *gnb) { clear(a.entryOf(g)) }

// note adds a gNB that has no entry, unless the memory is full.
func (a answerers) note(g *gnb) {
	if free := a.find(func(entry uint64) bool { return entry == 0 }); free != nil {
		binary.BigEndian.PutUint64(free, entryFor(g))
	} else if a.Grow() {
		a.note(g)
	}
}
