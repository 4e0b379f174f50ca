package admin

import (
	"errors"
	"slices"
	"strings"
)

// Unsound says why a replica of this node's shard cannot be relied on, or returns nil. A sound replica has recovered,
// stores what its leader sends, and may forward. Any node can judge itself, and a leader its followers too.
// The error's text follows the replica's name, or "it".
func (s *NodeStatus) Unsound(replica int) error {
	own := replica == s.Node.Replica()
	heard := 0
	for _, up := range s.ReplicasUp {
		if up {
			heard++
		}
	}
	switch down, votedOut := !own && !s.Hears(s.Node.Shard().Node(replica)), slices.Contains(s.VotedOut, replica); {
	case down && votedOut:
		return errors.New("is down, and has been voted out until it returns")
	case down:
		return errors.New("is down")
	case slices.Contains(s.DisksStuck, replica):
		return errors.New("has a disk that finishes no write")
	case votedOut:
		return errors.New("is catching up, and does not vote yet")
	case slices.Contains(s.Behind, replica):
		return errors.New("is catching up")
	case !own:
		return nil
	case s.Suspect:
		for _, w := range s.Warnings {
			if w.Code == ShardStalled && strings.HasPrefix(w.Text, "recovering") {
				return errors.New("is " + w.Text)
			}
		}
		return errors.New("is recovering")
	case s.Leader < 0:
		return errors.New("knows no leader of its shard")
	case 2*heard <= len(s.ReplicasUp):
		return errors.New("does not hear a majority of its shard")
	case s.Forgotten:
		return errors.New("has lost its shard's state, and can never serve again: retire a plane with `baton apply --abandon` and add another, or restore a ground core from a backup")
	case !s.Forwarding:
		return errors.New("holds no forwarding lease")
	case slices.ContainsFunc(s.Warnings, func(w Warning) bool { return w.Code == TokensUnheard }):
		return errors.New("has yet to hear which tokens are in force")
	}
	return nil
}
