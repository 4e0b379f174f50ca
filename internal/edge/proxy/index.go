package proxy

import (
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Outline is what a successor must know of the edge's Data of a UE before it takes any input.
type Outline struct {
	Names  [2]uint32
	Urgent bool // it is to be restored soon
}

// Index has an outline of each UE in some records. To read those of a footprint takes longer than a call may wait, so a mirror keeps one up to date.
type Index struct {
	// Outline reads the Data of Remember, which it may not keep.
	Outline func(data []byte) Outline

	ues table.Table[Serial, summary]
}

type summary struct {
	session session.ID
	Outline
	served bool  // it is not over
	kinds  uint8 // a bit for each of IndexedKinds that it has
}

// IndexedKinds are the records of which an Index is to be told.
var IndexedKinds = [...]records.Kind{records.Counters, records.Checkpoint, records.ProxyUE}

// IndexOf reads all of some records.
func IndexOf(s *records.Store, outline func(data []byte) Outline) *Index {
	x := &Index{Outline: outline}
	for _, k := range IndexedKinds {
		for id, record := range s.All(k) {
			x.Note(k, id, record)
		}
	}
	return x
}

// Note takes a record that has changed, or nil for one that has been deleted.
func (x *Index) Note(k records.Kind, id uint64, record []byte) {
	bit := slices.Index(IndexedKinds[:], k)
	if bit < 0 || Serial(id) == 0 {
		return
	}
	u := x.ues.At(Serial(id))
	if u.kinds |= 1 << bit; record == nil {
		u.kinds &^= 1 << bit
	}
	switch c := wire.Reader(record); {
	case u.kinds == 0:
		x.ues.Delete(Serial(id))
	case k == records.Checkpoint:
		var r stateRecord
		r.Code(&c)
		u.session = phone.SessionOf(r.state).ID
	case k == records.ProxyUE:
		var own ownRecord
		own.Code(&c)
		if u.Outline, u.served = (Outline{}), c.Err() == nil && !own.isOver(); u.served {
			u.Outline = x.Outline(own.data)
			u.Urgent = u.Urgent || own.isUnderWay()
		}
	}
}
