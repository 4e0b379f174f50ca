package n2

import (
	"encoding/binary"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
)

// writer turns this package's values into the library's information elements. The first error sticks.
type writer struct{ err error }

func (w *writer) check(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) transfer(t element) *aper.OctetString {
	b, err := ie.MarshalBinary(t)
	w.check(err)
	return new(aper.OctetString(b))
}

// bits returns the n lowest bits of v.
func bits(v uint32, n uint64) aper.BitString {
	return aper.BitString{Bytes: binary.BigEndian.AppendUint32(nil, v<<(32-n))[:(n+7)/8], BitLength: n}
}

func (id AMFID) ie() *ie.AMFUENGAPID      { return &ie.AMFUENGAPID{Value: int64(id)} }
func (id RANID) ie() *ie.RANUENGAPID      { return &ie.RANUENGAPID{Value: int64(id)} }
func (id SessionID) ie() *ie.PDUSessionID { return &ie.PDUSessionID{Value: int64(id)} }
func (p PLMN) ie() *ie.PLMNIdentity       { return &ie.PLMNIdentity{Value: p[:]} }

func (p PartialIDs) ie() (amf *ie.AMFUENGAPID, ran *ie.RANUENGAPID) {
	if p.AMF != nil {
		amf = p.AMF.ie()
	}
	if p.RAN != nil {
		ran = p.RAN.ie()
	}
	return amf, ran
}

func (s Slice) ie() *ie.SNSSAI {
	out := &ie.SNSSAI{SST: &ie.SST{Value: []byte{s.SST}}}
	if len(s.SD) > 0 {
		out.SD = &ie.SD{Value: s.SD}
	}
	return out
}

func (s Slice) allowed() *ie.AllowedNSSAI {
	return &ie.AllowedNSSAI{List: []ie.AllowedNSSAIItem{{SNSSAI: s.ie()}}}
}

func (g GUAMI) ie() *ie.GUAMI {
	return &ie.GUAMI{
		PLMNIdentity: g.PLMN.ie(),
		AMFRegionID:  &ie.AMFRegionID{Value: bits(uint32(g.Region), 8)},
		AMFSetID:     &ie.AMFSetID{Value: bits(uint32(g.Set), 10)},
		AMFPointer:   &ie.AMFPointer{Value: bits(uint32(g.Pointer), 6)},
	}
}

func (c Cause) ie() *ie.Cause {
	value := aper.Enumerated(c.Value)
	switch c.Group {
	case Transport:
		return &ie.Cause{Choice: &ie.CauseTransport{Value: value}}
	case NAS:
		return &ie.Cause{Choice: &ie.CauseNas{Value: value}}
	case Protocol:
		return &ie.Cause{Choice: &ie.CauseProtocol{Value: value}}
	case Misc:
		return &ie.Cause{Choice: &ie.CauseMisc{Value: value}}
	}
	return &ie.Cause{Choice: &ie.CauseRadioNetwork{Value: value}}
}

func (a Algorithms) ie() *ie.UESecurityCapabilities {
	return &ie.UESecurityCapabilities{
		NRencryptionAlgorithms:             &ie.NRencryptionAlgorithms{Value: bits(uint32(a.NEA), 16)},
		NRintegrityProtectionAlgorithms:    &ie.NRintegrityProtectionAlgorithms{Value: bits(uint32(a.NIA), 16)},
		EUTRAencryptionAlgorithms:          &ie.EUTRAencryptionAlgorithms{Value: bits(uint32(a.EEA), 16)},
		EUTRAintegrityProtectionAlgorithms: &ie.EUTRAintegrityProtectionAlgorithms{Value: bits(uint32(a.EIA), 16)},
	}
}

func (n NextHop) ie() *ie.SecurityContext {
	return &ie.SecurityContext{NextHopChainingCount: &ie.NextHopChainingCount{Value: int64(n.NCC)}, NextHopNH: key(n.NH)}
}

// ie returns nil for the zero Tunnel.
func (t Tunnel) ie() *ie.UPTransportLayerInformation {
	if !t.Exists() {
		return nil
	}
	return &ie.UPTransportLayerInformation{Choice: &ie.GTPTunnel{
		TransportLayerAddress: &ie.TransportLayerAddress{Value: aper.BitString{Bytes: t.Addr.AsSlice(), BitLength: uint64(t.Addr.BitLen())}},
		GTPTEID:               &ie.GTPTEID{Value: bits(uint32(t.TEID), 32).Bytes},
	}}
}

func (f Flows) list() (flows []QFI) {
	for _, q := range []QFI{DataFlow, VoiceFlow} {
		if f.Has(q) {
			flows = append(flows, q)
		}
	}
	return flows
}

func key(k [32]byte) *ie.SecurityKey {
	return &ie.SecurityKey{Value: aper.BitString{Bytes: k[:], BitLength: 256}}
}

func nasPDU(b []byte) *ie.NASPDU {
	if len(b) == 0 {
		return nil
	}
	return &ie.NASPDU{Value: b}
}

// retention is a flow's Allocation and Retention Priority (9.3.1.19).
type retention struct {
	level                 int64
	preempts, preemptable aper.Enumerated
}

// retentionOf lets the flows of an emergency session, and no others, take another's place on the radio.
func retentionOf(emergency bool) retention {
	if emergency {
		return retention{1, ie.PreEmptionCapabilityPresentMayTriggerPreEmption, ie.PreEmptionVulnerabilityPresentNotPreEmptable}
	}
	return retention{9, ie.PreEmptionCapabilityPresentShallNotTriggerPreEmption, ie.PreEmptionVulnerabilityPresentPreEmptable}
}
