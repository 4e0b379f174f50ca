package edge

import (
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// Emergency services (TS 23.501 5.16.4). The core exempts packets by their address, so an edge has only to keep the UE registered and give it a session.
//
//	the UE                     registers                                     and its emergency PDU session
//	has service                as usual                                      stands beside its others
//	is barred                  for emergency, by 5G-AKA                      is its only one
//	cannot prove a subscriber  for emergency, as a stand-in, if it is let    likewise, with null algorithms

const (
	// standInTries is how many stand-ins are drawn for a UE, since another may have each.
	standInTries = 16
	// standInWait is how long a stand-in's home has to lend it. Another home may be quicker.
	standInWait = 3 * time.Second
	// standInLooks is how many are looked at in one draw, for one whose home is in reach.
	standInLooks = 64
	// standInIdle is how long an idle UE keeps its stand-in, and can be called back.
	standInIdle = 10 * time.Minute
	// barWatchEvery is how often a barred UE is looked at, while an emergency keeps it registered.
	barWatchEvery = time.Second
)

// isEmergencyRequest reports whether a UE asks for an emergency PDU session.
func isEmergencyRequest(m *nas.ULNASTransport) bool {
	return m.ReqType != nil && m.ReqType.Value == ie.ReqType_InitialEmergReq
}

// unauthenticated reports whether the UE has been lent a stand-in. No other has null integrity.
func (x *context) unauthenticated() bool { return x.security.nia == 0 }

// lendStandIn follows anything that would end a registration. It reports whether that goes on without authentication (TS 33.501 10.2.2).
func (e *Edge) lendStandIn(u *ue) bool {
	r, access := u.registration, &e.network.access
	if r == nil || r.keyed && (!r.secured || !u.unauthenticated()) || !u.emergencyOnly || access.StandIns() == 0 || r.standIns == standInTries {
		return false
	}
	r.standIns++
	if !r.keyed {
		u.security, u.roamer = security{}, false
	}
	e.endVisit(r)
	e.dropPhone(u)
	e.registrar.awaitCoreFor(u, standInWait)
	e.registrar.attach(u, proxy.Identity{IMSI: e.drawStandIn(&r.draw), Emergency: true})
	return true
}

// draw is one registration's walk through the stand-ins. They number a power of ten, so a stride that ends in 1 meets each once.
type draw struct{ at, stride int }

// drawStandIn returns the next stand-in whose home the edge hears, or failing that any.
func (e *Edge) drawStandIn(d *draw) (imsi session.IMSI) {
	t, access := e.topology, &e.network.access
	if d.stride == 0 {
		*d = draw{at: int(e.random()), stride: 10*int(e.random()) + 1}
	}
	for range standInLooks {
		d.at = (d.at + d.stride) % access.StandIns()
		imsi = access.StandIn(d.at)
		if e.proxy.HearsHome(e.now, t.HomeShard(t.DefaultHome(imsi), imsi)) {
			break
		}
	}
	return imsi
}

// registerAfresh gives a known UE's connection to a new registration.
func (e *Edge) registerAfresh(u *ue, m *nas.RegReq) {
	c := u.conn
	e.leaveSession(u)
	e.smf.dropSessions(u, session.AllNetworks)
	u.conn, c.ue = nil, nil
	e.forget(u)
	e.registrar.register(c, n2.Cell(u.cell), m)
}

// offerServices completes a Registration Accept (TS 24.501 9.11.3.5, 9.11.3.6).
func (e *Edge) offerServices(u *ue, m *nas.RegAccept) {
	const inNR = 1
	m.RegResult5GS.EmergRegistered = u.emergencyOnly
	// A roamer's IMS is its own network's, which it cannot reach from here.
	offers := ie.NwFeatureSupport5GS{Length: 1, IMSVoPS3GPP: e.topology.HasIMS() && u.service.Voice && !u.roamer && !u.emergencyOnly}
	if e.topology.HasEmergency() {
		offers.EMC = inNR
	}
	if offers.IMSVoPS3GPP || offers.EMC != 0 {
		m.NwFeatureSupport5GS = &offers
	}
}

// isShutOut reports whether a bar is to deregister a UE now. It waits for the end of an emergency.
func (e *Edge) isShutOut(u *ue) bool {
	return u.barred && !u.emergencyOnly && !u.sessions[session.SOS].exists() && !e.proxy.InEmergency(e.now, u.phone)
}

// watchBar deregisters a barred UE once its emergency is over. That is only a silence, which no message marks.
func (e *Edge) watchBar(u *ue) {
	if !u.barred || u.emergencyOnly || e.deregistrar.isToBeDismissed(u) {
		return
	}
	e.promptly(&u.barWatch, barWatchEvery, func() {
		if e.isShutOut(u) && !u.inHandover() {
			e.ended(u, session.CauseBarred)
		} else {
			e.watchBar(u)
		}
	})
}

// denial returns the 5GMM cause for a subscriber who is barred or unknown. After cause 7 a UE holds its SIM to be invalid,
// and could not authenticate for an emergency. Cause 12 leaves it in limited service (TS 24.501 5.5.1.2.5).
// A roamer's SIM must stay good for its own network.
func (e *Edge) denial(u *ue, cause session.Cause) uint8 {
	if u.roamer {
		return ie.Cause5GMM_RoamingNotAllowedInThisTrackingArea
	}
	if cause == session.CauseBarred && e.topology.HasEmergency() {
		return ie.Cause5GMM_TrackingAreaNotAllowed
	}
	return ie.Cause5GMM_5GSSvcNotAllowed
}

// recall is a request for an emergency session that has crossed Handover Command. The target answers it if the UE comes there soon.
// A conditional UE may stay for seconds, so it is then taken back, and answered here once the target has let it go.
type recall struct {
	conn    *connection         // that the request came on
	request *nas.ULNASTransport // from when the UE has been taken back
	timer   timer
}

// recallCaller takes such a request, whose count has not been taken.
func (e *Edge) recallCaller(u *ue, pdu []byte) {
	d, c := u.departure, u.conn
	if u.recall.timer.runs() {
		return
	}
	pdu = slices.Clone(pdu)
	e.promptly(&u.recall.timer, recallAfter, func() {
		if u.conn != c || u.departure != nil && (u.departure != d || d.frozen) {
			return
		}
		after := u.security
		plain, ok := after.open(pdu)
		if !ok { // its handover was cancelled, and it has spoken since
			return
		}
		m, _ := parseMM(plain)
		u.security.uplink = after.uplink
		u.recall.conn, u.recall.request = c, m.(*nas.ULNASTransport)
		if u.departure != nil {
			e.takeBack(u)
		}
		e.stay(u)
	})
}

// answerRecalled follows the return of a connected UE's key.
func (e *Edge) answerRecalled(u *ue) {
	c, request := u.recall.conn, u.recall.request
	if u.recall.conn, u.recall.request = nil, nil; request != nil && c == u.conn {
		e.smf.payload(u, request)
	}
}
