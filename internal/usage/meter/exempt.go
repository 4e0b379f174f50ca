package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Signalling is free for 48 kB at once, which sets up a few calls, and for 4 kbit/s beyond that. The rest is billed, so it is no way to have free data.
const (
	freeSignallingBitsPerS = 4000
	freeSignallingBurst    = 96 * time.Second
)

// ExemptRates holds one direction of a session's other exempt traffic to one call's rate, for each exemption.
// Voice draws deeper on the bucket than data does, so that no download can crowd out a call.
type ExemptRates [session.Exemptions - 1]flow.Rate

// AllowsPhone judges a packet that a phone is about to send.
func (r *ExemptRates) AllowsPhone(now mono.Time, e session.Exemption, class frame.Class, bytes int) bool {
	return r.allows(now, e, class, bytes, 1)
}

// HasFreeSignalling reports whether a packet of signalling would be free now. It charges nothing.
func (r ExemptRates) HasFreeSignalling(now mono.Time) bool {
	return r.AllowsPhone(now, session.Signalling, frame.Data, 0)
}

// AllowsReplica judges a marked packet, with room for a stall's backlog.
func (r *ExemptRates) AllowsReplica(now mono.Time, p *frame.Packet) bool {
	return r.allows(now, p.Exemption(), p.Class, p.Size, 2)
}

func (r *ExemptRates) allows(now mono.Time, e session.Exemption, class frame.Class, bytes int, bursts time.Duration) bool {
	if e == session.Signalling {
		return r[e-1].Allows(now, flow.Cost(bytes, freeSignallingBitsPerS), bursts*freeSignallingBurst)
	}
	depth := bursts * flow.VoiceBurst
	if class == frame.Data {
		depth /= 2
	}
	return r[e-1].Allows(now, flow.Cost(bytes, flow.VoiceBitsPerS), depth)
}
