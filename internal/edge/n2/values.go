// Package n2 is what gNBs and an edge say to each other on N2, as plain Go values, and its coding as NGAP (TS 38.413).
//
// The library costs 5 to 20 µs a message, and the edge's loop does the coding, so the common messages are coded by hand.
// What Decode returns is whole: every field that a procedure needs was present.
package n2

import (
	"net/netip"

	"github.com/free5gc/ngap/ie"
)

// PPID is NGAP's SCTP payload protocol identifier (TS 38.412 7).
const PPID = 60

// AMFID is the edge's name for a UE-associated logical NG-connection: the AMF UE NGAP ID, of 40 bits (9.3.3.1).
type AMFID uint64

// RANID is the gNB's name for such a connection: the RAN UE NGAP ID (9.3.3.2).
type RANID uint32

// IDs names a connection as both ends know it.
type IDs struct {
	AMF AMFID
	RAN RANID
}

// Connection returns the connection that a message is about. Every message that embeds IDs has it.
func (i IDs) Connection() IDs { return i }

// PLMN is a network's MCC and MNC, as three octets (9.3.3.5).
type PLMN [3]byte

// NewPLMN codes an MCC of three digits and an MNC of two or three. The digits are in order, and a filler precedes an MNC of two.
// NAS has another order for an MNC of three, whose last digit it puts in the filler's place (TS 24.501 9.11.3.4).
func NewPLMN(mcc, mnc string) (plmn PLMN) {
	const filler = string('0' + 0xf)
	if len(mnc) == 2 {
		mnc = filler + mnc
	}
	for i, digit := range []byte(mcc + mnc) {
		plmn[i/2] |= (digit - '0') << (4 * (i % 2))
	}
	return plmn
}

// TAI is a tracking area (9.3.3.11). Its code has 24 bits.
type TAI struct {
	PLMN PLMN
	TAC  uint32
}

// Slice is an S-NSSAI (9.3.1.24).
type Slice struct {
	SST uint8
	SD  []byte // three octets, or none
}

// GUAMI names an AMF (9.3.3.3).
type GUAMI struct {
	PLMN    PLMN
	Region  uint8
	Set     uint16 // 10 bits
	Pointer uint8  // 6 bits
}

// TMSI is a 5G-TMSI: a UE's temporary name within an AMF (TS 23.003 2.10.1).
type TMSI uint32

// GNBID is a gNB's number within its PLMN (9.3.1.6).
type GNBID uint32

// Cell is the low 32 bits of an NR cell identity (9.3.1.7). A satellite's gNB reports a mapped one, which names a patch of ground
// whichever satellite covers it (TS 38.300 16.14.5).
type Cell uint32

// Location is where a gNB says that a UE is (9.3.1.16). A message that lacks it is taken all the same.
type Location struct {
	Cell    Cell
	HasCell bool
}

// SessionID is a PDU session's number within its UE (9.3.1.50).
type SessionID uint8

// TEID names a GTP-U tunnel at the end that receives on it.
type TEID uint32

// Tunnel is the receiving end of a GTP-U tunnel (9.3.2.2). The zero Tunnel is none.
type Tunnel struct {
	Addr netip.Addr
	TEID TEID
}

// Exists reports whether t is a tunnel.
func (t Tunnel) Exists() bool { return t.Addr.IsValid() }

// QFI is a QoS flow's number within its PDU session (9.3.1.51).
type QFI uint8

// The QoS flows of a session.
const (
	DataFlow  QFI = 1 // the default
	VoiceFlow QFI = 2 // 5QI 1, with a guaranteed rate
)

// VoiceBitsPerS is the rate that the voice flow is guaranteed, and MaxVoiceBitsPerS the most it carries, each way.
const (
	VoiceBitsPerS    = 64_000
	MaxVoiceBitsPerS = 256_000
)

// MaxBitsPerS is the rate of a session whose plan has no limit, and of every UE as a whole: its session's rate is what binds it.
const MaxBitsPerS = 10_000_000_000

// Flows is a set of QoS flows.
type Flows uint64

// Has reports whether q is in f.
func (f Flows) Has(q QFI) bool { return f&(1<<q) != 0 }

// With returns f and q.
func (f Flows) With(q QFI) Flows { return f | 1<<q }

// Algorithms are a UE's security capabilities (9.3.1.86). The highest bit of each is algorithm 1.
type Algorithms struct {
	NEA, NIA, EEA, EIA uint16
}

// NextHop is a key for the UE's next gNB, and its place in the chain (TS 33.501 6.9.2.1.1).
type NextHop struct {
	NH  [32]byte
	NCC uint8 // 3 bits
}

// Admission is what a gNB is told of a UE that it is to serve.
type Admission struct {
	GUAMI      GUAMI
	Slice      Slice
	Algorithms Algorithms
}

