package nr

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// move is a handover, at its source.
type move struct {
	target *GNB
	how    Ending
	// From when the UE has been told to go, forward takes its downlink, and end takes each end marker.
	forward func(b *bearer, qfi uint8, packet []byte)
	end     func(b *bearer)
	// listed has the QoS flows that the command says to forward, by session.
	listed map[int64][]int64
	// A conditional UE leaves some time after its command. ended has the bearers whose end markers come meanwhile.
	conditional bool
	ended       []*bearer
}

func (m *move) lists(b *bearer, qfi uint8) bool {
	return slices.Contains(m.listed[b.session.Value], int64(qfi))
}

// handsBack reports whether a flow is forwarded only as far as the edge, since the target has declined it.
func (m *move) handsBack(b *bearer, qfi uint8) bool {
	return m.lists(b, qfi) && !m.target.keepsOrderOf(qfi)
}

// Ending is how a handover goes once the source gNB has its HandoverCommand.
type Ending int

// The endings.
const (
	Completes Ending = iota
	Cancels          // the source cancels, and keeps the UE
	Vanishes         // the UE leaves, and reaches nobody
)

// futureRRC starts an RRC container. It is the coding of a message of a later release (criticalExtensionsFuture), which
// leaves the rest to this package.
const futureRRC = 0x80

// HandOver starts an N2 handover of a UE that is served here. It reports false if the UE is not, is moving already, or is being released.
func (g *GNB) HandOver(u *UE, target *GNB, how Ending) bool {
	r := u.rrc
	if !u.servingAny() || r.gnb != g || r.move != nil || r.releasing || r.dropped {
		return false
	}
	r.move = &move{target: target, how: how}
	var hint ie.HandoverRequiredTransfer
	if g.Direct {
		hint.DirectForwardingPathAvailability = &ie.DirectForwardingPathAvailability{}
	}
	visited := &ie.LastVisitedNGRANCellInformation{
		GlobalCellID: &ie.NGRANCGI{Choice: g.cell()}, CellType: &ie.CellType{CellSize: &ie.CellSize{}}, TimeUEStayedInCell: &ie.TimeUEStayedInCell{Value: 420},
	}
	container := g.pack(&ie.SourceNGRANNodeToTargetNGRANNodeTransparentContainer{
		RRCContainer: &ie.RRCContainer{Value: []byte{futureRRC}}, TargetCellID: &ie.NGRANCGI{Choice: target.cell()},
		UEHistoryInformation: &ie.UEHistoryInformation{List: []ie.LastVisitedCellItem{{LastVisitedCellInformation: &ie.LastVisitedCellInformation{Choice: visited}}}},
	})
	sessions := new(ie.PDUSessionResourceListHORqd)
	for _, b := range r.inUse() {
		sessions.List = append(sessions.List, ie.PDUSessionResourceItemHORqd{PDUSessionID: b.session, HandoverRequiredTransfer: g.pack(&hint)})
	}
	r.send(&ngap.HandoverRequired{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran, HandoverType: &ie.HandoverType{}, Cause: radioCause(ie.CauseRadioNetworkPresentHandoverDesirableForRadioReason),
		TargetID:                           &ie.TargetID{Choice: &ie.TargetRANNodeID{GlobalRANNodeID: target.globalID(), SelectedTAI: target.area()}},
		PDUSessionResourceListHORqd:        sessions,
		SourceToTargetTransparentContainer: &ie.SourceToTargetTransparentContainer{Value: *container},
	})
	return true
}

// Cancel cancels the handover of a UE that has not been told to go.
func (g *GNB) Cancel(u *UE) {
	if r := u.rrc; r != nil && r.move != nil {
		r.cancel()
	}
}

func (r *rrc) cancel() {
	r.move = nil
	r.send(&ngap.HandoverCancel{AMFUENGAPID: r.amf, RANUENGAPID: r.ran, Cause: radioCause(ie.CauseRadioNetworkPresentHandoverCancelled)})
}

