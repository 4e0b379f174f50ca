package radio

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A core that is cut off has lost every ground shard, and there may be thousands. So a beacon lists only the first few.
// It gives the rest as runs of ids.

const (
	maxListed = 16
	// maxRuns bounds the runs of each list. Past it the last run takes in shards that are not lost, which costs a phone a refuge at worst.
	maxRuns = 12
)

// Run is all the shards whose ids are from First to Last.
type Run struct{ First, Last session.ShardID }

// Code implements wire.Coder.
func (r *Run) Code(c *wire.Codec) {
	wire.Int(c, &r.First)
	wire.Int(c, &r.Last)
}

// HasLostHome reports whether the replica could not offer that home's grants now.
func (m *Beacon) HasLostHome(home session.ShardID) bool { return among(home, m.LostHomes, m.MoreHomes) }

// HasLostAnchor reports whether that anchor does not answer the replica.
func (m *Beacon) HasLostAnchor(anchor session.ShardID) bool {
	return among(anchor, m.LostAnchors, m.MoreAnchors)
}

func among(shard session.ShardID, listed []session.ShardID, runs []Run) bool {
	return slices.Contains(listed, shard) || slices.ContainsFunc(runs, func(r Run) bool { return r.First <= shard && shard <= r.Last })
}

// Bounded returns a beacon that lists every lost shard, in a form that fits a datagram.
// homes and anchors are all that there are. They rise, as the beacon's lists do.
func (m *Beacon) Bounded(homes, anchors []session.ShardID) Beacon {
	bounded := *m
	bounded.LostHomes, bounded.MoreHomes = split(m.LostHomes, homes)
	bounded.LostAnchors, bounded.MoreAnchors = split(m.LostAnchors, anchors)
	return bounded
}

func split(lost []session.ShardID, all []session.ShardID) (first []session.ShardID, runs []Run) {
	if len(lost) <= maxListed {
		return lost, nil
	}
	for _, shard := range lost[maxListed:] {
		place, _ := slices.BinarySearch(all, shard)
		if last := len(runs) - 1; last >= 0 && (len(runs) == maxRuns || place > 0 && all[place-1] == runs[last].Last) {
			runs[last].Last = shard
		} else {
			runs = append(runs, Run{shard, shard})
		}
	}
	return lost[:maxListed], runs
}
