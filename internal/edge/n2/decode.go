package n2

import (
	"errors"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// Decode returns the message that a gNB sent as b, or a *Malformed. The message may refer to b.
func Decode(b []byte) Message {
	if m := decodeDirectly(b); m != nil {
		return m
	}
	return decodeByLibrary(b)
}

func decodeByLibrary(b []byte) Message {
	parsed, err := parse(b)
	if _, failed := unknownExtension(err); failed {
		parsed, err = parse(mendMessage(b))
	}
	if err != nil {
		return &Malformed{Reply: refusal(parsed, err)}
	}
	var r reader
	m := r.message(parsed)
	if r.incomplete {
		return &Malformed{Reply: refuse(parsed, AbstractSyntaxError, diagnose(parsed))}
	}
	return m
}

var errPanicked = errors.New("the ASN.1 decoder panicked")

// guarded runs one of the library's decoders. They index by lengths that the input gives, and no input may end the process.
func guarded(decode func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errPanicked
		}
	}()
	return decode()
}

func parse(b []byte) (m ngap.Message, err error) {
	err = guarded(func() (err error) {
		m, err = ngap.Parse(b)
		return err
	})
	return m, err
}

// refusal is the answer to input that the library could not decode (10.2, 10.3). m is as much as it did decode, or nil.
func refusal(m ngap.Message, err error) Message {
	abstract, ok := errors.AsType[*ie.AbstractSyntaxErr](err)
	if !ok {
		return refuse(m, TransferSyntaxError, nil)
	}
	if m == nil && abstract.GetProcedureCrit() == ie.CriticalityIgnore {
		return nil // an unknown procedure that its sender lets us ignore (10.3.4.1)
	}
	if abstract.IsInRspMsg() {
		return nil // the procedure ends here, by its timer (10.3.4.2)
	}
	cause := AbstractSyntaxError
	if c, err := abstract.GetCause(); err == nil {
		cause = causeOf(c)
	}
	diagnostics, _ := abstract.GetCritDiag(true) // optional in every answer
	return refuse(m, cause, diagnostics)
}

// refuse rejects m with its procedure's own failure message if that can be filled in, and otherwise with ErrorIndication.
func refuse(m ngap.Message, cause Cause, diagnostics *ie.CriticalityDiagnostics) Message {
	if _, is := m.(*ngap.ErrorIndication); is {
		return nil // or two ends could trade them for ever (10.5)
	}
	if cause != TransferSyntaxError {
		switch m := m.(type) {
		case *ngap.NGSetupRequest:
			return &NGSetupFailure{Cause: cause, diagnostics: diagnostics}
		case *ngap.RANConfigurationUpdate:
			return &RANConfigurationUpdateFailure{Cause: cause, diagnostics: diagnostics}
		case *ngap.HandoverRequired:
			var r reader
			if ids := r.ids(m.AMFUENGAPID, m.RANUENGAPID); !r.incomplete {
				return &HandoverPreparationFailure{IDs: ids, Cause: cause, diagnostics: diagnostics}
			}
		}
	}
	return &ErrorIndication{Cause: cause, diagnostics: diagnostics}
}

func diagnose(m ngap.Message) *ie.CriticalityDiagnostics {
	return &ie.CriticalityDiagnostics{
		ProcedureCode:        &ie.ProcedureCode{Value: m.ProcedureCode()},
		TriggeringMessage:    &ie.TriggeringMessage{Value: aper.Enumerated(m.MessageType())},
		ProcedureCriticality: &ie.Criticality{Value: m.Criticality()},
	}
}

