package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	dataBurst = 250 * time.Millisecond
	// A phone holds itself to a smaller burst, so that jitter on the radio makes its replica drop nothing.
	phoneBurst = 200 * time.Millisecond
	// voiceBurst is above all that an origin's own limits let through, and a stall's backlog.
	voiceBurst = 4 * flow.VoiceBurst
)

type direction uint8

const (
	up direction = iota
	down
)

// Allows reports whether a profile allows any packet of a class. Voice that the plan lacks is carried as data.
func Allows(p *session.Profile, class frame.Class) bool {
	return !p.Barred && (p.Service.Data || class == frame.Voice && p.Service.Voice)
}

// Pace holds a phone's own uplink to its plan's rate, so that it pays for nothing that its core would drop.
type Pace struct {
	data     flow.Rate
	bitsPerS uint64 // that data was counted at
}

// Allows reports whether a packet is within the rate.
func (l *Pace) Allows(now mono.Time, service *session.Service, class frame.Class, bytes int) bool {
	if service.RateBitsPerS != l.bitsPerS {
		*l = Pace{bitsPerS: service.RateBitsPerS}
	}
	return service.RateBitsPerS == 0 || class == frame.Voice && service.Voice || l.data.Allows(now, flow.Cost(bytes, service.RateBitsPerS), phoneBurst)
}

// policy holds a session to its plan's rates.
type policy struct {
	voice  [2]flow.Rate
	data   [2]flow.Rate
	slowed flow.Rate // see Meter.admits
}

func limitsData(service *session.Service) bool { return !service.Data || service.RateBitsPerS != 0 }

func (l *policy) allowsVoice(now mono.Time, dir direction, p *frame.Packet) bool {
	return l.voice[dir].Allows(now, flow.Cost(p.Size, flow.VoiceBitsPerS), voiceBurst)
}

// Crowded reports whether the phone's senders, each within its own allowance of voice, are together over the phone's.
// Its second replica then calls Overhear in place of Downlink, or the two would each let other packets through.
func (m *Meter) Crowded(now mono.Time) bool {
	probe := m.policy.voice[down]
	return !probe.Allows(now, 0, voiceBurst/2) && limitsData(&m.profile.Service)
}

// Overhear notes a voice packet that is left to the other replica.
func (m *Meter) Overhear(now mono.Time, p *frame.Packet) { m.policy.allowsVoice(now, down, p) }

func (l *policy) admits(now mono.Time, profile *session.Profile, dir direction, p *frame.Packet) bool {
	service := &profile.Service
	switch {
	case profile.Barred:
		return false
	case p.Class == frame.Voice && service.Voice && (dir == down && !limitsData(service) || l.allowsVoice(now, dir, p)):
		return true
	case service.RateBitsPerS == 0:
		return service.Data
	default:
		return service.Data && l.data[dir].Allows(now, flow.Cost(p.Size, service.RateBitsPerS), dataBurst)
	}
}
