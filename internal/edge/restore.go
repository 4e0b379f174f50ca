package edge

import (
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/protocol/peer"
)

// A successor takes all input at once. It has only its gNBs, its calls and an index at first, and restores any other UE or connection
// when something names it. So every lookup by a name that comes from outside goes through connection, withTunnel or withName. The rest
// follow in the background, where the proxy paces the UEs that it keeps.

// A turn restores so many connections that have no such UE, or first messages. Either takes about half a millisecond.
const connectionsPerTurn, openingsPerTurn = 32, 1024

// inheritance is the index of what an earlier process has left. An entry may be of something that has been restored since.
type inheritance struct {
	remains  bool // something is still to be restored
	tunnels  table.Table[n2.TEID, n2.AMFID]
	names    table.Table[n2.TMSI, proxy.Serial]
	first    []proxy.Serial // UEs that are in calls, or whose names others have too
	unowned  []n2.AMFID     // connections that serve no UE of the proxy's
	owned    []n2.AMFID     // and the others
	openings []uint64
	byGNB    map[n2.GNBID][]n2.AMFID
	// lostRANIDs have been reset or used again since. No record of the earlier process has a claim to them.
	lostRANIDs map[ranKey]bool
	// The two after indexed have only its gNBs, for which either has been needed.
	indexed    map[n2.GNBID]bool
	byRANID    map[ranKey]n2.AMFID
	byDownlink map[n2.Tunnel]n2.AMFID
	// readdressed says that the gNBs send uplink to an address which the edge no longer has.
	readdressed bool
}

// Retain gives a new edge its records, before any input, and returns how many UEs an earlier process has left there.
// The edge then has that process's Associations.
func (e *Edge) Retain(now mono.Time, s *records.Store) (left int) {
	e.now, e.answerers = now, answerers{s}
	e.proxy.OnReopen(e.reopenPath)
	e.inherited.names.Reserve(s.Len(records.ProxyUE))
	left = e.proxy.KeepUEsIn(now, s, heir{e})
	in, self := &e.inherited, &e.keeper.self
	in.remains = e.read(records.Self, 0, self)
	in.readdressed = in.remains && self.n3 != e.network.n3
	e.readNames(!in.remains)
	if in.remains {
		e.recallSelf(self)
	} else {
		e.proxy.BeginAfresh()
	}
	e.indexConnections()
	if in.openings = s.IDs(records.Opening); len(in.openings) > 0 {
		e.openings.lastID = in.openings[len(in.openings)-1]
	}
	e.restoreGNBs()
	e.restorePlan()
	e.restoreSearch()
	e.restoreFormerTunnels()
	for _, serial := range in.first {
		e.proxy.Restore(now, serial)
	}
	if in.readdressed { // the next Flush forgets the old address
		e.restoreAll()
	}
	return left
}

func (e *Edge) indexConnections() {
	in := &e.inherited
	in.tunnels.Reserve(e.records().Len(records.Connection))
	in.byGNB, in.indexed, in.byRANID, in.byDownlink = map[n2.GNBID][]n2.AMFID{}, map[n2.GNBID]bool{}, map[ranKey]n2.AMFID{}, map[n2.Tunnel]n2.AMFID{}
	for id, record := range e.records().Skim(records.Connection) {
		var head connectionHead
		c := wire.Reader(record)
		head.Code(&c)
		for n := range head.tunnels.open().All() {
			in.tunnels.Put(head.tunnels[n].teid, n2.AMFID(id))
		}
		for i := 0; head.relay != nil && i < len(head.relay.tunnels); i++ {
			in.tunnels.Put(head.relay.tunnels[i].here, n2.AMFID(id))
		}
		e.serials.use(n2.AMFID(id), e.number)
		in.byGNB[head.gnb] = append(in.byGNB[head.gnb], n2.AMFID(id))
		if head.serves {
			in.owned = append(in.owned, n2.AMFID(id))
		} else {
			in.unowned = append(in.unowned, n2.AMFID(id))
		}
	}
	slices.Sort(in.unowned) // so that the entrance keeps its order
}

// headOf reports false unless a connection is still to be restored.
func (e *Edge) headOf(id n2.AMFID) (head connectionHead, ok bool) {
	coded := e.records().Get(records.Connection, uint64(id))
	if coded == nil || e.connections[id] != nil {
		return head, false
	}
	e.headsRead++
	c := wire.Reader(coded)
	head.Code(&c)
	return head, true
}