// SessionSetup asks a gNB for a PDU session's resources (9.3.4.1).
type SessionSetup struct {
	ID       SessionID
	Slice    Slice
	Uplink   Tunnel
	BitsPerS uint64 // the Session-AMBR, each way
	Flows    Flows
	QoS
}

// QoS is how a session's flows are treated on the radio.
type QoS struct {
	Emergency  bool // they may pre-empt others
	Signalling bool // the default flow is for SIP
}

// FiveQI returns a flow's standard class of service (TS 23.501 5.7.4).
func (qos QoS) FiveQI(q QFI) uint8 {
	switch {
	case q == VoiceFlow:
		return 1
	case qos.Signalling:
		return 5
	}
	return 9
}

// SessionFlows is some of a PDU session's flows.
type SessionFlows struct {
	ID    SessionID
	Flows Flows
}

// SessionFailure is a PDU session for which a gNB has set up no resources (9.3.4.16).
type SessionFailure struct {
	ID    SessionID
	Cause Cause
}

// SessionUplink is where an edge takes a PDU session's uplink.
type SessionUplink struct {
	ID     SessionID
	Uplink Tunnel
}

// SessionForwarding is one PDU session's Forwarding.
type SessionForwarding struct {
	ID SessionID
	Forwarding
}

// SessionReady is a PDU session for which a gNB has resources (9.3.4.2, 9.3.4.8, 9.3.4.11).
type SessionReady struct {
	ID       SessionID
	Downlink Tunnel
	Flows    Flows
	// Forwarding is where a handover's target takes the downlink that the source has not delivered.
	Forwarding Forwarding
}

// Forwarding is where a handover's source gNB sends the downlink that it has not delivered (9.3.4.10).
type Forwarding struct {
	Tunnel Tunnel // for the PDU session
	Flows  Flows  // those that Tunnel takes
	DRBs   []DRBForwarding
}

// DRBForwarding is the forwarding tunnel of one radio bearer, whose packets keep their PDCP numbers (9.3.1.77).
type DRBForwarding struct {
	DRB    uint8
	Tunnel Tunnel
}

// CauseGroup is the layer that a Cause is of.
type CauseGroup uint8

// The groups of 9.3.1.2.
const (
	RadioNetwork CauseGroup = iota
	Transport
	NAS
	Protocol
	Misc
)

// Cause says why (9.3.1.2). The zero Cause is "unspecified".
type Cause struct {
	Group CauseGroup
	Value uint8
}

// IsHandoverTriggered reports whether a gNB has ended a procedure only because it is handing the UE over (8.4.1.2).
func (c Cause) IsHandoverTriggered() bool {
	return c == Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentNgIntraSystemHandoverTriggered)} ||
		c == Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentXnHandoverTriggered)}
}

// The causes that an edge gives.
var (
	SuccessfulHandover     = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentSuccessfulHandover)}
	ReleasedByCore         = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentReleaseDueTo5gcGeneratedReason)}
	UserInactivity         = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentUserInactivity)}
	HandoverCancelled      = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentHandoverCancelled)}
	FailureInTarget        = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentHoFailureInTarget5GCNgranNodeOrTargetSystem)}
	TargetNotAllowed       = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentHoTargetNotAllowed)}
	UnknownTarget          = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentUnknownTargetID)}
	UnknownLocalID         = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentUnknownLocalUENGAPID)}
	InconsistentRemoteID   = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentInconsistentRemoteUENGAPID)}
	OtherProcedure         = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentInteractionWithOtherProcedure)}
	UnknownSession         = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentUnknownPDUSessionID)}
	SliceNotSupported      = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentSliceNotSupported)}
	CoreDetectedMobility   = Cause{RadioNetwork, uint8(ie.CauseRadioNetworkPresentReleaseDueToCnDetectedMobility)}
	TransportUnavailable   = Cause{Transport, uint8(ie.CauseTransportPresentTransportResourceUnavailable)}
	NormalRelease          = Cause{NAS, uint8(ie.CauseNasPresentNormalRelease)}
	AuthenticationFailure  = Cause{NAS, uint8(ie.CauseNasPresentAuthenticationFailure)}
	Deregistered           = Cause{NAS, uint8(ie.CauseNasPresentDeregister)}
	NASUnspecified         = Cause{NAS, uint8(ie.CauseNasPresentUnspecified)}
	TransferSyntaxError    = Cause{Protocol, uint8(ie.CauseProtocolPresentTransferSyntaxError)}
	AbstractSyntaxError    = Cause{Protocol, uint8(ie.CauseProtocolPresentAbstractSyntaxErrorReject)}
	NotCompatibleWithState = Cause{Protocol, uint8(ie.CauseProtocolPresentMessageNotCompatibleWithReceiverState)}
	UnknownPLMN            = Cause{Misc, uint8(ie.CauseMiscPresentUnknownPLMNOrSNPN)}
	OperatorIntervention   = Cause{Misc, uint8(ie.CauseMiscPresentOmIntervention)}
)
