package edge

import (
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
)

// Index is what a successor must know of its UEs and connections before it takes any input. A mirror keeps one up to date, and so
// reads no record at a takeover.
type Index struct {
	ues         *proxy.Index
	connections table.Table[n2.AMFID, connectionOutline]
}

type connectionOutline struct {
	tunnels []n2.TEID // that end here
	serves  bool
}

// IndexOf reads all of some records.
func IndexOf(s *records.Store) *Index {
	x := &Index{ues: proxy.IndexOf(s, outliner())}
	for id, record := range s.All(records.Connection) {
		x.Note(records.Connection, id, record)
	}
	return x
}

func outliner() func(data []byte) proxy.Outline {
	r := new(record)
	return func(data []byte) proxy.Outline {
		if *r = (record{}); wire.Decode(data, r) != nil {
			return proxy.Outline{Urgent: true}
		}
		return proxy.Outline{Names: [...]uint32{uint32(r.context.tmsi), uint32(r.context.formerTMSI)}, Urgent: r.isUrgent()}
	}
}

// Clear follows the wiping of the records.
func (x *Index) Clear() { *x = Index{ues: &proxy.Index{Outline: outliner()}} }

// Note takes a record that has changed, or nil for one that has been deleted.
func (x *Index) Note(k records.Kind, id uint64, record []byte) {
	switch {
	case k != records.Connection || id == 0:
		x.ues.Note(k, id, record)
	case record == nil:
		x.connections.Delete(n2.AMFID(id))
	default:
		var head connectionHead
		c, outline := wire.Reader(record), x.connections.At(n2.AMFID(id))
		head.Code(&c)
		outline.tunnels, outline.serves = outline.tunnels[:0], head.serves
		for n := range head.tunnels.open().All() {
			outline.tunnels = append(outline.tunnels, head.tunnels[n].teid)
		}
		for i := 0; head.relay != nil && i < len(head.relay.tunnels); i++ {
			outline.tunnels = append(outline.tunnels, head.relay.tunnels[i].here)
		}
	}
}

func (e *Edge) indexConnections(x *Index) {
	in := &e.inherited
	for _, id := range slices.Sorted(x.connections.Keys()) {
		outline := x.connections.Get(id)
		for _, teid := range outline.tunnels {
			in.tunnels.Put(teid, id)
		}
		if outline.serves {
			in.owned = append(in.owned, id)
		} else {
			in.unowned = append(in.unowned, id)
		}
	}
}
