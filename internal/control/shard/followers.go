package shard

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A leader that is asked for its status asks its followers what is wrong with their machines, and tells that in the next.
// So whoever watches a shard through its leader hears of them all, and nothing is sent while nobody watches.
const (
	askFollowersEvery = 500 * time.Millisecond
	followersFreshFor = 5 * time.Second
)

type askWarnings struct{}

func (*askWarnings) Code(*wire.Codec) {}

// ownWarnings answers askWarnings.
type ownWarnings struct {
	warnings []admin.Warning
	at       mono.Time // when it arrived
}

func (m *ownWarnings) Code(c *wire.Codec) {
	wire.List(c, &m.warnings, func(w *admin.Warning, c *wire.Codec) {
		c.String(&w.Code)
		c.String(&w.Text)
	})
}

// followers is what a leader has heard.
type followers struct {
	askAt mono.Time
	said  map[session.NodeID]ownWarnings
}

func (l *lead) status(brief bool) admin.NodeStatus {
	s, f := l.s, &l.followers
	if self := s.cfg.Self; s.now >= f.askAt {
		f.askAt = s.now.Add(askFollowersEvery)
		for r := range s.cfg.Topology.Replicas(self.Shard()) {
			if r != self.Replica() {
				s.post.ToNode(self.Shard().Node(r), &askWarnings{})
			}
		}
	}
	st := s.Status()
	if brief {
		st.Abridge(s.cfg.Topology)
	}
	st.Releases = l.releasesOfReplicas()
	for _, node := range slices.Sorted(maps.Keys(f.said)) {
		for _, w := range f.said[node].warnings {
			if s.now.Sub(f.said[node].at) <= followersFreshFor {
				st.FollowerWarnings = append(st.FollowerWarnings, admin.FollowerWarning{Replica: node.Replica(), Warning: w})
			}
		}
	}
	return st
}

func (s *Shard) tellWarnings(to session.NodeID) {
	own := slices.DeleteFunc(s.Status().Warnings, func(w admin.Warning) bool { return !w.OfMachine() })
	s.post.ToNode(to, &ownWarnings{warnings: own})
}

func (f *followers) take(now mono.Time, from session.NodeID, m *ownWarnings) {
	if f.said == nil {
		f.said = map[session.NodeID]ownWarnings{}
	}
	f.said[from] = ownWarnings{m.warnings, now}
}
