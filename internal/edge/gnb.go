package edge

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
)

// Association names an SCTP association. The host picks it, and never uses one twice.
type Association uint64

// association is an SCTP association from an address at which some gNB is listed.
type association struct {
	id      Association
	peer    netip.Addr
	streams uint16 // that the edge may send on
	gnb     *gnb   // from NG Setup on
}

// gnb is a base station that the federation's file lists for this edge. It has connections only while it has an association.
type gnb struct {
	federation.GNB
	tunnel      netip.AddrPort
	path        path
	use         pathUse
	shared      rounds // by a front, with its lanes
	name        string
	areas       []n2.Area
	association *association // nil until NG Setup, and after that association ends
	connections map[n2.RANID]*connection
	openings    map[n2.RANID]*opening    // its first messages that wait
	unnamed     map[n2.AMFID]*connection // those to which it has yet to give an ID
}

// AssociationUp takes a new association, and reports false if no listed gNB has its address. The host then aborts it.
func (e *Edge) AssociationUp(now mono.Time, a Association, peer netip.Addr, outStreams uint16) bool {
	e.now = now
	if !slices.ContainsFunc(e.gnbs, func(g *gnb) bool { return g.Address == peer }) {
		e.counters[GNBsRefused]++
		return false
	}
	e.associations[a] = &association{id: a, peer: peer, streams: outStreams}
	e.keepAssociation(e.associations[a])
	return true
}

// Associations lists those that are up. After Retain, the host must end each that it does not have.
func (e *Edge) Associations() []Association { return slices.Sorted(maps.Keys(e.associations)) }

// AssociationDown says that an association has ended. Its UEs keep their sessions, and become idle.
func (e *Edge) AssociationDown(now mono.Time, a Association) {
	e.now = now
	if ended := e.associations[a]; ended != nil {
		e.dropAssociation(ended)
	}
}

func (e *Edge) dropAssociation(a *association) {
	delete(e.associations, a.id)
	e.records().Delete(records.Association, uint64(a.id))
	if g := a.gnb; g != nil {
		g.association = nil
		if e.flushed && !e.isLane() { // or it has ended with the last process, which says nothing of the gNB
			e.doubtPath(g)
		}
		e.dropConnections(g)
	}
}

func (e *Edge) abort(a *association) {
	e.dropAssociation(a)
	e.out.Abort(a.id)
}

// inOrder lists some of a gNB's connections, also those to which it has not yet given an ID.
func (g *gnb) inOrder(wanted func(*connection) bool) (list []*connection) {
	for _, some := range [...]iter.Seq[*connection]{maps.Values(g.connections), maps.Values(g.unnamed)} {
		for c := range some {
			if wanted(c) {
				list = append(list, c)
			}
		}
	}
	slices.SortFunc(list, func(a, b *connection) int { return cmp.Compare(a.AMF, b.AMF) })
	return list
}

// dropConnections forgets all of a gNB's connections, also those whose first messages wait.
func (e *Edge) dropConnections(g *gnb) {
	e.dropOpenings(g)
	e.retireInherited(g)
	e.disinherit(n2.GNBID(g.ID))
	for _, c := range g.inOrder(func(*connection) bool { return true }) {
		if u := c.ue; u != nil && u.conn == c {
			e.proxy.NoteLostGNB(e.now, u.phone)
		}
		e.closed(c)
	}
}

// listGNBs brings the gNBs into line with the file. One whose addresses have changed must set up again.
func (e *Edge) listGNBs(listed []federation.GNB) {
	former := e.gnbs
	e.gnbs = nil
	for _, entry := range listed {
		g := &gnb{GNB: entry, tunnel: entry.Tunnel(), connections: map[n2.RANID]*connection{}, openings: map[n2.RANID]*opening{}, unnamed: map[n2.AMFID]*connection{}}
		g.path.GNB = entry.ID
		if i := slices.IndexFunc(former, func(old *gnb) bool { return old.SameStation(entry) }); i >= 0 {
			g = former[i]
		}
		e.gnbs = append(e.gnbs, g)
	}
	for _, g := range former {
		if slices.Contains(e.gnbs, g) {
			continue
		}
		if g.association != nil {
			e.abort(g.association)
		}
		e.records().Delete(records.GNB, uint64(g.ID))
	}
}

func (e *Edge) findGNB(id n2.GNBID) *gnb {
	for _, g := range e.gnbs {
		if g.ID == uint32(id) {
			return g
		}
	}
	return nil
}

// setUp is NG Setup (TS 38.413 8.7.1). It erases what the gNB had, as a reset does. The edge agrees to no retention of UEs.
// A gNB that networks share may have another's PLMN in its global ID, so only what it broadcasts counts (8.7.1.4).
func (e *Edge) setUp(a *association, m *n2.NGSetupRequest) {
	g := e.findGNB(m.GNB)
	cause, ok := e.checkAreas(m.Areas)
	if g == nil || g.Address != a.peer || (a.gnb != nil && a.gnb != g) {
		cause, ok = n2.OperatorIntervention, false
	}
	if !ok {
		e.counters[GNBsRefused]++
		e.refusal = &Refusal{GNB: uint32(m.GNB), Address: a.peer, Why: e.explain(cause)}
		e.post(a, commonStream, &n2.NGSetupFailure{Cause: cause})
		return
	}
	if g.association != nil && g.association != a {
		e.abort(g.association) // the gNB has restarted
	}
	if e.refusal != nil && e.refusal.Address == a.peer {
		e.refusal = nil
	}
	a.gnb, g.association, g.name = g, a, m.Name
	g.areas = m.Areas
	e.keepAssociation(a)
	e.keepGNB(g)
	e.tell(g, &n2.NGSetupResponse{Name: e.network.name, GUAMI: e.network.guami, Slice: e.network.slice})
	e.dropConnections(g)
	if !e.isLane() {
		e.probePath(g)
	}
	e.searchAnew()
	if e.entrance.overloaded {
		e.tell(g, &n2.OverloadStart{})
	}
}