// keepsOrderOf reports whether a flow's new packets wait, at this gNB as a target, behind those that are forwarded.
func (g *GNB) keepsOrderOf(qfi uint8) bool { return qfi != voiceFlow || !g.VoiceAtOnce }

// admit takes HandoverRequest.
func (g *GNB) admit(m *ngap.HandoverRequest) {
	if g.Full {
		g.sendOn(ueStream, &ngap.HandoverFailure{AMFUENGAPID: m.AMFUENGAPID, Cause: radioCause(ie.CauseRadioNetworkPresentNoRadioResourcesAvailableInTargetCell)})
		return
	}
	g.unpack(m.SourceToTargetTransparentContainer.Value, new(ie.SourceNGRANNodeToTargetNGRANNodeTransparentContainer))
	r := g.newRRC(nil)
	r.name(m.AMFUENGAPID)
	r.reporting = m.LocationReportingRequestType
	r.opened, r.algorithms, r.nextHop = true, m.UESecurityCapabilities, m.SecurityContext
	admitted := new(ie.PDUSessionResourceAdmittedList)
	for _, asked := range m.PDUSessionResourceSetupListHOReq.List {
		if r.hasRoom() {
			admitted.List = append(admitted.List, r.openSession(asked.PDUSessionID, asked.HandoverRequestTransfer).admitted())
		}
	}
	command := binary.BigEndian.AppendUint32([]byte{futureRRC}, uint32(r.ran.Value))
	r.send(&ngap.HandoverRequestAcknowledge{
		AMFUENGAPID: r.amf, RANUENGAPID: r.ran,
		PDUSessionResourceAdmittedList: admitted,
		TargetToSourceTransparentContainer: &ie.TargetToSourceTransparentContainer{
			Value: *g.pack(&ie.TargetNGRANNodeToSourceNGRANNodeTransparentContainer{RRCContainer: &ie.RRCContainer{Value: command}}),
		},
	})
}

func (b *bearer) admitted() ie.PDUSessionResourceAdmittedItem {
	g := b.rrc.gnb
	answer := ie.HandoverRequestAcknowledgeTransfer{DLNGUUPTNLInformation: g.endOf(b.teid), QosFlowSetupResponseList: new(ie.QosFlowListWithDataForwarding)}
	if g.Forwards {
		b.forwardsAt = b.newTEID()
		answer.DLForwardingUPTNLInformation = g.endOf(b.forwardsAt)
	}
	for _, qfi := range b.flows {
		flow := ie.QosFlowItemWithDataForwarding{QosFlowIdentifier: flowID(qfi)}
		if g.Forwards && g.keepsOrderOf(uint8(qfi)) {
			flow.DataForwardingAccepted = &ie.DataForwardingAccepted{}
		}
		answer.QosFlowSetupResponseList.List = append(answer.QosFlowSetupResponseList.List, flow)
	}
	return ie.PDUSessionResourceAdmittedItem{PDUSessionID: b.session, HandoverRequestAcknowledgeTransfer: g.pack(&answer)}
}

// commanded takes HandoverCommand.
func (r *rrc) commanded(m *ngap.HandoverCommand) {
	switch mv := r.move; {
	case mv == nil: // it crossed a cancel
	case mv.how == Cancels:
		r.cancel()
	case r.ue.Lingers == nil:
		r.execute(m)
	default:
		mv.conditional = true
		r.gnb.network.Clock.After(r.ue.Lingers(), func() {
			if r.move == mv && !r.dropped {
				r.execute(m)
			}
		})
	}
}

