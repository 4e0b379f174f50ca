package pair

import (
	"encoding/binary"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/witness"
)

// terms are a pairing's. The zero terms are none.
type terms struct {
	id        witness.PairingID
	witnesses []vote // an odd number
}

// vote is one of a pairing's witnesses.
type vote struct {
	node session.NodeID
	mark witness.Mark
}

func (t *terms) Code(c *wire.Codec) {
	wire.Int(c, &t.id)
	wire.List(c, &t.witnesses, func(v *vote, c *wire.Codec) {
		wire.Int(c, &v.node)
		v.mark.Code(c)
	})
}

// seat says what a member's records are good for. It is saved before anybody hears of a change.
// It has a memory of its own, since it changes in the middle of the loop's turns.
type seat struct {
	memory *records.Store

	serves   bool
	terms    terms
	released witness.PairingID // the last pairing that it has given up as a mirror
	tenure   witness.Tenure    // its own, or that of the member that it mirrors

	// sawAlone says that it has not served since it heard the other serve alone. So it has won no pairing that the other has now.
	// From level 7, in a record of its own.
	sawAlone bool
}

const sawAloneID = 1

func (s *seat) Code(c *wire.Codec) {
	c.Bool(&s.serves)
	s.terms.Code(c)
	wire.Int(c, &s.released)
	wire.Int(c, &s.tenure)
}

// Open opens a member's records, and wipes them unless its seat says that they may be of use.
func Open(seatMemory, recordMemory records.Memory, lanes ...records.Memory) *records.Store {
	var s seat
	if wire.Decode(records.Open(seatMemory).Get(records.Origin, 0), &s) != nil || !s.serves && s.terms.id == 0 {
		return records.New(recordMemory, lanes...)
	}
	return records.Open(recordMemory, lanes...)
}

// open takes the last process's seat, unless the records that it speaks of have been wiped. What it knows of the other's pairings holds even then.
func (s *seat) open(m records.Memory, store *records.Store) {
	kept := records.Open(m)
	if wire.Decode(kept.Get(records.Origin, 0), s) != nil {
		*s = seat{}
	} else if store.Get(records.Origin, 0) == nil {
		*s = seat{released: s.released}
	}
	s.memory, s.sawAlone = kept, !s.serves && kept.Get(records.Origin, sawAloneID) != nil
	s.save()
}

func (s *seat) save() {
	s.memory.Put(records.Origin, 0, wire.Append(nil, s))
	if s.sawAlone = s.sawAlone && !s.serves; s.sawAlone {
		s.memory.Put(records.Origin, sawAloneID, nil)
	} else {
		s.memory.Delete(records.Origin, sawAloneID)
	}
	s.memory.Commit()
}

// beganID is that of the Origin record which says when the records began empty. From level 7.
const beganID = 1

func noteBeginning(store *records.Store, now mono.Time) {
	store.Put(records.Origin, beganID, binary.AppendVarint(nil, int64(store.Clock().Keep(now))))
}

// beginningOf returns that time, which may be before this machine's zero, or else mono.Never.
func beginningOf(store *records.Store) mono.Time {
	if at, n := binary.Varint(store.Get(records.Origin, beganID)); n > 0 {
		return mono.Time(at - int64(store.Clock()))
	}
	return mono.Never
}

func noteOrigin(store *records.Store) {
	store.Put(records.Origin, 0, nil)
	store.Commit()
}

// Single readies the records of an edge that has one member. It wipes any that were in a pairing: the other member may have gone on from them.
// It reports whether it has kept them.
func Single(seatMemory records.Memory, store *records.Store) (kept bool) {
	var s seat
	s.open(seatMemory, store)
	if s.serves && s.terms.id == 0 {
		return true
	}
	store.Clear()
	noteOrigin(store)
	s.serves, s.terms = true, terms{}
	s.save()
	return false
}

// Served reports whether the last process with this seat served, and so whether what it has left queued belongs to these records.
func (m *Member) Served() bool { return m.seat.serves }
