package edge

import (
	"encoding/binary"
	"hash/crc32"

	"baton/internal/edge/n2"
	"baton/internal/edge/records"
)

// answerers is the gNBs that have answered a request on N3. They are records, since a successor could not tell such a gNB,
// while N3 is cut, from one that never answers. A gNB that sets up under another name may be of another make.
// The list of names.go has those gNBs too, and outlasts the machine's restart.
//
//	the gNB's ID(4), the checksum of the RAN node name under which it answered(4), the rounds that have been settled(8), whether by Echo(1),
//	the requests that have been made(8), the rounds that are in doubt(8), the flags below(1), its lostRounds(16 each)
//
// Release 0.8.0 neither reads nor writes the last two.
type answerers struct{ *records.Store }

const (
	flagsAt, lostAt = 33, 34
	answererBytes   = lostAt + 16*len(lostRounds{})

	isUp      = 1 // its path, though rounds may be in doubt
	isLimited = 2 // its answers are
	// Above those are its lastRequests.
	lastRequestsShift = 2
)

// entryFor returns the start of the record that a gNB would have now. It is never zero.
func entryFor(g *gnb) uint64 {
	return uint64(g.ID)<<32 | uint64(crc32.ChecksumIEEE([]byte(g.name))|1)
}

// recordOf returns a gNB's under any name, or zeros.
func (a answerers) recordOf(g *gnb) (record [answererBytes]byte) {
	copy(record[:], a.Get(records.Answerer, uint64(g.ID)))
	return record
}

func (a answerers) entryOf(g *gnb) uint64 {
	record := a.recordOf(g)
	return binary.BigEndian.Uint64(record[:])
}

func (a answerers) put(g *gnb, entry uint64) {
	var record [answererBytes]byte
	binary.BigEndian.PutUint64(record[:], entry)
	binary.BigEndian.PutUint64(record[8:], g.path.Before+g.path.Settled)
	if g.path.echoes {
		record[16] = 1
	}
	binary.BigEndian.PutUint64(record[17:], g.path.numbered+g.path.Asked)
	p, used := &g.path, lostAt
	if p.isInDoubt() {
		binary.BigEndian.PutUint64(record[25:], p.Asked+1-p.Settled)
	}
	record[flagsAt] = byte(p.lastRequests()) << lastRequestsShift
	if !p.down {
		record[flagsAt] |= isUp
	}
	if p.limit.excused > 0 {
		record[flagsAt] |= isLimited
	}
	for i := 0; i < len(p.lost) && p.lost[i].upTo != 0; i, used = i+1, used+16 {
		binary.BigEndian.PutUint64(record[used:], p.lost[i].after)
		binary.BigEndian.PutUint64(record[used+8:], p.lost[i].upTo)
	}
	a.Put(records.Answerer, uint64(g.ID), record[:used])
}

// has reports whether a gNB has answered under its present name.
func (a answerers) has(g *gnb) bool { return a.entryOf(g) == entryFor(g) }

func (a answerers) note(g *gnb)   { a.put(g, entryFor(g)) }
func (a answerers) forget(g *gnb) { a.Delete(records.Answerer, uint64(g.ID)) }

// noteRounds follows the end of a round, its settling, and a change of its path.
func (a answerers) noteRounds(g *gnb) {
	if entry := a.entryOf(g); entry != 0 {
		a.put(g, entry)
	}
}

// recall tells a new process's gNB what its record says. It returns how many rounds were in doubt.
func (a answerers) recall(g *gnb) (doubted uint64, wasDown bool) {
	p, record := &g.path, a.recordOf(g)
	p.Answers, p.echoes = a.entryOf(g) != 0, record[16] != 0
	p.Before, p.numbered = binary.BigEndian.Uint64(record[8:]), binary.BigEndian.Uint64(record[17:])
	for i := range p.lost {
		p.lost[i] = span{binary.BigEndian.Uint64(record[lostAt+16*i:]), binary.BigEndian.Uint64(record[lostAt+16*i+8:])}
	}
	if record[flagsAt]&isLimited != 0 { // so that this process's first trial finds that too
		p.limit.nextTrial = longTrial
	}
	doubted = binary.BigEndian.Uint64(record[25:])
	if last := uint64(record[flagsAt] >> lastRequestsShift); last > 0 {
		doubted = max(doubted, last+1)
	}
	return doubted, record[flagsAt]&isUp == 0
}

// settledAt returns how many rounds have been settled at each gNB of which something holds.
func (a answerers) settledAt(which func(n2.GNBID) bool) map[uint32]uint64 {
	settled := map[uint32]uint64{}
	for id, record := range a.All(records.Answerer) {
		if which(n2.GNBID(id)) && len(record) >= flagsAt {
			settled[uint32(id)] = binary.BigEndian.Uint64(record[8:])
		}
	}
	return settled
}
