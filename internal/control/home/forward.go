package home

import (
	"cmp"
	"maps"
	"slices"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Only the cores that hold a session learn of its new home. Gateways, anchors and other phones' cores go on telling its issuer.
// What they have logged as told is forwarded through this home's log and feed, behind the parcel, with its first sender's name.

// notes has the slot of every session that this home has given away, or has inherited the prefix of. A slot's home is in the layout,
// so a note is never out of date, and forwarding takes one hop outside a round however often the subscriber has moved.
type notes struct {
	order []session.ID
	slots table.Table[session.ID, federation.Slot]
}

func (n *notes) add(id session.ID, slot federation.Slot) {
	if n.slots.Get(id) == 0 {
		n.order = append(memory.MakeRoom(n.order), id)
		n.slots.Put(id, slot)
	}
}

func (n *notes) code(c *wire.Codec) {
	order := n.order
	wire.List(c, &order, func(id *session.ID, c *wire.Codec) {
		wire.Int(c, id)
		slot := n.slots.Get(*id)
		wire.Int(c, &slot)
		n.add(*id, slot)
	})
}

// Holds reports whether this home has a session, or its tab.
func (s *State) Holds(id session.ID) bool { return s.sessions.Get(id) != nil || s.books.tabs.Has(id) }

// Issuer returns the home that holds a session, or has a note of it if anybody holds it.
func (s *State) Issuer(id session.ID) session.ShardID { return s.layout.Issuers.Of(id) }

// Elsewhere returns where to send what comes for a session that has left this home, or zero if it has not.
func (s *State) Elsewhere(id session.ID) session.ShardID {
	if len(s.rehoming.notes.order) == 0 {
		return 0
	}
	slot := s.rehoming.notes.slots.Get(id)
	if slot == 0 || s.Holds(id) {
		return 0
	}
	return s.route(slot)
}

// MayBeInFlight reports whether a session that has left this home is in a slot that is being moved.
func (s *State) MayBeInFlight(id session.ID) bool {
	holder, next := s.layout.Directory.Homes(s.rehoming.notes.slots.Get(id))
	return holder != next
}

// route returns the next hop to a slot's subscriber that is not here, or zero if it can be nowhere else.
// Only a giver sends to a taker, since only its feed is in order with the parcel.
func (s *State) route(slot federation.Slot) session.ShardID {
	switch holder, next := s.layout.Directory.Homes(slot); {
	case holder != s.self:
		return holder
	case next != s.self:
		return next
	}
	return 0
}

// forwarded is an entry of a core's stream.
type forwarded struct {
	from  session.ShardID
	lane  stream.Lane
	entry []byte
}

func (m *forwarded) Code(c *wire.Codec) {
	wire.Int(c, &m.from)
	wire.Int(c, &m.lane)
	c.Bytes(&m.entry)
}

func (s *State) takeForwarded(m *forwarded) {
	var (
		bill   peer.Bill
		counts peer.DatedCounts
	)
	switch {
	case m.lane == stream.Report:
		s.takeReport(m.from, peer.Reports.Decode(m.entry), s.books.unixMs)
	case m.lane == stream.Usage && wire.Decode(m.entry, &bill) == nil:
		s.Bill(m.from, &bill)
	case m.lane == stream.Counts && wire.Decode(m.entry, &counts) == nil:
		s.DatedCounts(m.from, &counts)
	}
}

func sessionOf(report wire.Coder) session.ID {
	if named, ok := report.(interface{ Session() session.ID }); ok {
		return named.Session()
	}
	return 0
}

// Report applies an entry of a serving shard's report stream, in its turn and at the session's home.
func (s *State) Report(from session.ShardID, report wire.Coder, unixMs int64) {
	if len(s.rehoming.arrivals) == 0 || !s.rehoming.park(sessionOf(report), from, report) {
		s.takeReport(from, report, unixMs)
	}
}

func (s *State) takeReport(from session.ShardID, report wire.Coder, unixMs int64) {
	if marker, ok := report.(*peer.EndMarker); ok && s.takeMarker(marker.ID, from) {
		return
	}
	if to := s.Elsewhere(sessionOf(report)); to != 0 {
		s.send(to, &forwarded{from, stream.Report, peer.Reports.Append(nil, report)}, true)
		return
	}
	s.applyReport(from, report, unixMs)
}

// forwardCounts sends on those that are for sessions which have left, and returns the others. A receipt goes by its own session.
func (s *State) forwardCounts(from session.ShardID, c *peer.Counts, unixMs int64) *peer.Counts {
	if len(s.rehoming.notes.order) == 0 {
		return c
	}
	forward := func(to session.ShardID, c peer.Counts) {
		s.send(to, &forwarded{from, stream.Counts, wire.Append(nil, &peer.DatedCounts{Counts: c, UnixMs: s.date(unixMs)})}, false)
	}
	home, rest, leaving := s.Elsewhere(c.ID), *c, *c
	rest.Counts, leaving.Counts = nil, nil
	for _, n := range c.Counts {
		isReceipt := n.Kind == session.Receipt || n.Kind == session.KeptReceipt
		switch {
		case isReceipt && s.Elsewhere(n.Session) != 0:
			forward(s.Elsewhere(n.Session), peer.Counts{Counts: []session.Count{n}})
		case isReceipt || home == 0:
			rest.Counts = append(rest.Counts, n)
		default:
			leaving.Counts = append(leaving.Counts, n)
		}
	}
	if home == 0 {
		return &rest
	}
	forward(home, leaving)
	return &peer.Counts{Counts: rest.Counts}
}

// forwardBill sends on a record of a subscriber that has left, and reports whether it has. The session may be long forgotten.
func (s *State) forwardBill(from session.ShardID, b *peer.Bill) bool {
	if !s.HasRehomed() || s.Holds(b.Session) {
		return false
	}
	to := cmp.Or(s.Elsewhere(b.Session), s.MovedTo(b.IMSI))
	if to != 0 {
		s.send(to, &forwarded{from, stream.Usage, wire.Append(nil, b)}, false)
	}
	return to != 0
}

// forwardedReceipts is those of a gateway's counts that are for one other home.
type forwardedReceipts struct{ peer.LateReceipts }

// forwardReceipts sends on a gateway's counts of the sessions that have left.
func (s *State) forwardReceipts(m *peer.LateReceipts) {
	if len(s.rehoming.notes.order) == 0 {
		return
	}
	batches := map[session.ShardID]*forwardedReceipts{}
	for i, u := range m.Uplinks {
		id := u.Session(s.self)
		to := s.Elsewhere(id)
		if to == 0 {
			continue
		}
		if batches[to] == nil {
			batches[to] = &forwardedReceipts{peer.LateReceipts{Receipts: peer.Receipts{Number: m.Number, Latest: m.Latest}}}
		}
		var ageS uint32
		if len(m.AgesS) > 0 {
			ageS = m.AgesS[i]
		}
		u.Serial = peer.SerialAt(to, id)
		batches[to].Uplinks, batches[to].AgesS = append(batches[to].Uplinks, u), append(batches[to].AgesS, ageS)
	}
	for _, to := range slices.Sorted(maps.Keys(batches)) {
		s.send(to, batches[to], false)
	}
}
