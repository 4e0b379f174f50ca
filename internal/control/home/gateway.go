package home

import (
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/control/billing"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// maxIncarnations is how many lives of each gateway node a home remembers. No message outlasts so many restarts.
const maxIncarnations = 16

// incarnation is one life of a gateway node, and how many of its batches have been applied.
type incarnation struct {
	node          session.NodeID
	boot, batches uint64
}

// Delivered is a gateway's batch as the log holds it.
type Delivered struct {
	Gateway session.NodeID
	peer.Delivered
}

// Code implements wire.Coder.
func (d *Delivered) Code(c *wire.Codec) {
	wire.Int(c, &d.Gateway)
	d.Delivered.Code(c)
}

func (b *books) incarnation(node session.NodeID, boot uint64) int {
	return slices.IndexFunc(b.gateways, func(g incarnation) bool { return g.node == node && g.boot == boot })
}

// Batches returns the number after that of the last batch applied from one life of a gateway node.
func (s *State) Batches(node session.NodeID, boot uint64) uint64 {
	i := s.books.incarnation(node, boot)
	if i < 0 {
		return 0
	}
	return s.books.gateways[i].batches
}

// Deliver applies a gateway's batch, unless it is a repeat.
func (s *State) Deliver(d *Delivered) {
	s.books.open = true
	if d.Number < s.Batches(d.Gateway, d.Boot) {
		return
	}
	s.books.noteBatch(incarnation{d.Gateway, d.Boot, d.Number + 1})
	for part := range slices.Chunk(d.Uplinks, table.BatchSize) {
		for _, u := range part {
			s.books.tabs.Want(session.NewID(s.self, u.Serial))
		}
		s.prefetchTabs()
		for _, u := range part {
			s.addUplink(u)
		}
	}
}

func (b *books) noteBatch(g incarnation) {
	stale, lives := b.incarnation(g.node, g.boot), 0
	for _, other := range b.gateways {
		if other.node == g.node {
			lives++
		}
	}
	if stale < 0 && lives == maxIncarnations {
		stale = slices.IndexFunc(b.gateways, func(other incarnation) bool { return other.node == g.node })
	}
	if stale >= 0 {
		b.gateways = slices.Delete(b.gateways, stale, stale+1)
	}
	b.gateways = append(b.gateways, g)
}

func (s *State) addUplink(u peer.Uplink) {
	t := s.tab(session.NewID(s.self, u.Serial))
	if t == nil {
		s.books.refused++
		return
	}
	if u.Epoch > t.Tenure.Epoch {
		s.followOwner(t, u.Epoch)
	}
	sub := s.subscribers.at(Row(t.Row))
	before := sub.standing()
	if !s.books.tabs.AddUplink(t, u.Credit, u.Bytes, sub.charge) {
		s.books.refused++
		return
	}
	s.tellOwner(sub, before, u.Epoch)
}

// followOwner has a tab name the shard that holds an epoch, if that is the session's owner or its grantee.
func (s *State) followOwner(t *billing.Tab, e session.Epoch) {
	l := s.sessions.Get(t.Session)
	switch {
	case l == nil || l.owner == 0:
	case e == l.epoch:
		t.Tenure = l.tenure()
	case e == l.grant.Epoch:
		t.Tenure = billing.Tenure{Shard: l.grant.Target, Epoch: e}
	}
}
