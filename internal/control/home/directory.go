package home

import (
	"cmp"
	"maps"
	"slices"

	"baton/internal/base/memory"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// Only the cores that hold a session learn of its new home. Gateways, anchors and other phones' cores go on telling its issuer.
// What they have logged as told is forwarded through this home's log and feed, behind the parcel, with its first sender's name.

// directory knows which home has a subscriber or a session, and forwards what comes for one that has left.
//
// Invariant: only a giver sends to a taker, through its feed, so nothing that is forwarded overtakes the subscriber.
type directory struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	tabs        *billing.Tabs
	feeds       *feeds

	notes notes
	// finished lists the givers of the pending round that have sent this home everything. It includes itself, if it is one.
	finished []session.ShardID
}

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

// noteFinished follows a giver's last parcel of the pending round.
func (dir *directory) noteFinished(giver session.ShardID) { dir.finished = append(dir.finished, giver) }

// endRound follows the layout in which every slot has its new home.
func (dir *directory) endRound() { dir.finished = nil }

func (dir *directory) hasGivenAll() bool { return slices.Contains(dir.finished, dir.self) }

// HomeOf returns the shard to ask about an IMSI in a realm. While its slot moves, that is the giver until the subscriber has left it,
// and the taker once the subscriber has arrived. In between, each names the other.
func (dir *directory) HomeOf(realm session.CoreID, imsi session.IMSI) session.ShardID {
	holder, next := dir.layout.Directory.Homes(dir.layout.Directory.SlotOf(realm, imsi))
	if holder == next || slices.Contains(dir.finished, holder) {
		return next
	}
	row, known := dir.subscribers.rowOf(imsi)
	if !known || dir.realmOf(dir.subscribers.at(row)) != realm {
		return holder
	}
	if gone := dir.subscribers.at(row).gone; gone && dir.self == holder || !gone && dir.self == next {
		return next
	}
	return holder
}

// mayCreate reports whether a subscriber may be created here. No attach or request would find one that was at another shard.
// Only one shard ever creates in a slot: its giver until that has finished, and then its taker.
func (dir *directory) mayCreate(in *admin.Subscriber) bool {
	realm := cmp.Or(in.Realm, dir.self.Core())
	holder, _ := dir.layout.Directory.Homes(dir.layout.Directory.SlotOf(realm, in.IMSI))
	return !dir.AtLevel(level.V4) ||
		dir.HomeOf(realm, in.IMSI) == dir.self && (holder == dir.self || slices.Contains(dir.finished, holder))
}

// MovedTo returns where to send what comes for a subscriber that this home has given away, or zero if it has not.
func (dir *directory) MovedTo(imsi session.IMSI) session.ShardID {
	row, known := dir.subscribers.rowOf(imsi)
	if !known || !dir.subscribers.at(row).gone {
		return 0
	}
	return dir.route(dir.slotOf(dir.subscribers.at(row)))
}

// isForeign reports whether another home may have a session.
func (dir *directory) isForeign(id session.ID) bool {
	return !dir.Holds(id) && dir.Issuer(id) != dir.self || dir.Elsewhere(id) != 0
}

// Holds reports whether this home has a session, or its tab.
func (dir *directory) Holds(id session.ID) bool {
	return dir.sessions.Get(id) != nil || dir.tabs.Has(id)
}

// Issuer returns the home that holds a session, or has a note of it if anybody holds it.
func (en *env) Issuer(id session.ID) session.ShardID { return en.layout.Issuers.Of(id) }

// Elsewhere returns where to send what comes for a session that has left this home, or zero if it has not.
func (dir *directory) Elsewhere(id session.ID) session.ShardID {
	if len(dir.notes.order) == 0 {
		return 0
	}
	slot := dir.notes.slots.Get(id)
	if slot == 0 || dir.Holds(id) {
		return 0
	}
	return dir.route(slot)
}

// MayBeInFlight reports whether a session that has left this home is in a slot that is being moved.
func (dir *directory) MayBeInFlight(id session.ID) bool {
	holder, next := dir.layout.Directory.Homes(dir.notes.slots.Get(id))
	return holder != next
}

