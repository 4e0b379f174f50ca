package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Each follower names its release to its leader every second, when it swaps federation files. So the
// leader can tell `baton upgrade finalise` of nodes whose APIs are out of the operator's reach.

// releaseFreshFor is how long that word holds.
const releaseFreshFor = 3 * time.Second

// releases holds each follower's last word, for one term.
type releases map[session.NodeID]statedRelease

type statedRelease struct {
	level.Release
	at mono.Time
}

// releasesOfReplicas returns the release of each replica of the shard, as far as it is known.
func (l *lead) releasesOfReplicas() []level.Release {
	self := l.s.cfg.Self
	known := make([]level.Release, l.s.cfg.Topology.Replicas(self.Shard()))
	for r := range known {
		if word := l.releases[self.Shard().Node(r)]; l.s.now.Sub(word.at) <= releaseFreshFor {
			known[r] = word.Release
		}
	}
	known[self.Replica()] = level.This()
	return known
}
