package meter

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// loanBytes is far below every limit of a Meter's.
const loanBytes = 16 << 10

// Loan lets a settled call carry some voice to and from a gateway with no word to its Meter. It must be returned before the Meter is told anything else.
type Loan struct {
	unreportedAt       mono.Time // as in downlink
	upBytes, downBytes uint16
}

// Lend returns a Loan, unless the voice needs watching.
func (m *Meter) Lend(now mono.Time) (l Loan, ok bool) {
	withinRate := mono.Time(m.policy.voice).Sub(now) <= voiceBurst/2
	acknowledges := m.downlink.asks == 0 && m.downlink.unacknowledged()+2*loanBytes < m.downlink.limit()/2
	return Loan{unreportedAt: m.downlink.unreportedAt}, m.profile.Service.Voice && !m.profile.Barred && !m.Dry() && withinRate && acknowledges
}

// Lasts reports whether the Loan covers another packet.
func (l *Loan) Lasts(now mono.Time) bool {
	return l.upBytes+l.downBytes < loanBytes && (l.unreportedAt == 0 || now.Sub(l.unreportedAt) < reportDue)
}

// Uplink counts a packet from the phone.
func (l *Loan) Uplink(p *frame.Packet) { l.upBytes += uint16(p.Size) }

// Downlink counts a packet for the phone.
func (l *Loan) Downlink(now mono.Time, p *frame.Packet) {
	if l.downBytes += uint16(p.Size); l.unreportedAt == 0 {
		l.unreportedAt = now
	}
}

// Return ends a Loan.
func (m *Meter) Return(now mono.Time, l *Loan) {
	m.policy.voice.Allows(now, flow.Cost(int(l.upBytes), flow.VoiceBitsPerS), voiceBurst)
	m.drawn += uint64(l.upBytes+l.downBytes) / 2
	m.downlink.sent[frame.Voice] += uint64(l.downBytes)
	m.downlink.unreportedAt = l.unreportedAt
	m.unsaved = m.unsaved || l.downBytes > 0 && m.profile.Prepaid
}
