package edge

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
)

// A gNB that is sent a packet for a tunnel which it does not have says so, by Error Indication (TS 29.281 7.3.1). That is evidence
// of loss, and it comes before the answer that would prove the packet. It happens with no fault on N3: a gNB that is behind may read
// a release on N2 before the packets that were sent ahead of it.

// formerTunnel is a downlink tunnel that the edge has closed, while its gNB has yet to answer for packets that it may have carried.
// It is a record, since the refusal may reach a successor.
type formerTunnel struct {
	n2.Tunnel
	phone proxy.UE
	round uint64 // the last in which it may have
	id    uint64 // of its record
}

type formerTunnelRecord struct {
	gnb   n2.GNBID
	teid  n2.TEID
	phone proxy.Serial
}

// Code implements wire.Coder.
func (r *formerTunnelRecord) Code(c *wire.Codec) {
	wire.Int(c, &r.gnb)
	wire.Int(c, &r.teid)
	wire.Int(c, &r.phone)
}

// retireTunnel follows the closing of a downlink tunnel at a gNB.
func (e *Edge) retireTunnel(p *path, t n2.Tunnel, phone proxy.UE) {
	e.proxy.DropLastPiece(e.now, phone)
	if p.owes() && e.proxy.HasUnproven(phone) {
		e.keeper.formerTunnels++
		p.former = append(p.former, formerTunnel{t, phone, p.usedIn, e.keeper.formerTunnels})
		e.put(records.FormerTunnel, e.keeper.formerTunnels, &formerTunnelRecord{n2.GNBID(p.GNB), t.TEID, phone.Serial()})
	}
}

// orphans is the downlink tunnels of connections that ended before a successor had restored them, with their UEs.
type orphans struct {
	owners map[n2.Tunnel]proxy.Serial
	round  uint64 // whose answer follows any refusal
}

// retireInherited is retireTunnel for all those of a gNB. It restores no UE, so it cannot tell which have unproven packets.
func (e *Edge) retireInherited(g *gnb) {
	p, owners := &g.path, map[n2.Tunnel]proxy.Serial{}
	e.forEachInherited(n2.GNBID(g.ID), func(id n2.AMFID, _ *connectionHead) {
		if r := (&connectionRecord{conn: &connection{}, clock: e.records().Clock()}); e.read(records.Connection, uint64(id), r) {
			for n := range r.tunnels.active().All() {
				owners[r.tunnels[n].downlink] = r.phone // which outlasts a release
			}
		}
	})
	if len(owners) > 0 && p.Answers {
		e.usePath(g)
		p.orphans = orphans{owners, p.usedIn}
	}
}

// forgetSettledTunnels follows the settling of a round.
func (e *Edge) forgetSettledTunnels(p *path) {
	if p.orphans.round <= p.Settled {
		p.orphans = orphans{}
	}
	p.closedRelays = slices.DeleteFunc(p.closedRelays, func(r closedRelay) bool { return r.round <= p.Settled })
	p.former = slices.DeleteFunc(p.former, func(t formerTunnel) bool {
		if t.round <= p.Settled {
			e.records().Delete(records.FormerTunnel, t.id)
		}
		return t.round <= p.Settled
	})
}

// restoreFormerTunnels restores their UEs too, which puts those packets in the present round.
func (e *Edge) restoreFormerTunnels() {
	ids := e.records().IDs(records.FormerTunnel)
	if len(ids) > 0 {
		e.keeper.formerTunnels = ids[len(ids)-1]
	}
	for _, id := range ids {
		var r formerTunnelRecord
		sound := e.read(records.FormerTunnel, id, &r)
		e.records().Delete(records.FormerTunnel, id)
		if g := e.findGNB(r.gnb); sound && g != nil {
			e.retireTunnel(&g.path, n2.Tunnel{Addr: g.tunnel.Addr(), TEID: r.teid}, e.proxy.Restore(e.now, r.phone))
		}
	}
}

// packetRefused takes a tunnel's unproven packets off its UE's bill. A gNB may limit its indications, so one stands for them all.
func (e *Edge) packetRefused(g *gnb, t n2.Tunnel) {
	p := &g.path
	e.restoreByDownlink(g, t)
	if c := e.byDownlink[t]; c != nil && c.gnb == g {
		e.proxy.WriteOff(e.now, c.phone, &p.Path, p.usedIn)
	}
	if owner, orphaned := p.orphans.owners[t]; orphaned {
		phone := e.proxy.Restore(e.now, owner) // which puts its packets in the present round
		e.proxy.WriteOff(e.now, phone, &p.Path, p.usedIn)
	}
	for _, former := range p.former {
		if former.Tunnel == t {
			e.proxy.WriteOff(e.now, former.phone, &p.Path, former.round)
		}
	}
}