// execute sends the UE to the target, and forwards its downlink from then on.
func (r *rrc) execute(m *ngap.HandoverCommand) {
	g, mv := r.gnb, r.move
	forwarding := map[int64]tunnel{}
	mv.listed = map[int64][]int64{}
	if list := m.PDUSessionResourceHandoverList; list != nil {
		for _, item := range list.List {
			var t ie.HandoverCommandTransfer
			g.unpack(*item.HandoverCommandTransfer, &t)
			forwarding[item.PDUSessionID.Value] = tunnelOf(t.DLForwardingUPTNLInformation)
			for _, flow := range cmp.Or(t.QosFlowToBeForwardedList, &ie.QosFlowToBeForwardedList{}).List {
				mv.listed[item.PDUSessionID.Value] = append(mv.listed[item.PDUSessionID.Value], flow.QosFlowIdentifier.Value)
			}
		}
	}
	mv.forward = func(b *bearer, qfi uint8, packet []byte) {
		if to, ok := forwarding[b.session.Value]; ok && mv.lists(b, qfi) {
			g.link.N3(to.addr, gtp(4, gPDU, to.teid, []byte{0, 0, 0, 0x85, 1, 0, qfi, 0}, packet))
		}
	}
	mv.end = func(b *bearer) {
		if to, ok := forwarding[b.session.Value]; ok {
			g.link.N3(to.addr, gtp(0, endMarker, to.teid))
		}
	}
	for _, b := range mv.ended {
		mv.end(b)
	}
	count := func() *ie.COUNTValueForPDCPSN18 {
		return &ie.COUNTValueForPDCPSN18{PDCPSN18: new(int64(1)), HFNPDCPSN18: new(int64(0))}
	}
	r.send(&ngap.UplinkRANStatusTransfer{AMFUENGAPID: r.amf, RANUENGAPID: r.ran, RANStatusTransferTransparentContainer: &ie.RANStatusTransferTransparentContainer{
		DRBsSubjectToStatusTransferList: &ie.DRBsSubjectToStatusTransferList{List: []ie.DRBsSubjectToStatusTransferItem{{
			DRBID:       &ie.DRBID{Value: 1},
			DRBStatusUL: &ie.DRBStatusUL{Choice: &ie.DRBStatusUL18{ULCOUNTValue: count()}}, DRBStatusDL: &ie.DRBStatusDL{Choice: &ie.DRBStatusDL18{DLCOUNTValue: count()}},
		}}},
	}})
	var container ie.TargetNGRANNodeToSourceNGRANNodeTransparentContainer
	g.unpack(m.TargetToSourceTransparentContainer.Value, &container)
	var prepared int64
	if command := container.RRCContainer; command != nil && len(command.Value) == 5 {
		prepared = int64(binary.BigEndian.Uint32(command.Value[1:]))
	}
	r.retune(mv.target, func(u *UE) *rrc {
		there := mv.target.rrcs[prepared]
		if there == nil || there.nextHop == nil || mv.how == Vanishes { // a garbled command may name another UE's context
			return nil
		}
		u.followChain(there.nextHop.NextHopChainingCount.Value, there.nextHop.NextHopNH.Value.Bytes)
		there.nextHop = nil
		there.up(func() {
			there.send(&ngap.HandoverNotify{AMFUENGAPID: there.amf, RANUENGAPID: there.ran, UserLocationInformation: there.location()})
		})
		return there
	})
}

// retune tells the UE to go to a target. There it calls reach, which returns its new context, or nil if it finds none.
func (r *rrc) retune(target *GNB, reach func(*UE) *rrc) {
	clock := r.gnb.network.Clock
	r.down(func(u *UE) {
		deaf := &rrc{gnb: target, dropped: true, opened: true}
		u.rrc = deaf
		u.report(Commanded)
		clock.After(r.gnb.network.Retune, func() {
			if u.rrc != deaf {
				return
			}
			there := reach(u)
			if there == nil {
				u.released()
				return
			}
			u.settle(target)
			u.rrc, there.ue = there, u
			u.Handovers++
			for _, b := range there.bearers {
				b.known = true
				there.up(b.deliver)
				clock.After(endMarkerWait, b.stopWaiting)
			}
			u.flush()
			u.report(HandedOver)
		})
	})
}

// xnWait is how long an Xn handover may take (TXnRELOCoverall).
const xnWait = time.Second

