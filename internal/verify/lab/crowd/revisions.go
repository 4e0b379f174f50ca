package crowd

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/phone"
)

// Revisions hands the latest federation file to a crowd's phones and gateway nodes, each at its next turn.
type Revisions struct {
	atomic.Pointer[federation.Topology]
}

type follower struct {
	latest *Revisions
	has    *federation.Topology
}

func (f *follower) follow(take func(*federation.Topology)) {
	if t := f.latest.Load(); t != f.has {
		f.has = t
		take(t)
	}
}

type revisedBeam struct {
	*phone.Beam
	follower
}

func (b *revisedBeam) Flush(now mono.Time) mono.Time {
	b.follow(b.SetTopology)
	return b.Beam.Flush(now)
}

// Beam returns b, which has the file t, as one that follows the revisions.
func (r *Revisions) Beam(b *phone.Beam, t *federation.Topology) Beam {
	return &revisedBeam{b, follower{r, t}}
}

type revisedGateway struct {
	*gateway.Gateway
	follower
}

func (g *revisedGateway) Flush(now mono.Time) mono.Time {
	g.follow(g.SetTopology)
	return g.Gateway.Flush(now)
}

// Gateway is Beam for a gateway node.
func (r *Revisions) Gateway(g *gateway.Gateway, t *federation.Topology) Retiring {
	return &revisedGateway{g, follower{r, t}}
}
