package edge

import (
	"encoding/binary"
	"slices"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
)

// A receiver must pass over an optional element that it does not know, or that is malformed (TS 24.501 7.6.1, 7.7.1). The
// library refuses most such messages whole, which would shut out every phone of a later release. So it is shown only the
// elements that the edge reads.

// layout says where a message's optional elements start, and which of them the edge reads (TS 24.501 8.2, 8.3).
type layout struct {
	fixed  int    // octets, with the header
	listed bool   // they are followed by a mandatory element with a length of two octets
	read   []byte // identifiers; for an element of one octet, its high half
}

var layouts = map[nas.MsgType]layout{
	nas.MsgTypeRegReq:            {4, true, []byte{nas.RegReqIEIUESecCapability, nas.RegReqIEIUplinkDataStatus, nas.RegReqIEIPDUSessStatus, nas.RegReqIEIUpdateType5GS, nas.RegReqIEINASMsgCntr}},
	nas.MsgTypeSvcReq:            {4, true, []byte{nas.SvcReqIEIUplinkDataStatus, nas.SvcReqIEIPDUSessStatus, nas.SvcReqIEINASMsgCntr}},
	nas.MsgTypeULNASTransport:    {4, true, []byte{nas.ULNASTransportIEIReqType, nas.ULNASTransportIEISNSSAI, nas.ULNASTransportIEIDNN}},
	nas.MsgTypeAuthRsp:           {3, false, []byte{nas.AuthRspIEIAuthRspParam}},
	nas.MsgTypeAuthFailure:       {4, false, []byte{nas.AuthFailureIEIAuthFailureParam}},
	nas.MsgTypeDeregReqUEOrig:    {fixed: 4, listed: true},
	nas.MsgTypeIdRsp:             {fixed: 3, listed: true},
	nas.MsgTypeRegComplete:       {fixed: 3},
	nas.MsgTypeCfgUpdateComplete: {fixed: 3},
	nas.MsgTypeDeregAcceptUETerm: {fixed: 3},
	nas.MsgTypeSecModeComplete:   {3, false, []byte{nas.SecModeCompleteIEINASMsgCntr}},
	nas.MsgTypeSecModeRej:        {fixed: 4},
	nas.MsgTypeStatus5GMM:        {fixed: 4},

	nas.MsgTypePDUSessEstReq:      {6, false, []byte{nas.PDUSessEstReqIEIPDUSessType, nas.PDUSessEstReqIEISSCMode, nas.PDUSessEstReqIEIAlwaysonPDUSessReq}},
	nas.MsgTypePDUSessModReq:      {fixed: 4},
	nas.MsgTypePDUSessModComplete: {fixed: 4},
	nas.MsgTypePDUSessModCmdRej:   {fixed: 5},
	nas.MsgTypePDUSessRelReq:      {fixed: 4},
	nas.MsgTypePDUSessRelComplete: {fixed: 4},
	nas.MsgTypeStatus5GSM:         {fixed: 5},
}

// elementSize returns the size of the optional element that b starts with. Its identifier gives its format (TS 24.007
// 11.2.4), but for the few of a fixed size.
func elementSize(t nas.MsgType, b []byte) int {
	switch id := b[0]; {
	case id >= 0x80:
		return 1
	case t == nas.MsgTypeRegReq && id == nas.RegReqIEILastVisitedRegisteredTAI:
		return 7
	case t == nas.MsgTypeULNASTransport && (id == nas.ULNASTransportIEIPDUSessID || id == nas.ULNASTransportIEIOldPDUSessID):
		return 2
	case t == nas.MsgTypePDUSessEstReq && id == nas.PDUSessEstReqIEIMaxNumOfSupportedPktFilters:
		return 3
	case len(b) < 3:
		return len(b) + 1 // cut short, or empty
	case id >= 0x70:
		return 3 + int(binary.BigEndian.Uint16(b[1:]))
	}
	return 2 + int(b[1])
}

// parse reads a plain message of type t. If it cannot, it returns nil and the cause to answer with, which 5GMM and 5GSM share.
func parse(t nas.MsgType, b []byte) (nas.Message, uint8) {
	l, known := layouts[t]
	if !known {
		return nil, ie.Cause5GMM_MsgTypeNonExistentOrNotImpl
	}
	end := l.fixed
	if l.listed {
		end += 2
		if end <= len(b) {
			end += int(binary.BigEndian.Uint16(b[l.fixed:]))
		}
	}
	if end > len(b) {
		return nil, ie.Cause5GMM_InvalidMandatoryInfo
	}
	elements := l.appendWanted(make([][]byte, 0, 8), t, b[end:])
	kept := append(make([]byte, 0, len(b)), b[:end]...)
	for _, element := range elements {
		kept = append(kept, element...)
	}
	if m, err := nas.Parse(kept, nil); err == nil {
		return m, 0
	}
	kept = kept[:end]
	m, err := nas.Parse(kept, nil)
	if err != nil {
		return nil, ie.Cause5GMM_InvalidMandatoryInfo
	}
	for _, element := range elements {
		longer := append(kept, element...)
		if fuller, err := nas.Parse(longer, nil); err == nil {
			m, kept = fuller, longer
		}
	}
	return m, 0
}

// appendWanted appends those of a message's optional elements that the edge reads.
func (l layout) appendWanted(elements [][]byte, t nas.MsgType, rest []byte) [][]byte {
	for wanted := append(make([]byte, 0, 8), l.read...); len(wanted) > 0 && len(rest) > 0 && elementSize(t, rest) <= len(rest); {
		element, id := rest[:elementSize(t, rest)], rest[0]
		rest = rest[len(element):]
		if id >= 0x80 {
			id &= 0xf0
		}
		if i := slices.Index(wanted, id); i >= 0 {
			wanted = slices.Delete(wanted, i, i+1) // only the first counts (TS 24.501 7.6.3)
			elements = append(elements, element)
		}
	}
	return elements
}

// parseMM is parse for what should be a plain 5GMM message.
func parseMM(b []byte) (m nas.Message, cause uint8) {
	if len(b) < int(nas.GmmHdrLen) || b[0] != byte(nas.Epd5GSMobilityMgmtMsg) || nas.GetSecHdrType(b) != nas.SecHdrTypePlainNas {
		return nil, ie.Cause5GMM_ProtError
	}
	return parse(nas.MsgType(b[2]), b)
}