// route returns the next hop to a slot's subscriber that is not here, or zero if it can be nowhere else.
// Only a giver sends to a taker, since only its feed is in order with the parcel.
func (en *env) route(slot federation.Slot) session.ShardID {
	switch holder, next := en.layout.Directory.Homes(slot); {
	case holder != en.self:
		return holder
	case next != en.self:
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

func (rh *rehoming) takeForwarded(m *forwarded) {
	var (
		bill   peer.Bill
		counts peer.DatedCounts
	)
	switch {
	case m.lane == stream.Report:
		rh.takeReport(m.from, peer.Reports.Decode(m.entry), rh.unixMs)
	case m.lane == stream.Usage && wire.Decode(m.entry, &bill) == nil:
		rh.books.Bill(m.from, &bill)
	case m.lane == stream.Counts && wire.Decode(m.entry, &counts) == nil:
		rh.books.DatedCounts(m.from, &counts)
	}
}

func sessionOf(report wire.Coder) session.ID {
	if named, ok := report.(interface{ Session() session.ID }); ok {
		return named.Session()
	}
	return 0
}

// Report applies an entry of a serving shard's report stream, in its turn and at the session's home.
func (rh *rehoming) Report(from session.ShardID, report wire.Coder, unixMs int64) {
	if len(rh.arrivals) == 0 || !rh.park(sessionOf(report), from, report) {
		rh.takeReport(from, report, unixMs)
	}
}

func (rh *rehoming) takeReport(from session.ShardID, report wire.Coder, unixMs int64) {
	if marker, ok := report.(*peer.EndMarker); ok && rh.takeMarker(marker.ID, from) {
		return
	}
	if to := rh.directory.Elsewhere(sessionOf(report)); to != 0 {
		rh.feeds.send(to, &forwarded{from, stream.Report, peer.Reports.Append(nil, report)}, true)
		return
	}
	rh.mobility.applyReport(from, report, unixMs)
}

// forwardCounts sends on those that are for sessions which have left, and returns the others. A receipt goes by its own session.
func (dir *directory) forwardCounts(from session.ShardID, c *peer.Counts, unixMs int64) *peer.Counts {
	if len(dir.notes.order) == 0 {
		return c
	}
	forward := func(to session.ShardID, c peer.Counts) {
		dir.feeds.send(to, &forwarded{from, stream.Counts, wire.Append(nil, &peer.DatedCounts{Counts: c, UnixMs: dir.date(unixMs)})}, false)
	}
	home, rest, leaving := dir.Elsewhere(c.ID), *c, *c
	rest.Counts, leaving.Counts = nil, nil
	for _, n := range c.Counts {
		isReceipt := n.Kind == session.Receipt || n.Kind == session.KeptReceipt
		switch {
		case isReceipt && dir.Elsewhere(n.Session) != 0:
			forward(dir.Elsewhere(n.Session), peer.Counts{Counts: []session.Count{n}})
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
func (dir *directory) forwardBill(from session.ShardID, b *peer.Bill) bool {
	if !dir.HasRehomed() || dir.Holds(b.Session) {
		return false
	}
	to := cmp.Or(dir.Elsewhere(b.Session), dir.MovedTo(b.IMSI))
	if to != 0 {
		dir.feeds.send(to, &forwarded{from, stream.Usage, wire.Append(nil, b)}, false)
	}
	return to != 0
}

// forwardedReceipts is those of a gateway's counts that are for one other home.
type forwardedReceipts struct{ peer.LateReceipts }

// forwardedSiblingReceipts is the same for counts that a sibling has handed in.
type forwardedSiblingReceipts struct{ peer.SiblingReceipts }

// forwardReceipts sends on a gateway's counts of the sessions that have left.
func (dir *directory) forwardReceipts(node session.NodeID, m *peer.LateReceipts) {
	if len(dir.notes.order) == 0 {
		return
	}
	batches := map[session.ShardID]*forwardedReceipts{}
	for i, u := range m.Uplinks {
		id := u.Session(dir.self)
		to := dir.Elsewhere(id)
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
		if node == m.Latest.Gateway() {
			dir.feeds.send(to, batches[to], false)
		} else {
			dir.feeds.send(to, &forwardedSiblingReceipts{peer.SiblingReceipts{LateReceipts: batches[to].LateReceipts, Of: node}}, false)
		}
	}
}
