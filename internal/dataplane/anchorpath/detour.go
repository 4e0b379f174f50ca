package anchorpath

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A replica also carries the emergency packets of sessions whose own anchor has gone: see leg/detour.go. It has no ticket key for
// those, so it takes the serving core's word of who has the address, and vouches for no epoch. It does so only while it has lost that anchor too.

// detourLasts is how long after its last uplink a caller can be called back. A core that has lost the caller's home serves it for about as long.
const detourLasts = time.Minute

// detours has at most one route for each address of the pools.
type detours struct {
	byAddress  map[session.Address]*detour
	announceAt mono.Time
}

type detour struct {
	route
	centre  session.Address // that it last called
	heardAt mono.Time
}

func (d *detour) lasts(now mono.Time) bool { return d != nil && now.Sub(d.heardAt) < detourLasts }

// Detour takes a phone's packet that its serving core could not send to its anchor.
func (p *Path) Detour(from session.NodeID, f *frame.Frame) {
	t, now, a := p.links.Topology, p.links.Now, f.Packet.Source
	if t.Stateless(from) || !f.Origin.Phone() || t.AnchorOf(a) == 0 || !p.links.MayDetour(&f.Packet, f.Packet.Destination) {
		p.counts.Add(stats.Unauthentic)
		return
	}
	id, d := session.ID(f.Origin.ID), p.detours.byAddress[a]
	overtaken := d.lasts(now) && (id < d.ID || id == d.ID && f.Origin.Epoch < d.Epoch)
	if overtaken || p.links.Hears(t.AnchorOf(a)) {
		p.counts.Add(stats.Stale)
		return
	}
	isNew := !d.lasts(now)
	if isNew {
		d = &detour{}
		p.detours.byAddress[a] = d
	}
	d.centre = f.Packet.Destination
	d.Route, d.heardAt = session.Route{ID: id, Address: a, Epoch: f.Origin.Epoch, Owner: from.Shard()}, now
	p.count(f)
	gateways := t.GatewayNodes(f.Packet.Destination)
	if !p.toGateway(gateways, f) {
		p.counts.Add(stats.Unknown)
	}
	if isNew {
		p.announce(d)
	}
}

// announce introduces a caller to every gateway node, since its downlink may enter at one that still hears its anchor.
func (p *Path) announce(d *detour) {
	note := frame.PackNote(p.note[:], d.Address, d.centre, 0, &frame.Use{To: d.incarnation()})
	for _, node := range p.links.Topology.GatewayNodes(d.centre) {
		p.links.Send(node, &frame.Frame{Kind: frame.Outbound, Origin: frame.Origin{ID: uint64(d.ID), Epoch: d.Epoch}, Packet: note})
	}
}

// announceDetours repeats that for each detour whose anchor is still away, since its caller may only be listening. It drops those that are over.
func (p *Path) announceDetours() (next mono.Time) {
	ds, now := &p.detours, p.links.Now
	if len(ds.byAddress) == 0 {
		return mono.Never
	}
	if now < ds.announceAt {
		return ds.announceAt
	}
	for _, a := range slices.Sorted(maps.Keys(ds.byAddress)) {
		switch d := ds.byAddress[a]; {
		case !d.lasts(now):
			delete(ds.byAddress, a)
		case !p.links.Hears(p.links.Topology.AnchorOf(a)):
			p.announce(d)
		}
	}
	ds.announceAt = now.Add(leg.DetourAnnouncedEvery)
	return ds.announceAt
}

// detourFor returns the route of an Inbound for an address that this shard does not anchor, or nil.
func (p *Path) detourFor(f *frame.Frame) *route {
	d := p.detours.byAddress[f.Packet.Destination]
	if !d.lasts(p.links.Now) || !p.links.MayDetour(&f.Packet, f.Packet.Source) {
		return nil
	}
	return &d.route
}
