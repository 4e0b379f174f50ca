package nr

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// Link is a gNB's way to its edge. It may keep a message but no datagram, and must not call the gNB.
type Link interface {
	N2(stream uint16, message []byte)
	// N3 sends a datagram to the GTP-U port at an address: an edge's, or another gNB's.
	N3(to netip.Addr, datagram []byte)
}

// Air is the radio between a gNB and its UEs.
type Air interface {
	// Cross calls arrive once something has crossed, and keeps the order in each direction. It may lose a packet, but no signalling, whose packetBytes are zero.
	Cross(uplink bool, packetBytes int, arrive func())
}

// The SCTP streams of messages that are about no UE, and about one.
const commonStream, ueStream = 0, 1

// GNB is a standard base station.
type GNB struct {
	ID uint32
	// Name is its RAN node name.
	Name string
	// Forwards has it take forwarded downlink as a handover's target. Direct has it say, as a source, that it can reach the target.
	Forwards, Direct bool
	// VoiceAtOnce has it treat voice as RLC's unacknowledged mode does: as a target it takes none forwarded, and holds none for an end marker.
	VoiceAtOnce bool
	// Air, if it is not nil, takes the place of the Network's fixed delay.
	Air Air
	// LastTEID is the last that it has given out. gNBs that share an address need ranges of their own.
	LastTEID uint32
	// Retains has it keep its UEs when it sets up again (TS 38.413 8.7.1.1).
	Retains bool
	// Full has it refuse handovers and voice flows.
	Full bool
	// NoSessions has it refuse the resources of every session.
	NoSessions bool
	// PutsOff is how many more of them it refuses as if it were handing the UE over.
	PutsOff int
	// MovesTunnels has it give a session a new tunnel with each modification.
	MovesTunnels bool
	// MostSessions, unless it is zero, is how many of a UE's sessions it has room for, also as a handover's target.
	MostSessions int
	// OnDownlink is given each packet that it takes from an edge, but for forwarded ones, and does not keep it. It may be nil.
	OnDownlink func(u *UE, qfi uint8, packet []byte)
	// OnStray, unless it is nil, follows that for a UE that has left. It takes its place in a conditional handover, and for whatever is forwarded.
	OnStray func(packet []byte)
	// OnAssociationLost, unless it is nil, is called when an association that it has dialled ends.
	OnAssociationLost func()

	// Ready is whether the edge has taken its NG Setup.
	Ready bool
	// Refusal is the cause of the last NG Setup Failure, Error Indication, or failure of a handover or a path switch.
	Refusal *ie.Cause
	// Heard counts the NGAP messages that it has taken, by the name of their type, and the GTP-U ones other than packets.
	Heard map[string]int
	// PagedIn is how many tracking areas its last Paging named.
	PagedIn int
	// TurnedAway counts the connections that it has refused while its edge was overloaded.
	TurnedAway int

	network    *Network
	n3         netip.Addr
	link       Link
	retained   bool  // its last NG Setup said so
	overloaded bool  // its edge is
	usedBefore int64 // the highest ID of an earlier life
	lastID     int64
	nextID     int64 // see GiveNext
	spare      []*transit
	rrcs       map[int64]*rrc // by RAN UE NGAP ID
	tunnels    map[uint32]*bearer
	listeners  map[uint32][]*UE // by 5G-TMSI
	byAMFID    map[int64]*rrc
	byUplink   map[tunnel]*bearer

	dials       bool         // Connect has been called
	association *association // nil while it has none
}

// NewGNB returns a gNB whose tunnels end at n3. Call SetUp once its association is up.
func (n *Network) NewGNB(id uint32, n3 netip.Addr, link Link) *GNB {
	return &GNB{
		ID: id, Name: "nr", network: n, n3: n3, link: link,
		Heard: map[string]int{}, rrcs: map[int64]*rrc{}, tunnels: map[uint32]*bearer{}, listeners: map[uint32][]*UE{},
		byAMFID: map[int64]*rrc{}, byUplink: map[tunnel]*bearer{},
	}
}

// Succeed makes a new gNB the next life of another. A message about one of that one's UEs may name an ID that is in use again.
func (g *GNB) Succeed(last *GNB) { g.usedBefore = max(last.usedBefore, last.lastID) }

// Connections returns how many UE contexts the gNB has.
func (g *GNB) Connections() int { return len(g.rrcs) }

// Send sends any NGAP message that is about no UE.
func (g *GNB) Send(m ngap.Message) { g.sendOn(commonStream, m) }

func (g *GNB) cross(uplink bool, packetBytes int, arrive func()) {
	if g.Air != nil {
		g.Air.Cross(uplink, packetBytes, arrive)
	} else {
		g.network.Clock.After(g.network.Radio, arrive)
	}
}

