package gateway

import (
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/model/session"
)

// Expect says whom SendPacket will be given packets for next, so that it can fetch each one's phone ahead.
func (g *Gateway) Expect(addresses []session.Address) {
	for _, a := range addresses {
		g.receivers.Want(a)
	}
	g.receivers.Begin(&g.phones.byAddress)
}

// The chains of a phone's state, for a packet to it and for one from it: see memory.Ahead.
const (
	downlinkLinks, downlinkLead = 3, 2
	uplinkLinks, uplinkLead     = 2, 4
)

func (p *phone) prefetchDownlink(link int) {
	switch link {
	case 0:
		memory.Prefetch(p, unsafe.Offsetof(p.forgotten))
	case 1:
		p.downlink.PrefetchWay()
		memory.PrefetchAll(p.owed.tally)
	default:
		p.downlink.PrefetchFlow()
	}
}

func (p *phone) prefetchUplink(link int) {
	if link == 0 {
		memory.Prefetch(p, unsafe.Offsetof(p.standing))
	} else if len(p.uplinks) > 0 {
		memory.PrefetchAll(p.uplinks[0])
	}
}
