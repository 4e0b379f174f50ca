package nr

import (
	"slices"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// bearer is a PDU session's resources at a gNB.
type bearer struct {
	rrc      *rrc
	session  *ie.PDUSessionID
	uplink   tunnel
	teid     uint32 // where it takes downlink, or zero once it has been released
	flows    []int64
	priority int64
	known    bool // to the UE

	forwardsAt uint32 // at a handover's target: where it takes forwarded packets, until their end marker
	forwarded  [][]byte
	fresh      [][]byte // new downlink, which waits for the UE and for that end marker
}

// bearerOf returns a session's bearer, which may have been released, or nil.
func (r *rrc) bearerOf(id int64) *bearer {
	for _, b := range r.bearers {
		if b.session.Value == id {
			return b
		}
	}
	return nil
}

// inUse returns the bearers that the gNB or the UE has.
func (r *rrc) inUse() []*bearer {
	return slices.DeleteFunc(slices.Clone(r.bearers), func(b *bearer) bool { return b.teid == 0 && !b.known })
}

func (r *rrc) hasRoom() bool { return r.gnb.MostSessions == 0 || len(r.inUse()) < r.gnb.MostSessions }

func (r *rrc) addBearer(id *ie.PDUSessionID) *bearer {
	b := r.bearerOf(id.Value)
	if b == nil {
		b = &bearer{rrc: r, session: id}
		r.bearers = append(r.bearers, b)
	}
	b.teid, b.flows = b.newTEID(), nil
	return b
}

func (b *bearer) newTEID() uint32 {
	g := b.rrc.gnb
	g.LastTEID++
	g.tunnels[g.LastTEID] = b
	return g.LastTEID
}

func (b *bearer) setUplink(t tunnel) {
	unlist(b.rrc.gnb.byUplink, b.uplink, b)
	b.uplink = t
	b.rrc.gnb.byUplink[t] = b
}

func (r *rrc) openSession(id *ie.PDUSessionID, transfer *aper.OctetString) *bearer {
	var t ie.PDUSessionResourceSetupRequestTransfer
	r.gnb.unpack(*transfer, &t)
	b := r.addBearer(id)
	for _, field := range t.ProtocolIEs.List {
		if field.ULNGUUPTNLInformation != nil {
			b.setUplink(tunnelOf(field.ULNGUUPTNLInformation))
		}
		if field.QosFlowSetupRequestList != nil {
			for _, flow := range field.QosFlowSetupRequestList.List {
				b.priority = flow.QosFlowLevelQosParameters.AllocationAndRetentionPriority.PriorityLevelARP.Value
				b.flows = append(b.flows, flow.QosFlowIdentifier.Value)
			}
		}
	}
	return b
}

// start tells the UE of the bearer, and returns what the edge is to be told.
func (b *bearer) start() *aper.OctetString {
	g := b.rrc.gnb
	b.rrc.down(func(u *UE) {
		b.known = true
		if s := u.session(uint8(b.session.Value)); s != nil {
			s.Priority = b.priority
		}
		u.flush()
	})
	flows := new(ie.AssociatedQosFlowList)
	for _, qfi := range b.flows {
		flows.List = append(flows.List, ie.AssociatedQosFlowItem{QosFlowIdentifier: flowID(qfi)})
	}
	return g.pack(&ie.PDUSessionResourceSetupResponseTransfer{
		DLQosFlowPerTNLInformation: &ie.QosFlowPerTNLInformation{UPTransportLayerInformation: g.endOf(b.teid), AssociatedQosFlowList: flows},
	})
}

// release does nothing if b is nil.
func (b *bearer) release() {
	if b != nil {
		b.rrc.gnb.closeTunnel(b.teid)
		b.teid = 0
		b.rrc.down(func(*UE) { b.known = false })
	}
}

func (r *rrc) setUpSession(m *ngap.PDUSessionResourceSetupRequest) {
	asked := m.PDUSessionResourceSetupListSUReq.List[0]
	former := r.bearerOf(asked.PDUSessionID.Value)
	if r.algorithms == nil || former != nil && former.teid != 0 {
		r.gnb.network.fault("gNB %d: a session is set up with no security, or twice", r.gnb.ID)
	}
	response := &ngap.PDUSessionResourceSetupResponse{AMFUENGAPID: r.amf, RANUENGAPID: r.ran}
	if putOff := r.gnb.PutsOff > 0; putOff || r.gnb.NoSessions || !r.hasRoom() {
		cause := ie.CauseRadioNetworkPresentRadioResourcesNotAvailable
		if putOff {
			r.gnb.PutsOff--
			cause = ie.CauseRadioNetworkPresentXnHandoverTriggered
		}
		why := r.gnb.pack(&ie.PDUSessionResourceSetupUnsuccessfulTransfer{Cause: radioCause(cause)})
		item := ie.PDUSessionResourceFailedToSetupItemSURes{PDUSessionID: asked.PDUSessionID, PDUSessionResourceSetupUnsuccessfulTransfer: why}
		response.PDUSessionResourceFailedToSetupListSURes = &ie.PDUSessionResourceFailedToSetupListSURes{List: []ie.PDUSessionResourceFailedToSetupItemSURes{item}}
		r.send(response)
		return
	}
	b := r.openSession(asked.PDUSessionID, asked.PDUSessionResourceSetupRequestTransfer)
	r.deliverNAS(asked.PDUSessionNASPDU)
	item := ie.PDUSessionResourceSetupItemSURes{PDUSessionID: b.session, PDUSessionResourceSetupResponseTransfer: b.start()}
	response.PDUSessionResourceSetupListSURes = &ie.PDUSessionResourceSetupListSURes{List: []ie.PDUSessionResourceSetupItemSURes{item}}
	r.send(response)
}

func (r *rrc) modifySession(m *ngap.PDUSessionResourceModifyRequest) {
	asked := m.PDUSessionResourceModifyListModReq.List[0]
	var t ie.PDUSessionResourceModifyRequestTransfer
	r.gnb.unpack(*asked.PDUSessionResourceModifyRequestTransfer, &t)
	var answer ie.PDUSessionResourceModifyResponseTransfer
	b := r.bearerOf(asked.PDUSessionID.Value)
	if b == nil {
		r.gnb.network.fault("gNB %d: session %d is modified, which it has never had", r.gnb.ID, asked.PDUSessionID.Value)
		return
	}
	for _, field := range t.ProtocolIEs.List {
		switch {
		case field.QosFlowAddOrModifyRequestList != nil && (r.gnb.Full || r.move != nil):
			why := radioCause(ie.CauseRadioNetworkPresentRadioResourcesNotAvailable)
			refused := ie.QosFlowWithCauseItem{QosFlowIdentifier: field.QosFlowAddOrModifyRequestList.List[0].QosFlowIdentifier, Cause: why}
			answer.QosFlowFailedToAddOrModifyList = &ie.QosFlowListWithCause{List: []ie.QosFlowWithCauseItem{refused}}
		case field.QosFlowAddOrModifyRequestList != nil:
			flow := field.QosFlowAddOrModifyRequestList.List[0].QosFlowIdentifier
			b.flows = append(b.flows, flow.Value)
			answer.QosFlowAddOrModifyResponseList = &ie.QosFlowAddOrModifyResponseList{List: []ie.QosFlowAddOrModifyResponseItem{{QosFlowIdentifier: flow}}}
		case field.QosFlowToReleaseList != nil:
			b.flows = slices.DeleteFunc(b.flows, func(qfi int64) bool { return qfi == field.QosFlowToReleaseList.List[0].QosFlowIdentifier.Value })
		}
	}
	if r.gnb.MovesTunnels && b.teid != 0 {
		r.gnb.closeTunnel(b.teid)
		b.teid = b.newTEID()
		answer.DLNGUUPTNLInformation = r.gnb.endOf(b.teid)
	}
	if answer.QosFlowFailedToAddOrModifyList == nil {
		r.deliverNAS(asked.NASPDU)
	}
	item := ie.PDUSessionResourceModifyItemModRes{PDUSessionID: b.session, PDUSessionResourceModifyResponseTransfer: r.gnb.pack(&answer)}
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
		PDUSessionResourceNotifyList: &ie.PDUSessionResourceNotifyList{List: []ie.PDUSessionResourceNotifyItem{{PDUSessionID: u.bearer().session, PDUSessionResourceNotifyTransfer: transfer}}},
	})
}

func (r *rrc) releaseSession(m *ngap.PDUSessionResourceReleaseCommand) {
	id := m.PDUSessionResourceToReleaseListRelCmd.List[0].PDUSessionID
	r.bearerOf(id.Value).release()
	r.deliverNAS(m.NASPDU)
	item := ie.PDUSessionResourceReleasedItemRelRes{
		PDUSessionID: id, PDUSessionResourceReleaseResponseTransfer: r.gnb.pack(&ie.PDUSessionResourceReleaseResponseTransfer{}),
	}
	r.send(&ngap.PDUSessionResourceReleaseResponse{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceReleasedListRelRes: &ie.PDUSessionResourceReleasedListRelRes{List: []ie.PDUSessionResourceReleasedItemRelRes{item}},
	})
}

// bearer returns that of the session which a connected UE uses.
func (u *UE) bearer() *bearer { return u.rrc.bearerOf(int64(u.id)) }
