package nr

import (
	"cmp"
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
	releasing  bool                             // the edge has been asked to release it
	reporting  *ie.LocationReportingRequestType // that the edge has asked for, or nil
	algorithms *ie.UESecurityCapabilities
	radio      *ie.UERadioCapability // as the edge has given it, or nil
	nextHop    *ie.SecurityContext   // one that the edge has given, and no handover has used

	bearers []*bearer

	move         *move // as a handover's source
	pathSwitched bool  // as an Xn target: the edge has taken its request
}

func (g *GNB) newRRC(u *UE) *rrc {
	g.lastID++
	r := &rrc{gnb: g, ue: u, ran: &ie.RANUENGAPID{Value: cmp.Or(g.nextID, g.lastID)}}
	g.rrcs[r.ran.Value], g.nextID = r, 0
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

// unlist takes a context or a bearer from an index, unless a later one has its key.
func unlist[K, V comparable](index map[K]V, key K, v V) {
	if index[key] == v {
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
	unlist(g.rrcs, r.ran.Value, r)
	if r.amf != nil {
		unlist(g.byAMFID, r.amf.Value, r)
	}
	for _, b := range r.bearers {
		delete(g.tunnels, b.forwardsAt)
		unlist(g.byUplink, b.uplink, b)
		g.closeTunnel(b.teid)
	}
	r.down((*UE).released)
}

// releaseAnswerWait is how long a gNB awaits a release that it has asked for, and hands that UE over to nobody.
const releaseAnswerWait = time.Second

func (r *rrc) askForRelease(cause aper.Enumerated) {
	if !r.dropped && r.amf != nil {
		r.releasing = true
		r.gnb.network.Clock.After(releaseAnswerWait, func() { r.releasing = false })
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
	r.algorithms, r.reporting, r.radio = m.UESecurityCapabilities, m.LocationReportingRequestType, m.UERadioCapability
	r.down(func(u *UE) { u.secureRadio(m.SecurityKey.Value.Bytes) })
	r.deliverNAS(m.NASPDU)
	response := &ngap.InitialContextSetupResponse{AMFUENGAPID: r.amf, RANUENGAPID: r.ran}
	if list := m.PDUSessionResourceSetupListCxtReq; list != nil && !r.gnb.NoSessions {
		ready := new(ie.PDUSessionResourceSetupListCxtRes)
		for _, asked := range list.List {
			if r.hasRoom() {
				b := r.openSession(asked.PDUSessionID, asked.PDUSessionResourceSetupRequestTransfer)
				ready.List = append(ready.List, ie.PDUSessionResourceSetupItemCxtRes{PDUSessionID: b.session, PDUSessionResourceSetupResponseTransfer: b.start()})
			}
		}
		response.PDUSessionResourceSetupListCxtRes = ready
	}
	r.send(response)
}
