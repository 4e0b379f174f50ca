package edge

import (
	"encoding/binary"
	"hash/crc32"

	"baton/internal/edge/records"
)

// answerers is the gNBs that have answered a request on N3. They are records, since a successor could not tell such a gNB,
// while N3 is cut, from one that never answers. A gNB that sets up under another name may be of another make.
// The list of names.go has those gNBs too, and outlasts the machine's restart.
//
//	the gNB's ID(4), the checksum of the RAN node name under which it answered(4), the rounds that have been settled(8), whether by Echo(1)
type answerers struct{ *records.Store }

const answererBytes = 17

// entryFor returns the start of the record that a gNB would have now. It is never zero.
func entryFor(g *gnb) uint64 {
	return uint64(g.ID)<<32 | uint64(crc32.ChecksumIEEE([]byte(g.name))|1)
}

// entryOf returns a gNB's record under any name, or zeros.
func (a answerers) entryOf(g *gnb) (entry, settled uint64, echoes bool) {
	record := a.Get(records.Answerer, uint64(g.ID))
	if len(record) != answererBytes {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:]), record[16] != 0
}

func (a answerers) put(g *gnb, entry uint64) {
	var record [answererBytes]byte
	binary.BigEndian.PutUint64(record[:], entry)
	binary.BigEndian.PutUint64(record[8:], g.path.Before+g.path.Settled)
	if g.path.echoes {
		record[16] = 1
	}
	a.Put(records.Answerer, uint64(g.ID), record[:])
}

// has reports whether a gNB has answered under its present name.
func (a answerers) has(g *gnb) bool {
	entry, _, _ := a.entryOf(g)
	return entry == entryFor(g)
}

func (a answerers) note(g *gnb)   { a.put(g, entryFor(g)) }
func (a answerers) forget(g *gnb) { a.Delete(records.Answerer, uint64(g.ID)) }

// noteSettled follows the settling of a round.
func (a answerers) noteSettled(g *gnb) {
	if entry, _, _ := a.entryOf(g); entry != 0 {
		a.put(g, entry)
	}
}

// recall tells a new process's gNB what its record says.
func (a answerers) recall(g *gnb) {
	entry, settled, echoes := a.entryOf(g)
	g.path.Answers, g.path.Before, g.path.echoes = entry != 0, settled, echoes
}
