package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// releasePatience is how long a process that has just started, or a new leader's follower, may take to name its release.
const releasePatience = 4 * time.Second

// checkLevel refuses to raise the level unless every node and gateway that may run again is known to speak it.
// One that does not would stop at its next log entry, or lose the messages of its peers.
func (r *Reshaper) checkLevel(ctx context.Context, from, to *federation.Topology) error {
	for _, name := range r.Stopped {
		if _, err := from.NodeNamed(name); err != nil {
			return err
		}
	}
	if to.Level == from.Level {
		return nil
	}
	var why error
	_ = await(ctx, releasePatience, func(string, ...any) {}, func() error { // why has the outcome
		var releases model.Releases
		releases, why = r.Client.Releases(ctx)
		if why == nil {
			why = allSpeak(from, to.Level, releases, r.Stopped)
		}
		return why
	})
	return errors.Join(why, ctx.Err())
}

// allSpeak names the first process that keeps a level from being raised. The operator's word counts only for one that is not heard.
func allSpeak(t *federation.Topology, wanted level.Level, releases model.Releases, stopped []string) error {
	for _, id := range t.Nodes() {
		if release, heard := releases[id]; heard && release.Level < wanted {
			return fmt.Errorf("%s runs %v; run `baton upgrade` at %s", t.NodeName(id), release, t.Node(id).Reached())
		}
	}
	unheard := slices.DeleteFunc(model.MustUpgrade(t), func(id session.NodeID) bool {
		return releases[id].Level != 0 || slices.Contains(stopped, t.NodeName(id))
	})
	if len(unheard) > 0 {
		return fmt.Errorf("%[1]s is not heard, so its release is not known (%[2]d such in all). Start it, retire or revoke it, "+
			"or install this release on its machine and give `baton upgrade finalise --stopped %[1]s`", t.NodeName(unheard[0]), len(unheard))
	}
	return nil
}

// AwaitLevel waits until every shard that has a leader has logged the level of the file in force. Any other does so once it has one.
func (r *Reshaper) AwaitLevel(ctx context.Context) error {
	wanted := r.topology().LevelInForce()
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		status, err := r.Client.Status(ctx)
		for _, shard := range status.Shards {
			if shard.Leader != nil && shard.Leader.Level < wanted {
				return fmt.Errorf("%s has yet to log level %d", shard.Name, wanted)
			}
		}
		return err
	})
}
