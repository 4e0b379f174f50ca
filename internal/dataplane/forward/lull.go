package forward

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// A phone is without a core for one radio round trip, and a frame that falls in
// it is late. But a call has one frame each way in 20 ms, so there is always a
// lull of 10 ms or more. The carrier goes on serving after the release is
// logged, and stops just behind the frame that begins the longer lull.
//
// It is then a laggard by choice, which the protocol allows for. Whatever lets
// the home act on the release reaches this replica first, and ends the wait.
const (
	lullPatience = 45 * time.Millisecond
	// lullSlack keeps two directions that are half a period apart from both seeming the shorter.
	lullSlack = 500 * time.Microsecond
)

// awaitLull reports whether h is a release that should wait for a lull.
func (p *Path) awaitLull(b *bearer, h *serving.Held) bool {
	if h.Phase != serving.Released || h.Reported || h.NextTicket == (session.Ticket{}) || !p.serves(b) ||
		int(h.Carrier) != p.self.Replica() || p.now.Sub(b.voiceAt[down]) >= inCall {
		return false
	}
	if b.release == nil {
		p.lulls = append(p.lulls, timer{b: b, at: p.now.Add(lullPatience)})
	}
	b.release = new(*h)
	return true
}

// noteVoice follows a voice frame that has been carried.
func (p *Path) noteVoice(b *bearer, dir direction) {
	period, sinceOther := p.now.Sub(b.voiceAt[dir]), p.now.Sub(b.voiceAt[1-dir])
	if b.voiceAt[dir] = p.now; b.release != nil && (sinceOther <= period/2+lullSlack || sinceOther >= inCall) {
		p.endLull(b)
	}
}

func (p *Path) endLull(b *bearer) {
	if b.release != nil {
		p.update(b, *b.release)
	}
}

func (p *Path) endLulls() mono.Time { return p.lulls.run(p.now, func(t timer) { p.endLull(t.b) }) }
