package nr

import (
	"slices"
	"time"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// rrc is a UE's context at a gNB, and the radio between them. The radio delays, and loses what either end is no longer there for.
type rrc struct {
	gnb        *GNB
	ue         *UE // nil at a handover's target, until the UE has come
	ran        *ie.RANUENGAPID
	amf        *ie.AMFUENGAPID
	opened     bool // the edge has been told of it
	dropped    bool
	releasing  bool // the edge has been asked to release it
	algorithms *ie.UESecurityCapabilities
	nextHop    *ie.SecurityContext // one that the edge has given, and no handover has used

	uplink   tunnel
	teid     uint32 // where it takes downlink, or zero if it has no session
	flows    []int64
	session  *ie.PDUSessionID
	priority int64
	ueBearer bool // the UE knows of the session's bearer

	move         *move  // as a handover's source
	forwardsAt   uint32 // as its target: where it takes forwarded packets, until their end marker
	switching    bool   // as an Xn target: its request has had no answer
	pathSwitched bool   // as an Xn target: the edge has taken its request
	forwarded    [][]byte
	fresh        [][]byte // new downlink, which waits for the UE and for that end marker
}

func (g *GNB) newRRC(u *UE) *rrc {
	g.lastID++
	r := &rrc{gnb: g, ue: u, ran: &ie.RANUENGAPID{Value: g.lastID}}
	g.rrcs[g.lastID] = r
	g.network.Clock.After(radioLinkWait, r.checkRadioLink)
	return r
}

// radioLinkWait is how often a gNB looks whether a context's UE is still there. It outlasts an edge's own timers.
const radioLinkWait = 35 * time.Second

func (r *rrc) checkRadioLink() {
	switch {
	case r.dropped:
		return
	case r.hasUE():
	case r.amf == nil:
		r.drop()
	default:
		r.askForRelease(ie.CauseRadioNetworkPresentRadioConnectionWithUeLost)
	}
	r.gnb.network.Clock.After(radioLinkWait, r.checkRadioLink)
}

func (r *rrc) send(m ngap.Message) { r.gnb.sendOn(ueStream, m) }

// name notes the edge's ID for the context.
func (r *rrc) name(amf *ie.AMFUENGAPID) {
	r.amf = amf
	r.gnb.byAMFID[amf.Value] = r
}

func (r *rrc) setUplink(t tunnel) {
	unlist(r.gnb.byUplink, r.uplink, r)
	r.uplink = t
	r.gnb.byUplink[t] = r
}

// unlist takes a context from an index, unless a later one has its key.
func unlist[K comparable](index map[K]*rrc, key K, r *rrc) {
	if index[key] == r {
		delete(index, key)
	}
}

// up runs f at the gNB, for something that the UE sends.
func (r *rrc) up(f func()) {
	r.gnb.cross(true, 0, func() {
		if !r.dropped {
			f()
		}
	})
}

// down runs f at the UE, for something that the gNB sends.
func (r *rrc) down(f func(u *UE)) {
	r.gnb.cross(false, 0, func() {
		if r.hasUE() {
			f(r.ue)
		}
	})
}

func (r *rrc) hasUE() bool { return r.ue != nil && r.ue.rrc == r }

// releaseTime is how long a UE takes to act on RRCRelease (TS 38.331 5.3.8.3). Its tunnel lasts as long where N2 may overtake N3.
const releaseTime = 60 * time.Millisecond

func (g *GNB) closeTunnel(teid uint32) {
	forget := func() { delete(g.tunnels, teid) }
	if after := g.network.AfterPackets; after != nil {
		after(forget)
		return
	}
	g.network.Clock.After(releaseTime, forget)
}

func (r *rrc) drop() {
	g := r.gnb
	r.dropped = true
	delete(g.rrcs, r.ran.Value)
	delete(g.tunnels, r.forwardsAt)
	unlist(g.byUplink, r.uplink, r)
	if r.amf != nil {
		unlist(g.byAMFID, r.amf.Value, r)
	}
	g.closeTunnel(r.teid)
	r.down((*UE).released)
}

func (r *rrc) askForRelease(cause aper.Enumerated) {
	if !r.dropped && r.amf != nil {
		r.releasing = true
		r.send(&ngap.UEContextReleaseRequest{AMFUENGAPID: r.amf, RANUENGAPID: r.ran, Cause: radioCause(cause)})
	}
}

func (r *rrc) sendNAS(pdu []byte) {
	r.up(func() {
		nas := &ie.NASPDU{Value: pdu}
		switch {
		case !r.opened:
			r.opened = true
			r.send(&ngap.InitialUEMessage{
				RANUENGAPID: r.ran, NASPDU: nas, UserLocationInformation: r.location(),
				RRCEstablishmentCause: &ie.RRCEstablishmentCause{Value: ie.RRCEstablishmentCausePresentMoSignalling},
			})
		case r.amf != nil:
			r.send(&ngap.UplinkNASTransport{AMFUENGAPID: r.amf, RANUENGAPID: r.ran, NASPDU: nas, UserLocationInformation: r.location()})
		}
	})
}

func (r *rrc) deliverNAS(pdu *ie.NASPDU) {
	if pdu != nil {
		r.down(func(u *UE) { u.hear(pdu.Value) })
	}
}

func (r *rrc) setUpContext(m *ngap.InitialContextSetupRequest) {
	r.algorithms = m.UESecurityCapabilities
	r.down(func(u *UE) { u.secureRadio(m.SecurityKey.Value.Bytes) })
	r.deliverNAS(m.NASPDU)
	response := &ngap.InitialContextSetupResponse{AMFUENGAPID: r.amf, RANUENGAPID: r.ran}
	if list := m.PDUSessionResourceSetupListCxtReq; list != nil && !r.gnb.NoSessions {
		r.openSession(list.List[0].PDUSessionID, list.List[0].PDUSessionResourceSetupRequestTransfer)
		item := ie.PDUSessionResourceSetupItemCxtRes{PDUSessionID: r.session, PDUSessionResourceSetupResponseTransfer: r.startBearer()}
		response.PDUSessionResourceSetupListCxtRes = &ie.PDUSessionResourceSetupListCxtRes{List: []ie.PDUSessionResourceSetupItemCxtRes{item}}
	}
	r.send(response)
}

func (r *rrc) setUpSession(m *ngap.PDUSessionResourceSetupRequest) {
	asked := m.PDUSessionResourceSetupListSUReq.List[0]
	if r.algorithms == nil || r.teid != 0 {
		r.gnb.network.fault("gNB %d: a session is set up with no security, or twice", r.gnb.ID)
	}
	if r.gnb.NoSessions {
		r.send(&ngap.PDUSessionResourceSetupResponse{AMFUENGAPID: r.amf, RANUENGAPID: r.ran})
		return
	}
	r.openSession(asked.PDUSessionID, asked.PDUSessionResourceSetupRequestTransfer)
	r.deliverNAS(asked.PDUSessionNASPDU)
	item := ie.PDUSessionResourceSetupItemSURes{PDUSessionID: r.session, PDUSessionResourceSetupResponseTransfer: r.startBearer()}
	r.send(&ngap.PDUSessionResourceSetupResponse{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceSetupListSURes: &ie.PDUSessionResourceSetupListSURes{List: []ie.PDUSessionResourceSetupItemSURes{item}},
	})
}

func (r *rrc) newTEID() uint32 {
	r.gnb.LastTEID++
	r.gnb.tunnels[r.gnb.LastTEID] = r
	return r.gnb.LastTEID
}

func (r *rrc) openSession(id *ie.PDUSessionID, transfer *aper.OctetString) {
	var t ie.PDUSessionResourceSetupRequestTransfer
	r.gnb.unpack(*transfer, &t)
	r.session, r.teid, r.flows = id, r.newTEID(), nil
	for _, field := range t.ProtocolIEs.List {
		if field.ULNGUUPTNLInformation != nil {
			r.setUplink(tunnelOf(field.ULNGUUPTNLInformation))
		}
		if field.QosFlowSetupRequestList != nil {
			for _, flow := range field.QosFlowSetupRequestList.List {
				r.priority = flow.QosFlowLevelQosParameters.AllocationAndRetentionPriority.PriorityLevelARP.Value
				r.flows = append(r.flows, flow.QosFlowIdentifier.Value)
			}
		}
	}
}

// startBearer tells the UE of its session's bearer, and returns what the edge is to be told.
func (r *rrc) startBearer() *aper.OctetString {
	r.down(func(u *UE) {
		r.ueBearer, u.Priority = true, r.priority
		u.flush()
	})
	flows := new(ie.AssociatedQosFlowList)
	for _, qfi := range r.flows {
		flows.List = append(flows.List, ie.AssociatedQosFlowItem{QosFlowIdentifier: flowID(qfi)})
	}
	return r.gnb.pack(&ie.PDUSessionResourceSetupResponseTransfer{
		DLQosFlowPerTNLInformation: &ie.QosFlowPerTNLInformation{UPTransportLayerInformation: r.gnb.endOf(r.teid), AssociatedQosFlowList: flows},
	})
}

func (r *rrc) modifySession(m *ngap.PDUSessionResourceModifyRequest) {
	asked := m.PDUSessionResourceModifyListModReq.List[0]
	var t ie.PDUSessionResourceModifyRequestTransfer
	r.gnb.unpack(*asked.PDUSessionResourceModifyRequestTransfer, &t)
	var answer ie.PDUSessionResourceModifyResponseTransfer
	for _, field := range t.ProtocolIEs.List {
		switch {
		case field.QosFlowAddOrModifyRequestList != nil && (r.gnb.Full || r.move != nil):
			why := radioCause(ie.CauseRadioNetworkPresentRadioResourcesNotAvailable)
			refused := ie.QosFlowWithCauseItem{QosFlowIdentifier: field.QosFlowAddOrModifyRequestList.List[0].QosFlowIdentifier, Cause: why}
			answer.QosFlowFailedToAddOrModifyList = &ie.QosFlowListWithCause{List: []ie.QosFlowWithCauseItem{refused}}
		case field.QosFlowAddOrModifyRequestList != nil:
			flow := field.QosFlowAddOrModifyRequestList.List[0].QosFlowIdentifier
			r.flows = append(r.flows, flow.Value)
			answer.QosFlowAddOrModifyResponseList = &ie.QosFlowAddOrModifyResponseList{List: []ie.QosFlowAddOrModifyResponseItem{{QosFlowIdentifier: flow}}}
		case field.QosFlowToReleaseList != nil:
			r.flows = slices.DeleteFunc(r.flows, func(qfi int64) bool { return qfi == field.QosFlowToReleaseList.List[0].QosFlowIdentifier.Value })
		}
	}
	if answer.QosFlowFailedToAddOrModifyList == nil {
		r.deliverNAS(asked.NASPDU)
	}
	item := ie.PDUSessionResourceModifyItemModRes{PDUSessionID: r.session, PDUSessionResourceModifyResponseTransfer: r.gnb.pack(&answer)}
	r.send(&ngap.PDUSessionResourceModifyResponse{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceModifyListModRes: &ie.PDUSessionResourceModifyListModRes{List: []ie.PDUSessionResourceModifyItemModRes{item}},
	})
}

// DropVoiceFlow has the gNB give up a connected UE's voice flow, as when its cell is congested, and tell the edge.
func (g *GNB) DropVoiceFlow(u *UE) {
	r := u.rrc
	lost := ie.QosFlowWithCauseItem{QosFlowIdentifier: flowID(voiceFlow), Cause: radioCause(ie.CauseRadioNetworkPresentRadioResourcesNotAvailable)}
	transfer := g.pack(&ie.PDUSessionResourceNotifyTransfer{QosFlowReleasedList: &ie.QosFlowListWithCause{List: []ie.QosFlowWithCauseItem{lost}}})
	r.send(&ngap.PDUSessionResourceNotify{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceNotifyList: &ie.PDUSessionResourceNotifyList{List: []ie.PDUSessionResourceNotifyItem{{PDUSessionID: r.session, PDUSessionResourceNotifyTransfer: transfer}}},
	})
}

func (r *rrc) releaseSession(m *ngap.PDUSessionResourceReleaseCommand) {
	r.gnb.closeTunnel(r.teid)
	r.teid = 0
	r.down(func(*UE) { r.ueBearer = false })
	r.deliverNAS(m.NASPDU)
	item := ie.PDUSessionResourceReleasedItemRelRes{
		PDUSessionID: r.session, PDUSessionResourceReleaseResponseTransfer: r.gnb.pack(&ie.PDUSessionResourceReleaseResponseTransfer{}),
	}
	r.send(&ngap.PDUSessionResourceReleaseResponse{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceReleasedListRelRes: &ie.PDUSessionResourceReleasedListRelRes{List: []ie.PDUSessionResourceReleasedItemRelRes{item}},
	})
}
