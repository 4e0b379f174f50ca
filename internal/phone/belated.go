package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
)

// An anchor replica whose links have turned slow takes a far gateway node for silent, and has the call invited to its own. That
// invitation comes as late as the frames would that obeyed it. So a phone passes over one that is late, while its node acknowledges it.
// If the node has failed after all, the Acks stop, and each further frame brings another invitation.

// markEvery is the step in which a phone remembers when it sent its frames.
const markEvery = 125 * time.Millisecond

// voiceMarks is the numbers of a call's frames at the last three steps, oldest first. The oldest was sent at least two steps ago.
type voiceMarks struct {
	to      frame.Incarnation
	at      mono.Time // of the last
	numbers [3]frame.Number
}

func (m *voiceMarks) sent(now mono.Time, packet *frame.Packet) {
	switch {
	case packet.Receiver != m.to:
		*m = voiceMarks{to: packet.Receiver, at: now, numbers: [3]frame.Number{2: packet.Number}}
	case now.Sub(m.at) >= markEvery:
		m.at, m.numbers = now, [3]frame.Number{m.numbers[1], m.numbers[2], packet.Number}
	}
}

// belated reports whether an invitation calls a node silent for a frame of long ago, though no frame since has waited long for that node's Ack.
func (p *phone) belated(m *frame.Use) bool {
	if !p.inCall(p.now) || m.Why != frame.Silent || m.Refused.Class != frame.Voice {
		return false
	}
	marks, u := &p.flows.marks, &p.flows.unacknowledged
	late := marks.to == m.Instead && m.Refused.Number != 0 && m.Refused.Number <= marks.numbers[0]
	return late && (u.since == 0 || p.now.Sub(u.since) <= ackedWithin)
}
