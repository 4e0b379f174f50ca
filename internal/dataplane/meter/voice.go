package meter

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// VoiceBudget is how much voice a replica may carry for a settled call before it tells the Meter. It is far below every limit here.
const VoiceBudget = 16 << 10

// Lends reports whether VoiceBudget may be carried to and from a gateway with no word to the Meter.
// The loan ends when the Meter is next told anything.
func (m *Meter) Lends(now mono.Time) bool {
	withinRate := mono.Time(m.policy.voice).Sub(now) <= voiceBurst/2
	return m.profile.Service.Voice && !m.profile.Barred && !m.Dry() && !m.WantsReport() && withinRate
}

// CarriedVoice counts the bytes that were carried on such a loan.
func (m *Meter) CarriedVoice(now mono.Time, up, down int) {
	m.policy.voice.Allows(now, flow.Cost(up, flow.VoiceBitsPerS), voiceBurst)
	m.drawn += uint64(up+down) / 2
	m.downlink.sent[frame.Voice] += uint64(down)
	m.unsaved = m.unsaved || down > 0 && m.profile.Prepaid
}