// SetUp sends NG Setup Request. The gNB first drops whatever UEs it has, unless it Retains them.
func (g *GNB) SetUp() {
	g.Ready = false
	var retained *ie.UERetentionInformation
	if g.Retains && len(g.rrcs) > 0 {
		retained = &ie.UERetentionInformation{}
	} else {
		g.dropAll()
	}
	g.retained = retained != nil
	g.Send(&ngap.NGSetupRequest{
		GlobalRANNodeID: g.globalID(), RANNodeName: &ie.RANNodeName{Value: aper.PrintableString(g.Name)}, SupportedTAList: g.Areas(),
		DefaultPagingDRX: &ie.PagingDRX{Value: ie.PagingDRXPresentV128}, UERetentionInformation: retained,
	})
}

// Areas returns the tracking area and the slice that the gNB serves.
func (g *GNB) Areas() *ie.SupportedTAList {
	broadcast := ie.BroadcastPLMNItem{PLMNIdentity: g.plmn(), TAISliceSupportList: &ie.SliceSupportList{List: []ie.SliceSupportItem{{SNSSAI: g.slice()}}}}
	return &ie.SupportedTAList{List: []ie.SupportedTAItem{{TAC: g.area().TAC, BroadcastPLMNList: &ie.BroadcastPLMNList{List: []ie.BroadcastPLMNItem{broadcast}}}}}
}

// Reset drops all the gNB's UEs, and tells the edge.
func (g *GNB) Reset() {
	g.dropAll()
	g.Send(&ngap.NGReset{Cause: radioCause(ie.CauseRadioNetworkPresentUnspecified), ResetType: &ie.ResetType{Choice: &ie.ResetAll{}}})
}

// contexts lists the gNB's UE contexts, oldest first.
func (g *GNB) contexts() []*rrc {
	return slices.SortedFunc(maps.Values(g.rrcs), func(a, b *rrc) int { return cmp.Compare(a.ran.Value, b.ran.Value) })
}

func (g *GNB) dropAll() {
	for _, r := range g.contexts() {
		r.drop()
	}
}

// Release asks the edge to release a UE, for inactivity.
func (g *GNB) Release(u *UE) {
	if r := u.rrc; r != nil && r.gnb == g {
		r.askForRelease(ie.CauseRadioNetworkPresentUserInactivity)
	}
}

// RANID returns a connected UE's RAN UE NGAP ID.
func (u *UE) RANID() int64 { return u.rrc.ran.Value }

// GiveNext has the gNB give its next UE context an ID that has come free.
func (g *GNB) GiveNext(id int64) { g.nextID = id }

// Abandon drops a connected UE's context, and tells the edge nothing.
func (g *GNB) Abandon(u *UE) { u.rrc.drop() }

func (g *GNB) listen(u *UE) {
	if u.guti != nil {
		g.listeners[u.TMSI()] = append(g.listeners[u.TMSI()], u)
	}
}

func (g *GNB) unlisten(u *UE) {
	name := u.TMSI()
	g.listeners[name] = slices.DeleteFunc(g.listeners[name], func(other *UE) bool { return other == u })
	if len(g.listeners[name]) == 0 {
		delete(g.listeners, name)
	}
}

// N2 takes an NGAP message from the edge, which it may keep.
func (g *GNB) N2(b []byte) {
	parsed, malformed := ngap.Parse(b)
	g.take(b, parsed, malformed)
}

func (g *GNB) take(b []byte, parsed ngap.Message, malformed error) {
	if malformed != nil {
		g.network.fault("gNB %d: NGAP message %x: %w", g.ID, b, malformed)
		return
	}
	g.Heard[nameOf(parsed)]++
	switch m := parsed.(type) {
	case *ngap.NGSetupResponse:
		unannounced := g.dials && !g.Ready && !g.retained // it has told the edge of no UE that has come meanwhile
		g.Ready, g.overloaded = true, false
		if unannounced || g.retained && m.UERetentionInformation == nil {
			g.dropAll()
		}
	case *ngap.NGSetupFailure:
		g.Refusal = m.Cause
	case *ngap.RANConfigurationUpdateFailure:
		g.Refusal = m.Cause
	case *ngap.ErrorIndication:
		g.Refusal = m.Cause
		g.dropIfUnknown(m)
	case *ngap.NGReset:
		g.reset(m)
	case *ngap.OverloadStart:
		g.overloaded = true
	case *ngap.OverloadStop:
		g.overloaded = false
	case *ngap.Paging:
		g.PagedIn = len(m.TAIListForPaging.List)
		name := m.UEPagingIdentity.Choice.(*ie.FiveGSTMSI).FiveGTMSI.Value
		for _, u := range g.listeners[binary.BigEndian.Uint32(name)] {
			g.cross(false, 0, u.paged)
		}
	case *ngap.HandoverRequest:
		g.admit(m)
	case *ngap.UEContextReleaseCommand:
		g.release(m)
	case *ngap.DownlinkNASTransport:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.deliverNAS(m.NASPDU) })
	case *ngap.InitialContextSetupRequest:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.setUpContext(m) })
	case *ngap.PDUSessionResourceSetupRequest:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.setUpSession(m) })
	case *ngap.PDUSessionResourceModifyRequest:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.modifySession(m) })
	case *ngap.PDUSessionResourceReleaseCommand:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.releaseSession(m) })
	case *ngap.HandoverCommand:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.commanded(m) })
	case *ngap.HandoverPreparationFailure:
		g.Refusal = m.Cause
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.move = nil })
	case *ngap.DownlinkRANStatusTransfer:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(*rrc) {})
	case *ngap.PathSwitchRequestAcknowledge:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, func(r *rrc) { r.switched(m) })
	case *ngap.PathSwitchRequestFailure:
		g.about(m.AMFUENGAPID, m.RANUENGAPID, (*rrc).drop)
	}
}

