package gateway

import (
	"maps"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// The IMS grants calls whatever their packets are marked. A UE's edge marks the uplink, and a gateway what comes from the IMS's media relays.
// It keeps those grants only in memory: after a restart, the calls that were under way have the marks that their relays give them.

// maxGranted bounds the UEs that have such grants.
const maxGranted = 1 << 20

type media struct {
	of      map[session.Address]*granted
	sweptAt mono.Time
}

type granted struct {
	grants session.VoiceGrants
	usedAt mono.Time
}

func (g *Gateway) toldOfMedia(now mono.Time, from session.NodeID, m *peer.VoiceMedia) {
	all := &g.media
	if !g.links.Topology.Is(from.Core(), federation.Ground) {
		return
	}
	if all.of == nil || now.Sub(all.sweptAt) >= session.VoiceGrantLasts/4 {
		all.sweep(now)
	}
	had := all.of[m.Address]
	if had == nil && len(all.of) < maxGranted {
		had = &granted{}
		all.of[m.Address] = had
	}
	if had != nil && !had.grants.Knows(&m.Grant) {
		had.grants, had.usedAt = had.grants.With(m.Grant), now
		if !had.grants.Knows(&m.Grant) { // the releases of the others were lost
			had.grants = session.VoiceGrants{m.Grant}
		}
	}
}

func (all *media) sweep(now mono.Time) {
	if all.of == nil {
		all.of = map[session.Address]*granted{}
	}
	maps.DeleteFunc(all.of, func(_ session.Address, had *granted) bool { return had.lapsed(now) })
	all.sweptAt = now
}

func (had *granted) lapsed(now mono.Time) bool { return now.Sub(had.usedAt) >= session.VoiceGrantLasts }

// markGranted takes a packet that has entered.
func (g *Gateway) markGranted(now mono.Time, ip session.Packet) {
	if !ip.Tagged() {
		return
	}
	n, _ := g.links.Topology.NetworkFacing(ip.Source())
	if had := g.media.of[ip.Destination()]; had != nil && !had.lapsed(now) && had.grants.Carrying(n, ip, false) >= 0 {
		had.usedAt = now
		ip.Mark()
	}
}
