package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/frame"
)

// A replica remembers how each gateway node last answered an Ask, and gives the next phone that answer at once.
// If it is out of date, the phone's first packets are turned back, and it sends them again.
const (
	// After recheckAfter the Ask goes on to the gateway as well, and after overheardFor only there.
	recheckAfter = 5 * time.Second
	overheardFor = 10 * time.Minute
)

type overheard struct {
	to frame.Incarnation
	at mono.Time
}

// overhear reads a gateway's note on its way to a phone.
func (p *Path) overhear(note *frame.Packet) {
	use := note.Use()
	if use == nil {
		return
	}
	if use.Why != frame.Uneven {
		delete(p.gateways, use.Instead.Gateway())
	}
	p.gateways[use.To.Gateway()] = overheard{use.To, p.now()}
}

// answerForGateway answers a phone's Ask if it can, and reports whether that is the end of it.
func (p *Path) answerForGateway(b *bearer, note *frame.Packet) bool {
	if note.Ask() == nil || p.links.Topology.AnchorOf(note.Destination) != 0 {
		return false
	}
	known := p.gateways[p.links.OwnGateway(b.Address, note.Destination)]
	if !p.within(overheardFor, known.at) {
		return false
	}
	answer := frame.PackNote(nil, note.Destination, b.Address, 0, &frame.Use{To: known.to})
	p.sendNote(b, &frame.Origin{}, &answer)
	return p.within(recheckAfter, known.at)
}
