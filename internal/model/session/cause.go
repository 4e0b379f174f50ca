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
	CauseMovedOn // only an edge is told this
)

var causeTexts = [...]string{
	CauseNone:              "none",
	CauseHomeUnreachable:   "no recent word from the subscriber's home",
	CauseHomeBusy:          "the home's attach queue is full",
	CauseUnknownSubscriber: "no home has this IMSI; check that it was provisioned",
	CauseBadSUCI:           "the SUCI does not decrypt; check the SIM's home network key",
	CauseAuthentication:    "authentication failed; check K, and that OP was not given as OPc",
	CauseChallengeExpired:  "the challenge has expired",
	CauseBarred:            "the subscriber is barred",
	CausePoolExhausted:     "no address is free in the anchor's pool",
	CauseAwaitingOwner:     "waiting for the last owner to surrender, or for its lease to end",
	CauseSessionGone:       "the session has ended",
	CauseAwaitingGrant:     "waiting for the home's grant",
	CauseTargetNotReady:    "the target is not ready",
	CauseOutboxFull:        "the usage outbox is full",
	CauseDraining:          "the core is draining",
	CauseLeaseExpired:      "the lease from the subscriber's home has ended",
	CauseFull:              "the core has no room for another call",
	CauseMovedOn:           "another edge has the session",
}

func (c Cause) String() string {
	if int(c) >= len(causeTexts) {
		return "unknown cause"
	}
	return causeTexts[c]
}
