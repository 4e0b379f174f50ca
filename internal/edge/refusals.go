package edge

import (
	"slices"

	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
)

// A gNB that is sent a packet for a tunnel which it does not have says so, by Error Indication (TS 29.281 7.3.1). That is evidence
// of loss, and it comes before the answer that would prove the packet. It happens with no fault on N3: a gNB that is behind may read
// a release on N2 before the packets that were sent ahead of it.

// formerTunnel is a downlink tunnel that the edge has closed, while its gNB has yet to answer for packets that it may have carried.
type formerTunnel struct {
	n2.Tunnel
	phone proxy.UE
	round uint64 // the last in which it may have
}

// retireTunnel follows the closing of a downlink tunnel at a gNB.
func (p *path) retireTunnel(t n2.Tunnel, phone proxy.UE) {
	if p.owes() {
		p.former = append(p.former, formerTunnel{t, phone, p.usedIn})
	}
}

// forgetSettledTunnels follows the settling of a round.
func (p *path) forgetSettledTunnels() {
	p.former = slices.DeleteFunc(p.former, func(t formerTunnel) bool { return t.round <= p.Settled })
}

// packetRefused takes a tunnel's unproven packets off its UE's bill. A gNB may limit its indications, so one stands for them all.
func (e *Edge) packetRefused(g *gnb, t n2.Tunnel) {
	p := &g.path
	if c := e.byDownlink[t]; c != nil && c.gnb == g {
		e.proxy.WriteOff(e.now, c.phone, &p.Path, p.usedIn)
	}
	for _, former := range p.former {
		if former.Tunnel == t {
			e.proxy.WriteOff(e.now, former.phone, &p.Path, former.round)
		}
	}
}
