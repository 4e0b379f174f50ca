package ims

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/diameter"
	"baton/internal/protocol/admin"
)

// Cx's application and commands (TS 29.229 6.1).
const (
	cxApplication = 16777216

	userAuthorization, serverAssignment, locationInfo, multimediaAuth, registrationTermination = 300, 301, 302, 303, 304
)

// Its AVPs (6.3).
const (
	publicIdentityAVP     = diameter.TGPP + 601
	serverName            = diameter.TGPP + 602
	serverCapabilities    = diameter.TGPP + 603
	userData              = diameter.TGPP + 606
	numberOfAuthItems     = diameter.TGPP + 607
	authenticationScheme  = diameter.TGPP + 608
	sipAuthenticate       = diameter.TGPP + 609
	sipAuthorization      = diameter.TGPP + 610
	authDataItem          = diameter.TGPP + 612
	itemNumber            = diameter.TGPP + 613
	serverAssignmentType  = diameter.TGPP + 614
	deregistrationReason  = diameter.TGPP + 615
	reasonCode            = diameter.TGPP + 616
	userAuthorizationType = diameter.TGPP + 623
	confidentialityKey    = diameter.TGPP + 625
	integrityKey          = diameter.TGPP + 626
)

// Its results (6.2).
const (
	firstRegistration      = diameter.Experimental + 2001
	subsequentRegistration = diameter.Experimental + 2002
	userUnknown            = diameter.Experimental + 5001
	identitiesDontMatch    = diameter.Experimental + 5002
	notRegistered          = diameter.Experimental + 5003
	alreadyRegistered      = diameter.Experimental + 5005
	schemeNotSupported     = diameter.Experimental + 5006
)

const akaScheme = "Digest-AKAv1-MD5"

var (
	errUnknown       = refuse(userUnknown, "there is no such subscriber")
	errBarred        = refuse(diameter.AuthorizationRejected, "the subscriber is barred")
	errNotRegistered = refuse(notRegistered, "the subscriber is not registered")
)

// hss answers Cx.
type hss struct {
	*homes
	server      *diameter.Server
	domain      string
	terminating atomic.Int64 // see terminations.go
}

func (h *hss) answer(ctx context.Context, from *diameter.Peer, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	switch m.Command {
	case userAuthorization:
		return h.authorize(ctx, m)
	case locationInfo:
		return h.locate(ctx, m)
	case multimediaAuth:
		return h.challenge(ctx, from, m)
	case serverAssignment:
		return h.assign(ctx, from, m)
	}
	return nil, refuse(diameter.CommandUnsupported, fmt.Sprintf("an HSS takes no command %d", m.Command))
}

// subject finds the subscriber of a request, which must have the identities that are required. All that it has must be that subscriber's.
func (h *hss) subject(ctx context.Context, m *diameter.Message, required ...diameter.Key) (s subscriber, _ *diameter.Failure) {
	var ids []identity
	for _, key := range required {
		if _, f := m.Need(key); f != nil {
			return s, f
		}
	}
	if private, found := m.Find(avp.UserName); found {
		ids = append(ids, h.parsePrivate(string(private.Data)))
	}
	for _, public := range m.All(publicIdentityAVP) {
		ids = append(ids, h.parsePublic(string(public.Data)))
	}
	var err error
	switch {
	case len(ids) == 0:
		_, f := m.Need(publicIdentityAVP)
		return s, f
	case slices.Contains(ids, identity{}):
	case ids[0].imsi.Key() != 0:
		s, err = h.withIMSI(ctx, ids[0].imsi)
	default:
		s, err = h.withNumber(ctx, ids[0].number)
	}
	switch {
	case err != nil:
		return s, unavailable(err)
	case !s.Held:
		return s, errUnknown
	case slices.ContainsFunc(ids, func(id identity) bool { return !s.has(id) }):
		return s, refuse(identitiesDontMatch, "those identities are not one subscriber's")
	}
	return s, nil
}

// scscfOf returns the S-CSCF that has a subscriber, or nil. One that has left the federation file has none.
func (h *hss) scscfOf(s *subscriber) *federation.DiameterPeer {
	if state := s.Registration.State; state != session.IMSAssigned && state != session.IMSRegistered {
		return nil
	}
	return h.Topology().Access.IMS.Diameter.SCSCFNamed(s.Registration.SCSCF)
}