func (r *reader) message(parsed ngap.Message) Message {
	switch m := parsed.(type) {
	case *ngap.NGSetupRequest:
		gnb := need(r, r.gnb(m.GlobalRANNodeID))
		return &NGSetupRequest{
			PLMN: gnb.PLMN, GNB: gnb.ID, Name: string(maybe(m.RANNodeName).Value),
			Areas: r.areas(need(r, m.SupportedTAList)),
		}
	case *ngap.RANConfigurationUpdate:
		return &RANConfigurationUpdate{Name: string(maybe(m.RANNodeName).Value), Areas: r.areas(maybe(m.SupportedTAList))}
	case *ngap.NGReset:
		return r.reset(need(r, m.ResetType))
	case *ngap.ErrorIndication:
		return &ErrorIndication{PartialIDs: partial(m.AMFUENGAPID, m.RANUENGAPID), Cause: causeOf(m.Cause)}

	case *ngap.InitialUEMessage:
		return &InitialUEMessage{RAN: RANID(need(r, m.RANUENGAPID).Value), NAS: need(r, m.NASPDU).Value, TMSI: r.tmsi(m.FiveGSTMSI), Cell: r.cell(need(r, m.UserLocationInformation))}
	case *ngap.UplinkNASTransport:
		return &UplinkNASTransport{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID), NAS: need(r, m.NASPDU).Value, Location: r.location(m.UserLocationInformation)}
	case *ngap.InitialContextSetupResponse:
		out := &InitialContextSetupResponse{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID)}
		for _, s := range maybe(m.PDUSessionResourceSetupListCxtRes).List {
			out.Ready = append(out.Ready, r.setUp(s.PDUSessionID, s.PDUSessionResourceSetupResponseTransfer))
		}
		return out
	case *ngap.InitialContextSetupFailure:
		return &InitialContextSetupFailure{r.ids(m.AMFUENGAPID, m.RANUENGAPID)}
	case *ngap.PDUSessionResourceSetupResponse:
		out := &PDUSessionResourceSetupResponse{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID)}
		for _, s := range maybe(m.PDUSessionResourceSetupListSURes).List {
			out.Ready = append(out.Ready, r.setUp(s.PDUSessionID, s.PDUSessionResourceSetupResponseTransfer))
		}
		for _, s := range maybe(m.PDUSessionResourceFailedToSetupListSURes).List {
			out.Failed = append(out.Failed, r.failed(s))
		}
		return out
	case *ngap.PDUSessionResourceModifyResponse:
		out := &PDUSessionResourceModifyResponse{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID)}
		out.Added, out.Moved = r.modified(maybe(m.PDUSessionResourceModifyListModRes))
		return out
	case *ngap.PDUSessionResourceNotify:
		out := &PDUSessionResourceNotify{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID), LostFlows: r.lost(maybe(m.PDUSessionResourceNotifyList))}
		for _, s := range maybe(m.PDUSessionResourceReleasedListNot).List {
			out.LostSessions = append(out.LostSessions, r.session(s.PDUSessionID))
		}
		return out
	case *ngap.UERadioCapabilityInfoIndication:
		return &UERadioCapabilityInfoIndication{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID), Capability: maybe(m.UERadioCapability).Value}
	case *ngap.UEContextReleaseRequest:
		return &UEContextReleaseRequest{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID), Cause: causeOf(m.Cause)}
	case *ngap.UEContextReleaseComplete:
		return &UEContextReleaseComplete{r.ids(m.AMFUENGAPID, m.RANUENGAPID)}

	case *ngap.HandoverRequired:
		return r.handoverRequired(m)
	case *ngap.HandoverRequestAcknowledge:
		out := &HandoverRequestAcknowledge{IDs: r.ids(m.AMFUENGAPID, m.RANUENGAPID), Container: need(r, m.TargetToSourceTransparentContainer).Value}
		for _, s := range maybe(m.PDUSessionResourceAdmittedList).List {
			out.Ready = append(out.Ready, r.admitted(s))
		}
		return out
	case *ngap.HandoverFailure:
		return &HandoverFailure{AMF: AMFID(need(r, m.AMFUENGAPID).Value), Cause: causeOf(m.Cause)}
	case *ngap.HandoverNotify:
		return &HandoverNotify{r.ids(m.AMFUENGAPID, m.RANUENGAPID), r.location(m.UserLocationInformation)}
	case *ngap.LocationReport:
		return &LocationReport{r.ids(m.AMFUENGAPID, m.RANUENGAPID), r.location(m.UserLocationInformation)}
	case *ngap.HandoverCancel:
		return &HandoverCancel{r.ids(m.AMFUENGAPID, m.RANUENGAPID)}
	case *ngap.PathSwitchRequest:
		out := &PathSwitchRequest{IDs: r.ids(m.SourceAMFUENGAPID, m.RANUENGAPID), Algorithms: algorithmsOf(maybe(m.UESecurityCapabilities))}
		out.Location = r.location(m.UserLocationInformation)
		for _, s := range need(r, m.PDUSessionResourceToBeSwitchedDLList).List {
			out.Ready = append(out.Ready, r.switched(s))
		}
		return out

	case *ngap.PDUSessionResourceReleaseResponse, *ngap.NGResetAcknowledge:
		return &Ignored{}
	}
	// A procedure that is not supported is treated by its criticality, as one that is not known (10.3.4.1).
	if parsed.Criticality() == ie.CriticalityIgnore {
		return &Ignored{}
	}
	r.require(false)
	return nil
}

func (r *reader) reset(t *ie.ResetType) *NGReset {
	out := &NGReset{}
	switch choice := t.Choice.(type) {
	case *ie.ResetAll:
		out.All = true
	case *ie.UEAssociatedLogicalNGConnectionList:
		for _, c := range choice.List {
			out.Some = append(out.Some, partial(c.AMFUENGAPID, c.RANUENGAPID))
		}
	default:
		r.require(false)
	}
	return out
}

func (r *reader) handoverRequired(m *ngap.HandoverRequired) *HandoverRequired {
	out := &HandoverRequired{
		IDs:              r.ids(m.AMFUENGAPID, m.RANUENGAPID),
		Cause:            causeOf(m.Cause),
		DirectForwarding: m.DirectForwardingPathAvailability != nil,
		Container:        need(r, m.SourceToTargetTransparentContainer).Value,
	}
	if target, ok := need(r, m.TargetID).Choice.(*ie.TargetRANNodeID); ok {
		out.Target = r.gnb(target.GlobalRANNodeID)
	}
	for _, s := range maybe(m.PDUSessionResourceListHORqd).List {
		var t ie.HandoverRequiredTransfer
		// Only this hint is in it, so one that cannot be read costs the direct path and not the handover.
		if guarded(func() error { return ie.UnmarshalBinary(*maybe(s.HandoverRequiredTransfer), &t) }) == nil && t.DirectForwardingPathAvailability != nil {
			out.DirectForwarding = true
		}
	}
	return out
}