// restoreGNBs forgets those that the federation's file no longer lists as they were, and their associations.
func (e *Edge) restoreGNBs() {
	for _, id := range e.records().IDs(records.GNB) {
		var r gnbRecord
		if g := e.findGNB(n2.GNBID(id)); g != nil && e.read(records.GNB, id, &r) && g.Address == r.address && g.tunnel == netip.AddrPortFrom(r.n3, r.port) {
			g.name, g.areas = r.name, r.areas
			continue
		}
		e.records().Delete(records.GNB, id)
		e.disinherit(n2.GNBID(id))
	}
	for _, g := range e.gnbs {
		if e.isLane() {
			continue
		}
		if doubted, wasDown := e.answerers.recall(g); doubted > 0 {
			e.resumeDoubt(g, doubted-1, wasDown)
		}
	}
	e.unlisted = e.answerers.settledAt(func(id n2.GNBID) bool { return e.findGNB(id) == nil })
	for _, id := range e.records().IDs(records.Association) {
		var r associationRecord
		if !e.read(records.Association, id, &r) || r.setUp && e.records().Get(records.GNB, uint64(r.gnb)) == nil {
			e.records().Delete(records.Association, id)
			continue
		}
		a := &association{id: Association(id), peer: r.peer, streams: r.streams}
		e.associations[a.id] = a
		if r.setUp {
			a.gnb = e.findGNB(r.gnb)
			a.gnb.association = a
		}
	}
}

func (e *Edge) restorePlan() {
	if told := new(peer.Coverage); e.read(records.Plan, 0, told) {
		told.UnixMs = e.coreUnixMs()
		e.planned(told)
	}
}

// restoreSearch restores the UEs that have no session, and have yet to hear so. They are few, unless an edge has lost its records.
func (e *Edge) restoreSearch() {
	for _, name := range e.records().IDs(records.Untold) {
		var r untold
		if e.search.byName[n2.TMSI(name)] == nil && e.read(records.Untold, name, &r) {
			e.resumeSearch(&r)
		}
	}
	for _, name := range e.records().IDs(records.Dismissed) {
		if r := new(record); e.read(records.Dismissed, name, r) {
			u := &ue{context: r.context, keptAs: n2.TMSI(name)}
			e.resumeUE(u, r, nil)
		}
	}
}

// heir is the Edge as a proxy.Heir.
type heir struct{ *Edge }

func (e heir) Expect(serial proxy.Serial, data []byte) (urgent bool) {
	var head recordHead
	in, c := &e.inherited, wire.Reader(data)
	head.Code(&c)
	for _, name := range [...]n2.TMSI{head.name, head.formerName} {
		if name == 0 {
			continue
		}
		if has := in.names.At(name); *has == 0 || *has == serial {
			*has = serial
		} else {
			in.first = append(in.first, serial)
		}
	}
	if head.inCall {
		in.first = append(in.first, serial)
	}
	return head.urgent
}

func (r *record) isInCall() bool {
	return r.conn != 0 && r.context.sessions.where(func(s *pduSession) bool { return s.flows.Has(n2.VoiceFlow) }) != 0
}

// isUrgent reports whether a UE is in a call, or waits for something that no message of its own will start again.
func (r *record) isUrgent() bool {
	x := &r.context
	return r.isInCall() || r.handover.isUnderWay() || r.paged || r.procedure != noProcedure || x.sms.open || x.shared || x.former != nil
}

func (e heir) Inherit(now mono.Time, event *proxy.Event) {
	e.now = now
	r := new(record)
	switch {
	case wire.Decode(event.Data, r) != nil:
		e.proxy.Detach(e.now, event.UE)
	case event.UE == 0:
		e.searchFor(&r.context)
	default:
		u := e.adopt(event, r.context)
		u.kept, u.lentTo = digestsOf(event.Data, r.sharedBytes), e.proxy.LentTo(u.phone)
		if r.handover.isIncoming() {
			e.resumeIncoming(u, r)
		} else {
			e.resumeUE(u, r, e.restoreConn(r.conn))
		}
	}
}

// restoreConn gives a connection its place among the edge's, and no UE. It returns nil if there is no such connection to restore.
func (e *Edge) restoreConn(id n2.AMFID) *connectionRecord {
	c := &connection{}
	r := &connectionRecord{conn: c, clock: e.records().Clock()}
	if id == 0 || e.connections[id] != nil || !e.read(records.Connection, uint64(id), r) {
		return nil
	}
	g := e.findGNB(r.gnb)
	if g == nil || g.association == nil || r.hasRANID && (g.connections[r.ran] != nil || e.inherited.isLost(g, r.ran)) { // a gNB that has used its ID again has lost this one
		e.dropInherited(id)
		return nil
	}
	c.gnb, c.IDs, c.hasRANID, c.tunnels, c.relay = g, n2.IDs{AMF: id, RAN: r.ran}, r.hasRANID, r.tunnels, r.relay
	c.kept = digestOf(e.records().Get(records.Connection, uint64(id)))
	e.connections[id] = c
	if c.hasRANID {
		g.connections[c.RAN] = c
	} else {
		g.unnamed[id] = c
	}
	for n := range c.tunnels.open().All() {
		t := &c.tunnels[n]
		t.path = &g.path
		e.tunnels.Put(t.teid, c)
		if other := e.byDownlink[t.downlink]; t.downlink.Exists() && (other == nil || other.ue == nil && r.serves) {
			e.byDownlink[t.downlink] = c
		}
	}
	e.touchConn(c)
	c.phone = e.proxy.Restore(e.now, r.phone)
	e.resumeForwarding(c)
	return r
}

