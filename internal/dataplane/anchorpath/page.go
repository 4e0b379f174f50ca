package anchorpath

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
)

// A phone whose session was parked during a fade believes that it is served, so a packet for it has its home tell it otherwise.
const (
	// A replica pages one session every pageEvery. It pages any at most every pageCost, or pageBurst ahead of that.
	pageEvery = 500 * time.Millisecond
	pageCost  = time.Second / 1000
	pageBurst = 100 * time.Millisecond
)

// OnParked names what to call when a session that has no owner is sent a packet.
func (p *Path) OnParked(page func(session.ID)) { p.page = page }

func (p *Path) forParked(r *route) {
	p.counts.Add(stats.Unknown)
	now := p.links.Now
	if p.page != nil && !r.Barred && now >= r.pageAt && p.pages.Allows(now, pageCost, pageBurst) {
		r.pageAt = now.Add(pageEvery)
		p.page(r.ID)
	}
}