// capabilities names the S-CSCFs that an I-CSCF may choose from. Each comes first for its share of the subscribers.
func (h *hss) capabilities(imsi session.IMSI) diameter.AVP {
	var names diameter.AVPs
	for _, p := range h.Topology().Access.IMS.Diameter.Peers {
		if p.Role == federation.SCSCF {
			names = append(names, diameter.Bytes(serverName, p.URI))
		}
	}
	first := int(uint32(imsi.Hash())) % max(len(names), 1)
	return diameter.Group(serverCapabilities, slices.Concat(names[first:], names[:first])...)
}

// authorize answers UAR (TS 29.228 6.1.1).
func (h *hss) authorize(ctx context.Context, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	const registration, deregistration, registrationAndCapabilities = 0, 1, 2
	kind, f := m.NumberOr(userAuthorizationType, registration)
	if f == nil && kind > registrationAndCapabilities {
		f = diameter.Invalid(diameter.Number(userAuthorizationType, kind), "there is no such User-Authorization-Type")
	}
	if f != nil {
		return nil, f
	}
	s, f := h.subject(ctx, m, avp.UserName, publicIdentityAVP)
	switch scscf := h.scscfOf(&s); {
	case f != nil:
		return nil, f
	case kind == deregistration && scscf == nil:
		return nil, errNotRegistered
	case kind == deregistration:
		return diameter.AVPs{diameter.Success.AVP(), diameter.Bytes(serverName, scscf.URI)}, nil
	case s.Barred:
		return nil, errBarred
	case kind == registrationAndCapabilities:
		return diameter.AVPs{diameter.Success.AVP(), h.capabilities(s.IMSI)}, nil
	case scscf == nil:
		return diameter.AVPs{firstRegistration.AVP(), h.capabilities(s.IMSI)}, nil
	default:
		return diameter.AVPs{subsequentRegistration.AVP(), diameter.Bytes(serverName, scscf.URI)}, nil
	}
}

// locate answers LIR (6.1.4). No subscriber has services while it is not registered.
func (h *hss) locate(ctx context.Context, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	s, f := h.subject(ctx, m, publicIdentityAVP)
	scscf := h.scscfOf(&s)
	if f != nil || scscf == nil || s.Registration.State != session.IMSRegistered {
		return nil, cmp.Or(f, errNotRegistered)
	}
	return diameter.AVPs{diameter.Success.AVP(), diameter.Bytes(serverName, scscf.URI)}, nil
}

// speaksForItself refuses all but an S-CSCF that gives its own name.
func speaksForItself(from *diameter.Peer, m *diameter.Message) *diameter.Failure {
	name, f := m.Need(serverName)
	switch {
	case from.Role != federation.SCSCF:
		return refuse(diameter.AuthorizationRejected, "only the role scscf may ask that")
	case f == nil && !strings.EqualFold(string(name.Data), from.URI):
		return refuse(diameter.AuthorizationRejected, "the federation file gives this peer the uri "+from.URI)
	}
	return f
}

// readAuthItem returns the request for a vector that a SIP-Auth-Data-Item stands for.
func readAuthItem(m *diameter.Message) (v admin.NewVector, _ *diameter.Failure) {
	item, missing := m.Need(authDataItem)
	members, malformed := item.Members()
	scheme, unnamed := members.Need(authenticationScheme)
	if f := cmp.Or(missing, malformed, unnamed); f != nil {
		return v, f
	}
	if name := string(scheme.Data); !strings.EqualFold(name, akaScheme) && !strings.EqualFold(name, "Unknown") {
		return v, refuse(schemeNotSupported, "the only scheme is "+akaScheme)
	}
	refusal, refused := members.Find(sipAuthorization)
	if refused && len(refusal.Data) != len(v.RAND)+len(v.AUTS) {
		return v, diameter.Invalid(refusal, "SIP-Authorization must be RAND and AUTS")
	}
	v.Resync = refused
	copy(v.AUTS[:], refusal.Data[copy(v.RAND[:], refusal.Data):])
	return v, nil
}

// challenge answers MAR (6.3.1). It gives one vector, however many are asked for: any that waited would be stale after the next 5G-AKA.
func (h *hss) challenge(ctx context.Context, from *diameter.Peer, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	vector, f := readAuthItem(m)
	if f = cmp.Or(speaksForItself(from, m), f); f != nil {
		return nil, f
	}
	s, f := h.subject(ctx, m, avp.UserName, publicIdentityAVP)
	if f != nil {
		return nil, f
	}
	result, f := h.ask(ctx, from, s, admin.IMSChange{Action: admin.IMSChallenge, Vector: vector})
	if f != nil {
		return nil, f
	}
	if result.Was.Assigned() && result.Was.SCSCF != result.Now.SCSCF {
		go h.dismiss(context.WithoutCancel(ctx), s.IMSI, result.Was)
	}
	public, _ := m.Find(publicIdentityAVP)
	q := result.Quintet
	return diameter.AVPs{
		diameter.Success.AVP(), diameter.Bytes(avp.UserName, h.privateIdentity(s.IMSI)), public, diameter.Number(numberOfAuthItems, 1),
		diameter.Group(authDataItem,
			diameter.Number(itemNumber, 1), diameter.Bytes(authenticationScheme, akaScheme),
			diameter.Bytes(sipAuthenticate, append(q.RAND[:], q.AUTN[:]...)), diameter.Bytes(sipAuthorization, q.XRES[:]),
			diameter.Bytes(confidentialityKey, q.CK[:]), diameter.Bytes(integrityKey, q.IK[:])),
	}, nil
}