// connection returns the one that has an ID, or nil.
func (e *Edge) connection(id n2.AMFID) *connection {
	if c := e.connections[id]; c != nil || !e.inherited.remains {
		return c
	}
	if head, ok := e.headOf(id); ok {
		e.proxy.Restore(e.now, head.owner)
		if r := e.restoreConn(id); r != nil {
			e.resumeUnowned(r)
		}
	}
	return e.connections[id]
}

// withTunnel returns the connection whose tunnel ends here at a TEID, or nil.
func (e *Edge) withTunnel(teid n2.TEID) *connection {
	if c := e.tunnels.Get(teid); c != nil || !e.inherited.remains || teid == 0 {
		return c
	}
	e.connection(e.inherited.tunnels.Get(teid))
	return e.tunnels.Get(teid)
}

// withName returns the UEs that may be using a 5G-TMSI.
func (e *Edge) withName(name n2.TMSI) []*ue {
	if e.inherited.remains && name != 0 {
		e.proxy.Restore(e.now, e.inherited.names.Get(name))
	}
	return e.byTMSI[name]
}

// forEachInherited calls do for the connections of a gNB that are still to be restored. That reads each, so it is only for what is rare.
func (e *Edge) forEachInherited(g n2.GNBID, do func(n2.AMFID, *connectionHead)) {
	for _, id := range e.inherited.byGNB[g] {
		if head, ok := e.headOf(id); ok {
			do(id, &head)
		}
	}
}

// disinherit forgets those. Their UEs are idle when they are restored, or are searched for.
func (e *Edge) disinherit(g n2.GNBID) {
	e.forEachInherited(g, func(id n2.AMFID, _ *connectionHead) { e.dropInherited(id) })
}

// dropInherited forgets a connection. A UE whose session has ended is in no other record, and may not have heard of its end.
func (e *Edge) dropInherited(id n2.AMFID) {
	if head, ok := e.headOf(id); ok && head.owner == 0 {
		r := &connectionRecord{conn: &connection{}, clock: e.records().Clock()}
		if e.read(records.Connection, uint64(id), r) && r.ue != nil && r.ue.ending != nil && !r.ue.ending.superseded {
			e.searchFor(&r.ue.context)
		}
	}
	e.records().Delete(records.Connection, uint64(id))
	e.serials.free(id)
}

// restoreByRANID precedes a lookup by the gNB's ID alone, which only a reset or an error may give.
func (e *Edge) restoreByRANID(g *gnb, ran n2.RANID) {
	e.indexByNamesOf(g)
	e.connection(e.inherited.byRANID[ranKey{n2.GNBID(g.ID), ran}])
}

// restoreByDownlink precedes a lookup by the gNB's end of a tunnel, which only an Error Indication may give.
func (e *Edge) restoreByDownlink(g *gnb, t n2.Tunnel) {
	if t.TEID>>16 != strayTEIDs {
		e.indexByNamesOf(g)
		e.connection(e.inherited.byDownlink[t])
	}
}

func (e *Edge) indexByNamesOf(g *gnb) {
	in := &e.inherited
	if !in.remains || in.indexed[n2.GNBID(g.ID)] {
		return
	}
	in.indexed[n2.GNBID(g.ID)] = true
	e.forEachInherited(n2.GNBID(g.ID), func(id n2.AMFID, head *connectionHead) {
		if head.hasRANID {
			in.byRANID[ranKey{head.gnb, head.ran}] = id
		}
		for n := range head.tunnels.active().All() {
			in.byDownlink[head.tunnels[n].downlink] = id
		}
	})
}

// restoreSome does a turn's part of the background.
func (e *Edge) restoreSome() {
	in := &e.inherited
	if !in.remains {
		return
	}
	e.restoreOpenings(openingsPerTurn)
	for _, id := range takeFirst(&in.unowned, connectionsPerTurn) {
		e.connection(id)
	}
	if e.proxy.Restoring() {
		return
	}
	for _, id := range takeFirst(&in.owned, openingsPerTurn) { // only a connection whose UE was lost is still to be restored
		e.connection(id)
	}
	if len(in.openings)+len(in.unowned)+len(in.owned) == 0 {
		*in = inheritance{}
	}
}

func (e *Edge) restoreOpenings(most int) {
	for _, id := range takeFirst(&e.inherited.openings, most) {
		r := openingRecord{&opening{id: id}, e.records().Clock()}
		if !e.read(records.Opening, id, &r) {
			continue
		}
		if g := e.gnbOn(r.from); g == nil || e.inherited.isLost(g, r.message.RAN) || !e.enqueue(g, r.opening) {
			e.unkeepOpening(r.opening)
		}
	}
}

func (e *Edge) restoreAll() {
	e.proxy.RestoreAll(e.now)
	for e.inherited.remains {
		e.restoreSome()
	}
}

// dueAt returns when restoreSome is.
func (in *inheritance) dueAt(now mono.Time) mono.Time {
	if !in.remains {
		return mono.Never
	}
	return now.Add(shortTurn)
}

func takeFirst[T any](queue *[]T, most int) []T {
	taken := (*queue)[:min(len(*queue), most)]
	*queue = (*queue)[len(taken):]
	return taken
}
