package forward

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/control/anchor"
	"baton/internal/model/session"
)

// copyFor is how long an anchor copies voice to a target after the source asks.
const copyFor = time.Second

// route is an anchored session. Its epoch and owner may be ahead of the log's.
type route struct {
	anchor.Route
	uplinks   session.Window
	number    session.Number // of the last voice packet from the data network
	copyTo    session.ShardID
	copyUntil mono.Time
}

// Routed brings a route into line with the replicated state. The fence never falls.
func (p *Path) Routed(logged anchor.Route) {
	r := p.routes.find(logged.ID, logged.Address)
	if r == nil {
		p.routes.put(route{Route: logged, number: session.Number((p.boot ^ uint64(logged.ID)) * 0x9e3779b97f4a7c15 >> 32)})
		return
	}
	if r.Barred = logged.Barred; logged.Epoch > r.Epoch {
		r.move(logged.Epoch, logged.Owner)
	}
}

func (r *route) move(e session.Epoch, owner session.ShardID) {
	r.Epoch, r.Owner, r.copyUntil = e, owner, 0
}

// Closed forgets a route.
func (p *Path) Closed(id session.ID) { p.routes.remove(id) }

// fence reports whether a frame is from the owner, which a ticket can change.
func (r *route) fence(from session.ShardID, f *frame) bool {
	if f.Epoch > r.Epoch && session.Same(f.ticket, r.TicketKey.Ticket(f.Epoch, from)) {
		r.move(f.Epoch, from)
	}
	return f.Epoch == r.Epoch && from == r.Owner || flaw.On(flaw.Fencing)
}

func (p *Path) anchorUplink(from session.ShardID, f *frame) {
	var source session.Address
	if len(f.ip) > 0 {
		source = f.ip.Source()
	}
	switch r := p.routes.find(f.ID, source); {
	case r == nil || len(f.ip) > 0 && source == 0:
		p.count(droppedUnknown)
	case !r.fence(from, f):
		p.count(droppedStale)
		p.reportFenced(r, from, f)
	case f.kind == kindCopy:
		r.copyTo, r.copyUntil = session.ShardID(f.number), p.now.Add(copyFor)
	case len(f.ip) == 0:
	case r.Barred:
		p.count(droppedPolicy)
		p.reportFenced(r, from, f)
	case !r.uplinks.First(f.number):
		p.count(droppedCopy)
	default:
		p.count(packetsAnchored)
		p.sendOut(f)
	}
}

// sendOut sends an uplink packet to the data network, or to the anchor of another phone.
func (p *Path) sendOut(f *frame) {
	to := f.ip.Destination()
	if other := p.topology.AnchorOf(to); other != 0 {
		p.send(p.pick(other, to), &frame{kind: kindPacket, spare: f.spare, number: downNumber(f), ip: f.ip})
		return
	}
	p.send(p.pick(p.topology.GatewayFor(to), 0), &frame{kind: kindPacket, ip: f.ip})
}

func (p *Path) anchorDownlink(n session.Number, ip session.Packet, spare bool) {
	r := p.routes.at(ip.Destination())
	switch {
	case r == nil || r.Owner == 0:
		p.count(droppedUnknown)
		return
	case r.Barred:
		if p.count(droppedPolicy); n != 0 && !spare { // its sender may yet repeat it on board
			p.routeFenced(&frame{kind: kindFenced, number: n, ip: ip})
		}
		return
	}
	p.count(packetsAnchored)
	f := frame{kind: kindDownlink, spare: spare, number: n, Ref: session.Ref{ID: r.ID, Epoch: r.Epoch}, ip: ip}
	if ip.Voice() {
		if n == 0 {
			r.number = r.number.Next()
			f.number = r.number
		}
		if p.now < r.copyUntil {
			f.spare = true
			p.send(p.pick(r.copyTo, r.Address), &f)
			f.kind, f.spare = kindCopied, spare
		}
	}
	p.send(p.pick(r.Owner, r.Address), &f)
}
