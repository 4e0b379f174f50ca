package proxy

import (
	"encoding/hex"

	"baton/internal/base/wire"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// greetingTakes is how long a process that has just started takes a home to be there, though it has yet to hear it.
const greetingTakes = time.Second

// AnyGroundNode draws one that the edge hears, or returns zero.
func (p *Proxy) AnyGroundNode(now mono.Time) session.NodeID {
	homes := p.topology.Homes
	first := p.random.IntN(len(homes))
	for i := range homes {
		home := homes[(first+i)%len(homes)]
		if node := p.mesh.Pick(now, home, p.random.IntN(p.topology.Replicas(home))); p.mesh.Usable(now, node) || now.Sub(p.startedAt) < greetingTakes {
			return node
		}
	}
	return 0
}

// AskRoaming asks a ground node to take a step of a roamer's registration. Roaming follows, unless a message is lost.
func (p *Proxy) AskRoaming(now mono.Time, node session.NodeID, m *peer.AskRoaming) {
	p.mesh.Send(now, node, urgent, peer.EdgeMessage(m))
}

// roamer says whom a partner is to challenge. Only a ground node can read the IMSI.
type roamer struct {
	partner   string
	concealed []byte
}

func (m *standby) codeRoamer(c *wire.Codec) {
	if wire.Optional(c, &m.Roamer) {
		c.String(&m.Roamer.partner)
		c.Bytes(&m.Roamer.concealed)
	}
}

// asRoamer returns nil for a UE that is none.
func (p *Proxy) asRoamer(u *ue) *roamer {
	if u.roamer == nil && len(p.topology.Partners) > 0 && p.topology.PartnerOf(u.imsi.String()) != nil {
		attach, _ := p.attachFor(Identity{IMSI: u.imsi})
		u.roamer = &roamer{attach.Partner, attach.SUCI}
	}
	return u.roamer
}

// RoamerOf returns the partner of a copy's subscriber, and the SUCI of an AskRoaming that has it challenged. The first is empty if there is none.
func (p *Proxy) RoamerOf(c Copy) (partner, suci string) {
	if d, _ := p.copyNamed(c); d != nil && d.Roamer != nil {
		return d.Roamer.partner, peer.ConcealedForGround + hex.EncodeToString(d.Roamer.concealed)
	}
	imsi := p.SubscriberOf(c).String()
	if of := p.topology.PartnerOf(imsi); of != nil {
		partner = of.Name
	}
	return partner, "imsi-" + imsi
}
