package nr

import (
	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/model/session"
)

// DialEmergency has the UE get an emergency PDU session at a gNB, and use that. It keeps its others. If it has no service, it first registers for emergency (TS 24.501 5.5.1.2.2).
func (u *UE) DialEmergency(g *GNB) {
	if !u.emergency {
		u.Data = u.PDUSession
		u.Data.asking = false
	}
	u.emergency, u.id = true, emergencySessionID
	u.lose()
	if u.Registered() {
		u.askForSession()
	} else {
		u.SwitchOn(g)
	}
}

// EndEmergency has a connected UE give that session up, and go back to its usual one.
func (u *UE) EndEmergency() {
	u.ReleaseSession()
	if u.emergency {
		u.Data.Sessions, u.Data.asked = u.Sessions, u.asked
		u.PDUSession, u.Data = u.Data, PDUSession{}
	} else {
		u.lose()
	}
	u.emergency = false
	u.askForSession()
	if u.Address.IsValid() && !u.Serving() {
		u.wake(ie.SvcType_Data)
	}
}

// identity returns the SUCI, or the IMEI of a UE that has no SIM.
func (u *UE) identity() *ie.MobileId5GS {
	if u.IMSI == (session.IMSI{}) {
		return &ie.MobileId5GS{TypeOfId: ie.IdType_5GS_IMEI, OddEvenIndic: 1}
	}
	return u.suci()
}

// makeUpEmergencyKey stands in for the challenge if a Security Mode Command is for an emergency without authentication,
// and reports whether it is (TS 33.501 10.2.2.3).
func (u *UE) makeUpEmergencyKey(m *nas.SecModeCmd) bool {
	u.Unauthenticated = u.emergency && m.Ngksi.Ksi == 0 && *m.SelectedNASSecAlgos == ie.NASSecAlgos{}
	if u.Unauthenticated {
		u.offered = make([]byte, 32)
	}
	return u.Unauthenticated
}
