package servingpath

import (
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

// allowsNarrowed judges a packet of the voice class, under a plan that has its own say in what voice is. far is its other end.
func (p *Path) allowsNarrowed(b *bearer, packet *frame.Packet, far session.Address) bool {
	c := meter.VoiceCopy{Down: far == packet.Source, Listed: p.links.Topology.CarriesVoice(&b.Profile.Service, far), First: p.first(b)}
	allowed := b.traffic.meter.AllowsNarrowed(p.now(), packet, c)
	if !allowed {
		p.counts.Add(stats.Policy)
	}
	return allowed
}
