package n2

import "github.com/free5gc/ngap/ie"

// Message is a pointer to one of this file's types. Each bears the name that TS 38.413 9.2 gives it.
type Message any

// What a gNB sends, and Decode returns.
type (
	// Malformed is input that is no message an AMF takes (10).
	Malformed struct {
		Reply Message // what the standard answers it with, if anything
	}
	// Ignored is a message that needs nothing of an edge, such as a location report.
	Ignored struct{}

	// NGSetupRequest introduces a gNB (9.2.6.1).
	NGSetupRequest struct {
		PLMN  PLMN
		GNB   GNBID
		Name  string
		Areas []Area
	}
	// Area is a tracking area that a gNB serves, with its slices.
	Area struct {
		TAI    TAI
		Slices []Slice
	}
	// RANConfigurationUpdate changes what NGSetupRequest said (9.2.6.4). What is empty stays as it was.
	RANConfigurationUpdate struct {
		Name  string
		Areas []Area
	}
	// NGReset says that the gNB has lost some connections, or all (9.2.6.11). An edge sends it too, for some.
	NGReset struct {
		All  bool
		Some []PartialIDs
	}
	// PartialIDs names a connection by either of its IDs, or both.
	PartialIDs struct {
		AMF *AMFID
		RAN *RANID
	}

	// InitialUEMessage opens a connection (9.2.5.1).
	InitialUEMessage struct {
		RAN  RANID
		NAS  []byte
		TMSI *TMSI // if the UE gave it to the gNB
		Cell Cell
	}
	// UplinkNASTransport carries a NAS message from the UE (9.2.5.3).
	UplinkNASTransport struct {
		IDs
		NAS []byte
		Location
	}
	// InitialContextSetupResponse says that the radio is secured (9.2.2.2).
	InitialContextSetupResponse struct {
		IDs
		Ready []SessionReady
	}
	// InitialContextSetupFailure says that it is not (9.2.2.3).
	InitialContextSetupFailure struct{ IDs }
	// PDUSessionResourceSetupResponse lists the sessions that were set up, and those that were not (9.2.1.2).
	PDUSessionResourceSetupResponse struct {
		IDs
		Ready  []SessionReady
		Failed []SessionFailure
	}
	// PDUSessionResourceModifyResponse answers a change of a session's flows or rate (9.2.1.6).
	PDUSessionResourceModifyResponse struct {
		IDs
		Added []SessionFlows // of each session that has been modified
		Moved []SessionReady // those of them that have a new downlink tunnel
	}
	// PDUSessionResourceNotify says what the gNB has given up of its own accord (9.2.1.7).
	PDUSessionResourceNotify struct {
		IDs
		LostSessions []SessionID
		LostFlows    []SessionFlows
	}
	// UERadioCapabilityInfoIndication gives what the UE's radio can do, for its later gNBs (9.2.13.1).
	UERadioCapabilityInfoIndication struct {
		IDs
		Capability []byte
	}
	// UEContextReleaseRequest asks for the connection to be released (9.2.2.4).
	UEContextReleaseRequest struct {
		IDs
		Cause Cause
	}
	// UEContextReleaseComplete says that it has been (9.2.2.6).
	UEContextReleaseComplete struct{ IDs }

	// HandoverRequired asks for a handover to another gNB (9.2.3.1).
	HandoverRequired struct {
		IDs
		Cause Cause
		// Target is nil unless the handover is to a gNB.
		Target           *GlobalGNB
		DirectForwarding bool // the source can reach the target's forwarding tunnels itself
		Container        []byte
	}
	// GlobalGNB names a gNB among all networks (9.3.1.6).
	GlobalGNB struct {
		PLMN PLMN
		ID   GNBID
	}
	// HandoverRequestAcknowledge says that the target is ready (9.2.3.5).
	HandoverRequestAcknowledge struct {
		IDs
		Ready     []SessionReady
		Container []byte
	}
	// HandoverFailure says that it will not be (9.2.3.6).
	HandoverFailure struct {
		AMF   AMFID
		Cause Cause
	}
	// HandoverNotify says that the UE has reached the target (9.2.3.7).
	HandoverNotify struct {
		IDs
		Location
	}
	// LocationReport says which cell a connected UE is in (9.2.11.3).
	LocationReport struct {
		IDs
		Location
	}
	// HandoverCancel says that the source keeps the UE (9.2.3.11).
	HandoverCancel struct{ IDs }
	// UplinkRANStatusTransfer gives the source's PDCP counts, for the target (9.2.3.13).
	UplinkRANStatusTransfer struct {
		IDs
		Container []byte
	}
	// PathSwitchRequest says that the UE has come to the sender over Xn (9.2.3.8). AMF is the ID that the source had.
	PathSwitchRequest struct {
		IDs
		Algorithms Algorithms
		Ready      []SessionReady
		Location
	}
)

