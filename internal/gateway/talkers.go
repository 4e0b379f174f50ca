package gateway

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// A silent call differs from one that has ended only in that its far end talks on, and the data network may send that
// by any node. So a node that passes voice to a phone which it does not hear tells the node that should hear it.

const (
	// tellEvery gives that node a word in each second that it reports.
	tellEvery = 500 * time.Millisecond
	// Words for one node wait for gatherFor to share a message. That is well within dropAfter, so two ends that hang up together make no silence.
	gatherFor = 50 * time.Millisecond
)

// talkers is the words that wait to be sent.
type talkers struct {
	batches []talkerBatch // one for each node that has ever had any
	sendAt  mono.Time     // zero if none waits
}

type talkerBatch struct {
	to session.NodeID
	peer.Talkers
}

// passesVoice follows a voice frame from the data network.
func (g *Gateway) passesVoice(now mono.Time, p *phone, far session.Address) {
	c := &p.call
	g.calls.sent(now, c, func() bool { return g.hearer(p.address, far) != 0 })
	if now.Sub(c.heardAt) <= dropAfter || now.Sub(p.toldAt) < tellEvery {
		return
	}
	p.toldAt = now
	to := g.hearer(p.address, far)
	if to == 0 {
		return
	}
	ts := &g.talkers
	i := slices.IndexFunc(ts.batches, func(b talkerBatch) bool { return b.to == to })
	if i < 0 {
		i, ts.batches = len(ts.batches), append(ts.batches, talkerBatch{to: to})
	}
	b := &ts.batches[i]
	b.Talkers.Talkers = append(b.Talkers.Talkers, peer.Talker{Phone: p.address, Far: far, For: now.Sub(c.farFrom)})
	if len(b.Talkers.Talkers) == peer.MaxTalkers {
		g.tell(now, b)
	}
	if ts.sendAt == 0 {
		ts.sendAt = now.Add(gatherFor)
	}
}

// tellTalkers sends the words that have waited long enough, and returns when to call it again.
func (g *Gateway) tellTalkers(now mono.Time) mono.Time {
	ts := &g.talkers
	if ts.sendAt == 0 {
		return mono.Never
	}
	if now < ts.sendAt {
		return ts.sendAt
	}
	for i := range ts.batches {
		g.tell(now, &ts.batches[i])
	}
	ts.sendAt = 0
	return mono.Never
}

func (g *Gateway) tell(now mono.Time, b *talkerBatch) {
	if len(b.Talkers.Talkers) > 0 {
		g.counts.messenger.Send(now, b.to, mesh.Bulk, peer.GatewayMessage(&b.Talkers))
		b.Talkers.Talkers = b.Talkers.Talkers[:0]
	}
}

// toldOfTalkers takes another node's words, which arrived at some time. Only a node of a far end's route speaks for it.
func (g *Gateway) toldOfTalkers(at mono.Time, from session.NodeID, m *peer.Talkers) {
	for _, t := range m.Talkers {
		if p := g.phones.byAddress.Get(t.Phone); p != nil && g.links.Topology.Serves(from, t.Far) {
			g.calls.told(at, &p.call, t.For, func() bool { return g.hearer(t.Phone, t.Far) != 0 })
		}
	}
}
