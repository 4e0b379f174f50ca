package anchorpath

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
)

// An idle phone believes that it is served, though its session was parked during a fade or its core has died.
// So a packet that cannot be sent to it has its home tell it otherwise.
const (
	// A replica pages one session every pageEvery. It pages any at most every pageCost, or pageBurst ahead of that.
	pageEvery = 500 * time.Millisecond
	pageCost  = time.Second / 1000
	pageBurst = 100 * time.Millisecond

	// A page that every core sends costs more. Phones with no other cover must not use those up, so the wait for each
	// session doubles, up to mostDoublings times, until it has been sent nothing for quietFor.
	widePageCost  = time.Second / 50
	widePageBurst = time.Second
	mostDoublings = 6
	quietFor      = 5 * time.Second
)

// OnUnreachable names what to call when a session is sent a packet, and has no owner or one that has gone.
func (p *Path) OnUnreachable(page func(session.ID)) { p.page = page }

// mayPage holds for a barred phone too, if an emergency centre could be calling it back.
func (p *Path) mayPage(r *route) bool {
	return p.page != nil && (!r.Barred || p.links.Topology.HasEmergency()) && p.links.Now >= r.pageAt
}

func (p *Path) forParked(r *route) {
	p.counts.Add(stats.Unknown)
	if now := p.links.Now; p.mayPage(r) && p.pages.Allows(now, pageCost, pageBurst) {
		r.pageAt = now.Add(pageEvery)
		p.page(r.ID)
	}
}

// forLostOwner follows a packet for a shard that has been out of reach for so long that its calls have left by themselves.
func (p *Path) forLostOwner(r *route) {
	now := p.links.Now
	if !p.mayPage(r) || !p.widePages.Allows(now, widePageCost, widePageBurst) {
		return
	}
	if now.Sub(r.pageAt) >= quietFor {
		r.doublings = 0
	}
	r.pageAt, r.doublings = now.Add(pageEvery<<r.doublings), min(r.doublings+1, mostDoublings)
	p.page(r.ID)
}
