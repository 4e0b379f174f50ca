package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A plan may take fewer marked packets for voice than their origin does: see session.Service.NarrowsVoice. The others are held to its cap on data.

// withinVoiceRate charges a marked packet to the plan's cap on voice, if it is no more than so many bursts ahead of that.
func (l *policer) withinVoiceRate(now mono.Time, service *session.Service, bursts time.Duration, bytes int) bool {
	return service.VoiceKbitPerS == 0 || l.voice.Allows(now, flow.Cost(bytes, 1000*uint64(service.VoiceKbitPerS)), bursts*flow.VoiceBurst)
}

// IsVoice reports whether a phone may send a marked packet as voice, under such a plan.
func (l *Pace) IsVoice(now mono.Time, service *session.Service, bytes int) bool {
	return l.data.withinVoiceRate(now, service, 1, bytes)
}

// NarrowsVoice reports whether the session has such a plan.
func (m *Meter) NarrowsVoice() bool { return m.profile.Service.NarrowsVoice() }

// VoiceCopy is what a replica knows of one copy of a packet of the voice class.
type VoiceCopy struct {
	Down   bool
	Listed bool // the plan takes traffic with its far end for voice
	First  bool // the replica is that of the phone's first leg
}

// AllowsNarrowed precedes Uplink or Downlink for such a copy, under such a plan. The second replica
// passes only a call that is well within its cap, or the two would each let other packets through.
func (m *Meter) AllowsNarrowed(now mono.Time, p *frame.Packet, c VoiceCopy) bool {
	service, dir := &m.profile.Service, up
	if !LimitsData(service) || !service.Voice {
		return true
	}
	if c.Down {
		dir = down
	}
	l := m.policy.policer(dir)
	probe := *l
	if c.Listed && l.withinVoiceRate(now, service, replicaBursts, p.Size) {
		return c.First || probe.withinVoiceRate(now, service, crowdedBursts, p.Size)
	}
	return c.First && m.policy.allowsData(now, service, dir, p)
}