// ErrorIndication reports an error that has no message of its own (9.2.6.13). Either end sends it.
type ErrorIndication struct {
	PartialIDs
	Cause       Cause
	diagnostics *ie.CriticalityDiagnostics
}

// What an edge sends, and Encode takes.
type (
	// NGSetupResponse admits a gNB (9.2.6.2).
	NGSetupResponse struct {
		Name  string
		GUAMI GUAMI
		Slice Slice
	}
	// NGSetupFailure refuses it (9.2.6.3).
	NGSetupFailure struct {
		Cause       Cause
		diagnostics *ie.CriticalityDiagnostics
	}
	// RANConfigurationUpdateAcknowledge takes an update (9.2.6.5).
	RANConfigurationUpdateAcknowledge struct{}
	// RANConfigurationUpdateFailure refuses it (9.2.6.6).
	RANConfigurationUpdateFailure struct {
		Cause       Cause
		diagnostics *ie.CriticalityDiagnostics
	}
	// NGResetAcknowledge answers NGReset, with the connections that it named (9.2.6.12).
	NGResetAcknowledge struct{ Some []PartialIDs }
	// OverloadStart has the gNB refuse the connections that UEs ask for, but for answers to pages (9.2.6.14).
	OverloadStart struct{}
	// OverloadStop ends that (9.2.6.15).
	OverloadStop struct{}

	// DownlinkNASTransport carries a NAS message to the UE (9.2.5.2).
	DownlinkNASTransport struct {
		IDs
		NAS []byte
	}
	// InitialContextSetupRequest has the gNB secure the radio, and set up sessions (9.2.2.1).
	InitialContextSetupRequest struct {
		IDs
		Admission
		KgNB            [32]byte
		Sessions        []SessionSetup
		RadioCapability []byte
		NAS             []byte
	}
	// PDUSessionResourceSetupRequest sets up a session on a secured connection (9.2.1.1).
	PDUSessionResourceSetupRequest struct {
		IDs
		Session SessionSetup
		NAS     []byte
	}
	// PDUSessionResourceModifyRequest changes a session's rate and flows (9.2.1.5).
	PDUSessionResourceModifyRequest struct {
		IDs
		Session     SessionID
		BitsPerS    uint64
		Add, Remove Flows
		NAS         []byte
		QoS
	}
	// PDUSessionResourceReleaseCommand releases a session's resources (9.2.1.3).
	PDUSessionResourceReleaseCommand struct {
		IDs
		Session SessionID
		Cause   Cause
		NAS     []byte
	}
	// UEContextReleaseCommand ends a connection (9.2.2.5).
	UEContextReleaseCommand struct {
		IDs
		OnlyAMF bool // the gNB has not yet said its ID
		Cause   Cause
	}
	// Paging has the gNB call an idle UE (9.2.4.1).
	Paging struct {
		GUAMI GUAMI
		TMSI  TMSI
		TAIs  []TAI
	}

	// HandoverRequest asks the target to prepare for a UE (9.2.3.4).
	HandoverRequest struct {
		AMF AMFID
		Admission
		Cause     Cause
		NextHop   NextHop
		Sessions  []SessionSetup
		Container []byte
	}
	// HandoverCommand tells the source to send the UE over (9.2.3.2).
	HandoverCommand struct {
		IDs
		Forwarding []SessionForwarding
		Released   []SessionID // the target has not admitted them
		Container  []byte
	}
	// HandoverPreparationFailure tells it to keep the UE (9.2.3.3).
	HandoverPreparationFailure struct {
		IDs
		Cause       Cause
		diagnostics *ie.CriticalityDiagnostics
	}
	// HandoverCancelAcknowledge answers HandoverCancel (9.2.3.12).
	HandoverCancelAcknowledge struct{ IDs }
	// DownlinkRANStatusTransfer passes the source's PDCP counts on (9.2.3.14).
	DownlinkRANStatusTransfer struct {
		IDs
		Container []byte
	}
	// PathSwitchRequestAcknowledge completes an Xn handover (9.2.3.9).
	PathSwitchRequestAcknowledge struct {
		IDs
		Slice   Slice
		NextHop NextHop
		// Algorithms is set if those in the request were not the UE's (TS 33.501 6.7.3.1).
		Algorithms *Algorithms
		Switched   []SessionUplink
		Released   []SessionID // the UE no longer has them
	}
	// PathSwitchRequestFailure refuses it (9.2.3.10).
	PathSwitchRequestFailure struct {
		IDs
		Sessions []SessionID
		Cause    Cause
	}
)
