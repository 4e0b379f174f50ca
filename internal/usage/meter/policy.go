package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	dataBurst = 250 * time.Millisecond
	// A phone holds itself to a smaller burst, so that jitter on the radio makes its replica drop nothing.
	phoneBurst = 200 * time.Millisecond
	// A replica allows voice this many times an origin's burst, which covers a stall's backlog. See Crowded for the other.
	replicaBursts = 4
	crowdedBursts = 3
)

type direction uint8

const (
	up direction = iota
	down
)

// Pace holds a phone's own uplink to its plan, so that it pays for nothing that its core would drop.
type Pace struct {
	data    policer
	service session.Service // that data was counted under
}

// Allows reports whether the plan lets a packet through. Voice that the plan lacks is carried as data.
func (l *Pace) Allows(now mono.Time, service *session.Service, class frame.Class, ip session.Packet) bool {
	if !sameCap(service, &l.service) {
		*l = Pace{service: *service}
	}
	return class == frame.Voice && service.Voice || l.data.allows(now, service, phoneBurst, ip)
}

// sameCap reports whether a debt that was run up under one plan means the same under another. One packet at a low rate leaves a long one.
func sameCap(a, b *session.Service) bool { return a.Data == b.Data && a.RateBitsPerS == b.RateBitsPerS }

// policy holds a session to its plan's rates.
type policy struct {
	voiceUp flow.Rate
	// voiceDown sums the phone's senders, each of which keeps only itself to the allowance. A plan with unlimited data has none.
	voiceDown *flow.Classifier
	data      *[2]policer // nil until a plan limits data
	slowed    flow.Rate   // see Meter.admits
}

// LimitsData reports whether a plan caps data or has none. All of a phone's senders then share its one allowance of voice.
func LimitsData(service *session.Service) bool { return !service.Data || service.RateBitsPerS != 0 }

func (l *policy) shared() *flow.Classifier {
	if l.voiceDown == nil {
		l.voiceDown = &flow.Classifier{}
	}
	return l.voiceDown
}

// Muted takes the word of the phone at an address that it has answered a conversation.
func (m *Meter) Muted(own session.Address, said *radio.Muted) {
	if LimitsData(&m.profile.Service) {
		m.policy.shared().HeardBetween(own, said.Far, said.OwnPort, said.Port)
	}
}

func (l *policy) allowsVoice(now mono.Time, service *session.Service, dir direction, p *frame.Packet) bool {
	if LimitsData(service) {
		var room [session.MTU]byte
		if dir == down {
			return l.shared().Admits(now, p.Unpack(&room), replicaBursts)
		}
		l.shared().Heard(p.Unpack(&room))
	}
	return dir == down || l.voiceUp.Allows(now, flow.Cost(p.Size, flow.VoiceBitsPerS), replicaBursts*flow.VoiceBurst)
}

// Crowded reports whether a voice packet's conversation is near the end of its share of the phone's allowance.
// The second replica then calls Overhear in place of Downlink, or the two would each let other packets through.
func (m *Meter) Crowded(now mono.Time, p *frame.Packet) bool {
	if m.policy.voiceDown == nil || !LimitsData(&m.profile.Service) {
		return false
	}
	var room [session.MTU]byte
	probe := *m.policy.voiceDown
	return !probe.Admits(now, p.Unpack(&room), crowdedBursts)
}

// Overhear notes a voice packet that is left to the other replica.
func (m *Meter) Overhear(now mono.Time, p *frame.Packet) {
	m.policy.allowsVoice(now, &m.profile.Service, down, p)
}

func (l *policy) admits(now mono.Time, profile *session.Profile, dir direction, p *frame.Packet) bool {
	service := &profile.Service
	switch {
	case profile.Barred:
		return false
	case p.Class == frame.Voice && service.Voice && l.allowsVoice(now, service, dir, p):
		return true
	case !LimitsData(service):
		return true
	default:
		return l.allowsData(now, service, dir, p)
	}
}

func (l *policy) allowsData(now mono.Time, service *session.Service, dir direction, p *frame.Packet) bool {
	var room [session.MTU]byte
	return l.policer(dir).allows(now, service, dataBurst, p.Unpack(&room))
}

func (l *policy) policer(dir direction) *policer {
	if l.data == nil {
		l.data = new([2]policer)
	}
	return &l.data[dir]
}
