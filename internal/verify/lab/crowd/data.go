package crowd

import (
	"maps"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

// underWay is a data packet that has been sent, and has not arrived.
type underWay struct {
	due    mono.Time
	phone  int32
	uplink bool
}

// phone returns whose a packet is: its sender's, unless that is the far end.
func (p *packet) phone() int32 {
	if p.from == history.Nobody {
		return p.to
	}
	return p.from
}

// sendDatum numbers a data packet and sends it, if its phone is active. One that has no address to go with is lost.
func (c *Crowd) sendDatum(now mono.Time, p *packet) {
	if !c.handsets[p.phone()].active() {
		return
	}
	c.totals.DataSent++
	p.seq = uint32(c.totals.DataSent)
	c.data.missing[p.seq] = underWay{p.due, p.phone(), p.from != history.Nobody}
	c.send(now, p)
}

// arriveDatum counts a copy of a data packet, and reports whether it is the first.
func (c *Crowd) arriveDatum(now mono.Time, p *packet) bool {
	if _, first := c.data.missing[p.seq]; !first {
		c.totals.DataDuplicated++
		return false
	}
	delete(c.data.missing, p.seq)
	c.totals.DataDelay.Add(now.Sub(p.due))
	return true
}

// recordLostData writes down each packet that never arrived. Only the checker knows whether its phone was entitled to it.
func (c *Crowd) recordLostData() {
	for _, seq := range slices.Sorted(maps.Keys(c.data.missing)) {
		p := c.data.missing[seq]
		c.log.Add(history.Event{Kind: history.DataLost, At: p.due, Phone: p.phone, Uplink: p.uplink})
	}
}
