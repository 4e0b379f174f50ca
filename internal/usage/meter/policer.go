package meter

import (
	"cmp"
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
)

// signallingBitsPerS is the cap on call signalling, under a plan that has voice and no data.
const signallingBitsPerS = 32_000

// policer holds one direction of a session's data to its plan. The phone and its replica each have one for the uplink.
//
// It passes or drops whole datagrams, since a part of one is billed and of no use. The first fragment is judged, and those that
// follow it share its fate. They may run up a debt of one datagram beyond the burst, so the mean rate stays within the cap.
type policer struct {
	rate   flow.Rate
	voice  flow.Rate // see withinVoiceRate
	passed bool      // the last packet
}

// allows judges a packet, and charges it to the rate if it passes.
func (l *policer) allows(now mono.Time, service *session.Service, burst time.Duration, ip session.Packet) bool {
	if !LimitsData(service) {
		return true
	}
	bitsPerS := service.RateBitsPerS
	if !service.Data {
		bitsPerS = min(cmp.Or(bitsPerS, signallingBitsPerS), signallingBitsPerS)
	}
	cost := flow.Cost(len(ip), bitsPerS)
	switch {
	case (service.Data || service.Voice && ip.CallSignalling()) && l.rate.Allows(now, cost, burst):
		l.passed = true
	case l.passed && ip.LaterFragment():
		l.passed = l.rate.Allows(now, cost, burst+flow.Cost(math.MaxUint16, bitsPerS))
	default:
		l.passed = false
	}
	return l.passed
}