// about calls f with the UE context that a message names, or else tells the edge that there is none (TS 38.413 10.6).
func (g *GNB) about(amf *ie.AMFUENGAPID, ran *ie.RANUENGAPID, f func(*rrc)) {
	r := g.rrcs[ran.Value]
	switch {
	case r == nil:
		g.Send(&ngap.ErrorIndication{AMFUENGAPID: amf, RANUENGAPID: ran, Cause: radioCause(ie.CauseRadioNetworkPresentUnknownLocalUENGAPID)})
	case r.amf != nil && r.amf.Value != amf.Value && ran.Value <= g.usedBefore:
		r.drop()
		g.Send(&ngap.ErrorIndication{AMFUENGAPID: amf, RANUENGAPID: ran, Cause: radioCause(ie.CauseRadioNetworkPresentInconsistentRemoteUENGAPID)})
	case r.amf != nil && r.amf.Value != amf.Value:
		g.network.fault("gNB %d: UE context %d has AMF ID %d, and not %d", g.ID, ran.Value, r.amf.Value, amf.Value)
	default:
		r.name(amf)
		f(r)
	}
}

// dropIfUnknown drops a UE context that the edge says it does not have (TS 38.413 10.6).
func (g *GNB) dropIfUnknown(m *ngap.ErrorIndication) {
	cause, _ := m.Cause.Choice.(*ie.CauseRadioNetwork)
	unknown := cause != nil && (cause.Value == ie.CauseRadioNetworkPresentUnknownLocalUENGAPID || cause.Value == ie.CauseRadioNetworkPresentInconsistentRemoteUENGAPID)
	if !unknown || m.RANUENGAPID == nil || m.AMFUENGAPID == nil {
		return
	}
	if r := g.rrcs[m.RANUENGAPID.Value]; r != nil && r.amf != nil && r.amf.Value == m.AMFUENGAPID.Value {
		r.drop()
	}
}

// reset takes an NG Reset that names connections by the edge's IDs (TS 38.413 8.7.4.2.1).
func (g *GNB) reset(m *ngap.NGReset) {
	named := m.ResetType.Choice.(*ie.UEAssociatedLogicalNGConnectionList)
	for _, item := range named.List {
		if r := g.byAMFID[item.AMFUENGAPID.Value]; r != nil {
			r.drop()
		}
	}
	g.Send(&ngap.NGResetAcknowledge{UEAssociatedLogicalNGConnectionList: named})
}

func (g *GNB) release(m *ngap.UEContextReleaseCommand) {
	complete := func(r *rrc) {
		r.drop()
		r.send(&ngap.UEContextReleaseComplete{AMFUENGAPID: r.amf, RANUENGAPID: r.ran})
	}
	switch ids := m.UENGAPIDs.Choice.(type) {
	case *ie.UENGAPIDPair:
		g.about(ids.AMFUENGAPID, ids.RANUENGAPID, complete)
	case *ie.AMFUENGAPID:
		if r := g.byAMFID[ids.Value]; r != nil {
			complete(r)
		}
	}
}

// element is any of the library's information elements.
type element interface {
	Read(*aper.PerBitData) error
	Write(*aper.PerBitData) error
}

func (g *GNB) pack(e element) *aper.OctetString {
	return new(aper.OctetString(g.network.must(ie.MarshalBinary(e))))
}

func (g *GNB) unpack(b []byte, into element) {
	if err := ie.UnmarshalBinary(b, into); err != nil {
		g.network.fault("gNB %d: %T %x: %w", g.ID, into, b, err)
	}
}