// broadcasts reports whether a gNB serves a network.
func (g *gnb) broadcasts(plmn n2.PLMN) bool {
	return slices.ContainsFunc(g.areas, func(a n2.Area) bool { return a.TAI.PLMN == plmn })
}

// checkAreas reports whether a gNB serves the federation's tracking area and slice, and if not, which it lacks.
func (e *Edge) checkAreas(areas []n2.Area) (n2.Cause, bool) {
	cause := n2.UnknownPLMN
	for _, area := range areas {
		if area.TAI != e.network.tai {
			continue
		}
		cause = n2.SliceNotSupported
		if slices.ContainsFunc(area.Slices, e.network.hasSlice) {
			return n2.Cause{}, true
		}
	}
	return cause, false
}

// trackingAreas returns the federation's tracking area, and as many of a gNB's others in this network as a list holds
// (TS 24.501 9.11.3.9, TS 38.413 9.2.4.1). A UE that is in one of those must find it in its list, and be paged there.
func (n *network) trackingAreas(g *gnb) []n2.TAI {
	const most = 16
	list := []n2.TAI{n.tai}
	for _, area := range g.areas {
		if area.TAI.PLMN == n.tai.PLMN && len(list) < most && !slices.Contains(list, area.TAI) {
			list = append(list, area.TAI)
		}
	}
	return list
}

// hasSlice reports whether s is the network's. An SD of all ones is the same as none (TS 23.003 28.4.2).
func (n *network) hasSlice(s n2.Slice) bool {
	if bytes.Equal(s.SD, noSD) {
		s.SD = nil
	}
	return s.SST == n.slice.SST && bytes.Equal(s.SD, n.slice.SD)
}

var noSD = []byte{0xff, 0xff, 0xff}

// updateConfiguration is RAN Configuration Update (TS 38.413 8.7.2).
func (e *Edge) updateConfiguration(g *gnb, m *n2.RANConfigurationUpdate) {
	if cause, ok := e.checkAreas(m.Areas); !ok && len(m.Areas) > 0 {
		e.tell(g, &n2.RANConfigurationUpdateFailure{Cause: cause})
		return
	}
	if m.Name != "" {
		g.name = m.Name
	}
	if len(m.Areas) > 0 {
		g.areas = m.Areas
	}
	e.keepGNB(g)
	e.tell(g, &n2.RANConfigurationUpdateAcknowledge{})
}

// reset is NG Reset from the gNB (TS 38.413 8.7.4.2.2).
func (e *Edge) reset(g *gnb, m *n2.NGReset) {
	if m.All {
		e.dropConnections(g)
	}
	for _, ids := range m.Some {
		if c := e.named(g, ids); c != nil {
			e.closed(c)
		} else if ids.AMF == nil && ids.RAN != nil {
			e.loseRANID(g, *ids.RAN)
		}
	}
	e.tell(g, &n2.NGResetAcknowledge{Some: m.Some})
}

// errorIndicated takes a gNB's Error Indication. If the gNB does not know a connection, the edge forgets it too (TS 38.413 10.6).
func (e *Edge) errorIndicated(g *gnb, m *n2.ErrorIndication) {
	e.counters[ErrorsIndicated]++
	if m.Cause != n2.UnknownLocalID && m.Cause != n2.InconsistentRemoteID {
		return
	}
	c := e.named(g, m.PartialIDs)
	switch {
	case c == nil:
	case m.RAN != nil && c.hasRANID && c.RAN != *m.RAN && m.Cause == n2.UnknownLocalID: // its UE has left by Xn, and has come back under another ID
	default:
		e.closed(c)
	}
}

// named returns the connection of g that has the AMF's ID if one is given, or else the gNB's. It may return nil.
func (e *Edge) named(g *gnb, ids n2.PartialIDs) *connection {
	switch {
	case ids.AMF != nil:
		if c := e.connection(*ids.AMF); c != nil && c.gnb == g {
			return c
		}
	case ids.RAN != nil:
		e.restoreByRANID(g, *ids.RAN)
		return g.connections[*ids.RAN]
	}
	return nil
}

// commonStream carries what is about no one connection (TS 38.412 7).
const commonStream = 0

func (e *Edge) tell(g *gnb, m n2.Message) {
	if g.association != nil {
		e.post(g.association, commonStream, m)
	}
}

// tellAbout sends a message about a connection. All of one connection's go on one stream, and so stay in order.
func (e *Edge) tellAbout(g *gnb, id n2.AMFID, m n2.Message) {
	a := g.association
	if a == nil {
		return
	}
	stream := uint16(commonStream)
	if a.streams > 1 {
		stream = 1 + uint16(id%n2.AMFID(a.streams-1))
	}
	e.post(a, stream, m)
}
