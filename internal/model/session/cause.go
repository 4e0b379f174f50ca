package session

// Cause says why a core refused.
type Cause uint8

// The causes. Their numbers are part of the wire format.
const (
	CauseNone Cause = iota
	CauseHomeUnreachable
	CauseHomeBusy
	CauseUnknownSubscriber
	CauseBadSUCI
	CauseAuthentication
	CauseChallengeExpired
	CauseBarred
	CausePoolExhausted
	CauseAwaitingOwner
	CauseSessionGone
	CauseAwaitingGrant
	CauseTargetNotReady
	CauseOutboxFull
	CauseDraining
	CauseLeaseExpired
	CauseFull
	CauseMovedOn  // only an edge is told this
	CauseNoCredit // only a phone's Trouble has this, and those that follow
	CauseNoService
	CauseUnknownDNN
	CauseSessionType
	CauseSessionRequest
	CauseGNBResources
)

var causeTexts = [...]struct{ name, text string }{
	CauseNone:              {"none", "none"},
	CauseHomeUnreachable:   {"home_unreachable", "no recent word from the subscriber's home"},
	CauseHomeBusy:          {"home_busy", "the home's attach queue is full"},
	CauseUnknownSubscriber: {"unknown_subscriber", "no home has this IMSI; check that it was provisioned"},
	CauseBadSUCI:           {"bad_suci", "the SUCI does not decrypt; check the SIM's home network key"},
	CauseAuthentication:    {"authentication", "authentication failed; check K, and that OP was not given as OPc"},
	CauseChallengeExpired:  {"challenge_expired", "the challenge has expired"},
	CauseBarred:            {"barred", "the subscriber is barred"},
	CausePoolExhausted:     {"pool_exhausted", "no address is free in the anchor's pool"},
	CauseAwaitingOwner:     {"awaiting_owner", "waiting for the last owner to surrender, or for its lease to end"},
	CauseSessionGone:       {"session_gone", "the session has ended"},
	CauseAwaitingGrant:     {"awaiting_grant", "waiting for the home's grant"},
	CauseTargetNotReady:    {"target_not_ready", "the target is not ready"},
	CauseOutboxFull:        {"outbox_full", "the usage outbox is full"},
	CauseDraining:          {"draining", "the core is draining"},
	CauseLeaseExpired:      {"lease_expired", "the lease from the subscriber's home has ended"},
	CauseFull:              {"full", "the core has no room for another call"},
	CauseMovedOn:           {"moved_on", "another edge has the session"},
	CauseNoCredit:          {"no_credit", "the prepaid balance is used up"},
	CauseNoService:         {"no_service", "the plan allows neither voice nor data"},
	CauseUnknownDNN:        {"unknown_dnn", "the UE asked for another DNN; check its APN setting"},
	CauseSessionType:       {"session_type", "the UE asked for a PDU session that is not IPv4; check its APN setting"},
	CauseSessionRequest:    {"session_request", "the UE asked for a second PDU session, or its request was not valid"},
	CauseGNBResources:      {"gnb_resources", "the gNB did not set up the PDU session"},
}

// Passing reports whether a cause only has a phone wait, or ask again, in the ordinary course of an attach or a move.
func (c Cause) Passing() bool {
	switch c {
	case CauseNone, CauseChallengeExpired, CauseAwaitingOwner, CauseAwaitingGrant, CauseTargetNotReady, CauseMovedOn:
		return true
	}
	return false
}

func (c Cause) String() string {
	if int(c) >= len(causeTexts) {
		return "unknown cause"
	}
	return causeTexts[c].text
}

// Name returns the API's word for a cause.
func (c Cause) Name() string {
	if int(c) >= len(causeTexts) {
		return "unknown"
	}
	return causeTexts[c].name
}
