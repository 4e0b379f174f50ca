package nr

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"net/netip"
	"reflect"
	"strings"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

func nameOf(m ngap.Message) string { return reflect.TypeOf(m).Elem().Name() }

func radioCause(value aper.Enumerated) *ie.Cause {
	return &ie.Cause{Choice: &ie.CauseRadioNetwork{Value: value}}
}

// plmn has six digits in order, each octet's first in its low half. A filler precedes an MNC of two (TS 38.413 9.3.3.5).
func (g *GNB) plmn() *ie.PLMNIdentity {
	n := g.network
	b, _ := hex.DecodeString(n.MCC + strings.Repeat("f", 3-len(n.MNC)) + n.MNC) // all are digits
	for i := range b {
		b[i] = bits.RotateLeft8(b[i], 4)
	}
	return &ie.PLMNIdentity{Value: b}
}

func (g *GNB) slice() *ie.SNSSAI {
	s := &ie.SNSSAI{SST: &ie.SST{Value: []byte{g.network.Access.SST}}}
	if sd, _ := hex.DecodeString(g.network.Access.SD); len(sd) > 0 {
		s.SD = &ie.SD{Value: sd}
	}
	return s
}

func (g *GNB) area() *ie.TAI {
	return &ie.TAI{PLMNIdentity: g.plmn(), TAC: &ie.TAC{Value: binary.BigEndian.AppendUint32(nil, g.network.Access.TAC)[1:]}}
}

func (g *GNB) globalID() *ie.GlobalRANNodeID {
	id := &ie.GNBIDForGNBID{Value: aper.BitString{Bytes: binary.BigEndian.AppendUint32(nil, g.ID), BitLength: 32}}
	return &ie.GlobalRANNodeID{Choice: &ie.GlobalGNBID{PLMNIdentity: g.plmn(), GNBID: &ie.GNBID{Choice: id}}}
}

func (g *GNB) cell() *ie.NRCGI {
	id := aper.BitString{Bytes: append(binary.BigEndian.AppendUint32(nil, g.ID), 0x10), BitLength: 36}
	return &ie.NRCGI{PLMNIdentity: g.plmn(), NRCellIdentity: &ie.NRCellIdentity{Value: id}}
}

func (r *rrc) location() *ie.UserLocationInformation {
	mapped := r.gnb.cell()
	mapped.NRCellIdentity.Value.Bytes = binary.BigEndian.AppendUint64(nil, uint64(r.ue.Patch)<<28)[:5]
	return &ie.UserLocationInformation{Choice: &ie.UserLocationInformationNR{NRCGI: mapped, TAI: r.gnb.area()}}
}

// tunnel is the far end of a GTP-U tunnel.
type tunnel struct {
	addr netip.Addr
	teid uint32
}

func tunnelOf(t *ie.UPTransportLayerInformation) tunnel {
	gtp := t.Choice.(*ie.GTPTunnel)
	addr, _ := netip.AddrFromSlice(gtp.TransportLayerAddress.Value.Bytes)
	return tunnel{addr, binary.BigEndian.Uint32(gtp.GTPTEID.Value)}
}

func (g *GNB) endOf(teid uint32) *ie.UPTransportLayerInformation {
	return &ie.UPTransportLayerInformation{Choice: &ie.GTPTunnel{
		TransportLayerAddress: &ie.TransportLayerAddress{Value: aper.BitString{Bytes: g.n3.AsSlice(), BitLength: uint64(g.n3.BitLen())}},
		GTPTEID:               &ie.GTPTEID{Value: binary.BigEndian.AppendUint32(nil, teid)},
	}}
}

func flowID(qfi int64) *ie.QosFlowIdentifier { return &ie.QosFlowIdentifier{Value: qfi} }