// HandOverXn hands a UE that is served here to another gNB, which then asks its edge to switch the path. The two speak by calls.
func (g *GNB) HandOverXn(u *UE, target *GNB) bool {
	r := u.rrc
	if !u.servingAny() || r.gnb != g || r.move != nil {
		return false
	}
	there := target.newRRC(nil)
	there.name(r.amf)
	there.reporting = r.reporting
	there.opened, there.algorithms = true, r.algorithms
	forwarding := map[*bearer]func(qfi uint8, packet []byte){}
	for _, b := range r.inUse() {
		if there.hasRoom() {
			next := there.addBearer(b.session)
			next.setUplink(b.uplink)
			forwardsAt := next.newTEID()
			next.flows, next.priority, next.forwardsAt = b.flows, b.priority, forwardsAt
			forwarding[b] = func(qfi uint8, packet []byte) { next.downlink(forwardsAt, qfi, packet) }
		}
	}
	r.move = &move{
		forward: func(b *bearer, qfi uint8, packet []byte) {
			if forward := forwarding[b]; forward != nil {
				forward(qfi, packet)
			}
		},
		end: func(b *bearer) {
			if forwarding[b] != nil {
				there.bearerOf(b.session.Value).stopWaiting()
				delete(forwarding, b)
			}
			if len(forwarding) == 0 {
				r.drop()
			}
		},
	}
	r.retune(target, func(u *UE) *rrc {
		if there.dropped {
			return nil
		}
		if hop := r.nextHop; hop != nil {
			u.followChain(hop.NextHopChainingCount.Value, hop.NextHopNH.Value.Bytes)
		}
		there.up(there.askToSwitch)
		return there
	})
	g.network.Clock.After(xnWait, func() {
		switch {
		case there.pathSwitched:
			r.drop() // no end marker has come
		case there.ue == nil:
			there.drop()
		}
		r.askForRelease(ie.CauseRadioNetworkPresentTxnrelocoverallExpiry)
	})
	return true
}

func (r *rrc) askToSwitch() {
	g := r.gnb
	sessions := new(ie.PDUSessionResourceToBeSwitchedDLList)
	for _, b := range r.bearers {
		transfer := ie.PathSwitchRequestTransfer{DLNGUUPTNLInformation: g.endOf(b.teid), QosFlowAcceptedList: new(ie.QosFlowAcceptedList)}
		for _, qfi := range b.flows {
			transfer.QosFlowAcceptedList.List = append(transfer.QosFlowAcceptedList.List, ie.QosFlowAcceptedItem{QosFlowIdentifier: flowID(qfi)})
		}
		sessions.List = append(sessions.List, ie.PDUSessionResourceToBeSwitchedDLItem{PDUSessionID: b.session, PathSwitchRequestTransfer: g.pack(&transfer)})
	}
	r.send(&ngap.PathSwitchRequest{
		RANUENGAPID: r.ran, SourceAMFUENGAPID: r.amf, UserLocationInformation: r.location(), UESecurityCapabilities: r.algorithms,
		PDUSessionResourceToBeSwitchedDLList: sessions,
	})
}

// switched takes PathSwitchRequestAcknowledge.
func (r *rrc) switched(m *ngap.PathSwitchRequestAcknowledge) {
	for _, item := range m.PDUSessionResourceSwitchedList.List {
		var t ie.PathSwitchRequestAcknowledgeTransfer
		r.gnb.unpack(*item.PathSwitchRequestAcknowledgeTransfer, &t)
		r.bearerOf(item.PDUSessionID.Value).setUplink(tunnelOf(t.ULNGUUPTNLInformation))
	}
	if released := m.PDUSessionResourceReleasedListPSAck; released != nil {
		for _, item := range released.List {
			r.bearerOf(item.PDUSessionID.Value).release()
		}
	}
	if m.UESecurityCapabilities != nil {
		r.algorithms = m.UESecurityCapabilities
	}
	r.nextHop, r.pathSwitched = m.SecurityContext, true
}
