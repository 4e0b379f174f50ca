package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// sent is a packet of the uplink that may have to be sent again.
type sent struct {
	at, lastAt mono.Time       // when it was first sent, and last
	credit     session.Version // that paid for it
	flow       *flow.Flow
	packet     frame.Packet
	sends      uint8              // how often it has been transmitted, up to mostSends
	lone       bool               // it is voice that followed a pause, so its call cannot do without it
	refused    [session.Legs]bool // see recent.refuse
}

// recent is a phone's retransmission buffer: a ring of its last packets.
//
// Invariant: a packet keeps its number in every repeat, so its receiver takes it once. Only refuse gives one up for a new number.
type recent struct {
	ring   []sent
	oldest int
}

// next returns the place for a new packet. The ring grows, up to maxRecent, while its oldest packet is younger than keep.
func (r *recent) next(now mono.Time, keep time.Duration) *sent {
	if len(r.ring) == 0 || len(r.ring) < maxRecent && now.Sub(r.ring[r.oldest].at) < keep {
		r.ring = slices.Insert(r.ring, r.oldest, sent{})
	}
	s := &r.ring[r.oldest]
	r.oldest++
	if r.oldest == len(r.ring) {
		r.oldest = 0
	}
	room := s.packet.Bytes
	*s = sent{}
	s.at, s.lastAt, s.packet.Bytes = now, now, room
	return s
}

// refuse notes that a copy of a packet for a gateway was dropped unread. If that is true of every copy that there has been, nobody
// has the packet or ever will, and refuse returns it to be sent as a new one. No hop copies such a packet: it has a copy for each
// leg, each time that the phone transmits it.
func (r *recent) refuse(m *frame.Ask) (ip []byte) {
	for i := range r.ring {
		s := &r.ring[i]
		if s.packet.Number != m.Refused.Number || s.packet.Class != m.Refused.Class || s.packet.Receiver != m.Instead || s.sends != 1 {
			continue
		}
		s.refused[m.Refused.Leg] = true
		if s.refused[0] && (s.refused[1] || s.packet.Class == frame.Data) {
			ip = s.packet.Unpack(new([session.MTU]byte))
			s.at, s.lastAt, s.sends = 0, 0, 0 // it is not repeated
		}
		return ip
	}
	return nil
}

// pinNumbers keeps refuse from returning any packet that is in the ring now.
func (r *recent) pinNumbers() {
	for i := range r.ring {
		r.ring[i].sends = 2
	}
}

// expireVoice ages the frames that are too late to play, so that they are not repeated.
func (r *recent) expireVoice(now mono.Time) {
	for i := range r.ring {
		if s := &r.ring[i]; s.packet.Class == frame.Voice && now.Sub(s.at) > steadyGap {
			s.at = s.at.Add(-recentFor)
		}
	}
}