// assignments has what each Server-Assignment-Type asks for (TS 29.229 6.3.15). The first changes nothing.
var assignments = [...]struct {
	action      admin.IMSAction
	withProfile bool
}{
	0:  {0, true},                    // NO_ASSIGNMENT
	1:  {admin.IMSRegister, true},    // REGISTRATION
	2:  {admin.IMSRegister, true},    // RE_REGISTRATION
	3:  {admin.IMSKeep, true},        // UNREGISTERED_USER
	4:  {admin.IMSDeregister, false}, // TIMEOUT_DEREGISTRATION
	5:  {admin.IMSDeregister, false}, // USER_DEREGISTRATION
	6:  {admin.IMSKeep, false},       // TIMEOUT_DEREGISTRATION_STORE_SERVER_NAME
	7:  {admin.IMSKeep, false},       // USER_DEREGISTRATION_STORE_SERVER_NAME
	8:  {admin.IMSDeregister, false}, // ADMINISTRATIVE_DEREGISTRATION
	9:  {admin.IMSFail, false},       // AUTHENTICATION_FAILURE
	10: {admin.IMSFail, false},       // AUTHENTICATION_TIMEOUT
	11: {admin.IMSDeregister, false}, // DEREGISTRATION_TOO_MUCH_DATA
}

// assign answers SAR (TS 29.228 6.1.2).
func (h *hss) assign(ctx context.Context, from *diameter.Peer, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	named, missing := m.Need(serverAssignmentType)
	kind, malformed := named.Number()
	f := cmp.Or(speaksForItself(from, m), missing, malformed)
	if f == nil && int(kind) >= len(assignments) {
		f = diameter.Invalid(named, "Cx has no such Server-Assignment-Type")
	}
	if f != nil {
		return nil, f
	}
	s, f := h.subject(ctx, m)
	result := admin.IMSResult{Now: s.Registration}
	switch scscf := h.scscfOf(&s); {
	case f != nil:
	case assignments[kind].action != 0:
		result, f = h.ask(ctx, from, s, admin.IMSChange{Action: assignments[kind].action})
	case scscf == nil || scscf.Host != from.Host:
		f = refuse(diameter.UnableToComply, "the subscriber is not assigned to this S-CSCF")
	}
	if f != nil {
		return nil, f
	}
	answer := diameter.AVPs{diameter.Success.AVP(), diameter.Bytes(avp.UserName, h.privateIdentity(s.IMSI))}
	if assignments[kind].withProfile {
		answer = append(answer, diameter.Bytes(userData, h.profile(s.IMSI, result.Now.Number())))
	}
	return answer, nil
}

// ask has a subscriber's home make an S-CSCF's change.
func (h *hss) ask(ctx context.Context, from *diameter.Peer, s subscriber, ch admin.IMSChange) (admin.IMSResult, *diameter.Failure) {
	ch.SCSCF = from.SCSCF()
	result, err := h.change(ctx, s, ch)
	// A phone that has just been switched off and on asks while its last registration is being terminated.
	for err == nil && result.Cause == session.CauseHomeBusy && ch.Action == admin.IMSChallenge {
		time.Sleep(askEvery / 2)
		result, err = h.change(ctx, s, ch)
	}
	if err != nil {
		return result, unavailable(err)
	}
	switch result.Cause {
	case session.CauseNone:
		return result, nil
	case session.CauseUnknownSubscriber:
		return result, errUnknown
	case session.CauseBarred:
		return result, errBarred
	case session.CauseAuthentication:
		return result, refuse(diameter.AuthenticationRejected, "the AUTS is not the SIM's, or its SQNs are used up")
	case session.CauseMovedOn:
		return result, refuse(alreadyRegistered, "another S-CSCF has the subscriber")
	default:
		return result, refuse(diameter.TooBusy, "the subscriber's last registration is being terminated")
	}
}
