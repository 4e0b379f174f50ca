package nr

import (
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"

	"baton/internal/model/session"
)

// Travel takes the UE to another patch of the same gNB. That tells its edge only if it has been asked to (TS 38.413 8.12.3).
func (u *UE) Travel(to session.Cell) {
	u.Patch = to
	if r := u.rrc; r != nil && !r.dropped && r.reporting != nil && r.reporting.EventType.Value == ie.EventTypePresentChangeOfServeCell {
		r.send(&ngap.LocationReport{AMFUENGAPID: r.amf, RANUENGAPID: r.ran, UserLocationInformation: r.location(), LocationReportingRequestType: r.reporting})
	}
}
