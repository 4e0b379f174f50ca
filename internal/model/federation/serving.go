package federation

import (
	"slices"

	"baton/internal/model/session"
)

// Any shard of a core can serve any session. So a phone and a core whose files differ need only agree on one that both know.

func (t *Topology) servingAt(core session.CoreID) *Serving {
	if int(core) >= len(t.serving) {
		core = 0
	}
	return &t.serving[core]
}

// ServingShard returns the shard of a core that this file gives a session, or zero if the core serves no phones.
func (t *Topology) ServingShard(core session.CoreID, id session.ID) session.ShardID {
	s := t.servingAt(core)
	if len(s.Shards) == 0 {
		return 0
	}
	return core.Shard(s.Shards[id.Shard(len(s.Shards))])
}

// LastingShard is ServingShard among the shards that every file has. The two differ only at a plane that has been resized.
// Once a core's first shard has closed there are none such, and any in service must do.
func (t *Topology) LastingShard(core session.CoreID, id session.ID) session.ShardID {
	s := t.servingAt(core)
	if s.Lasting == 0 {
		return t.ServingShard(core, id)
	}
	return core.Shard(id.Shard(s.Lasting))
}

// HasLastingShard reports whether a core still serves by a shard that every file has.
func (t *Topology) HasLastingShard(core session.CoreID) bool { return t.servingAt(core).Lasting > 0 }

// TargetShard returns where a phone goes that asks to move to a core: to the shard that it names, if that takes sessions, and else to one that it must know.
func (t *Topology) TargetShard(core session.CoreID, named session.ShardChoice, id session.ID) session.ShardID {
	if shard := core.Shard(int(named) - 1); named != 0 && t.TakesSessions(shard) {
		return shard
	}
	return t.LastingShard(core, id)
}

// TakesSessions reports whether new sessions and grants go to a shard.
func (t *Topology) TakesSessions(shard session.ShardID) bool {
	return shard.Valid() && slices.Contains(t.servingAt(shard.Core()).Shards, shard.Index())
}

// MayServe reports whether a shard exists, in a core that serves phones.
func (t *Topology) MayServe(shard session.ShardID) bool {
	return t.Replicas(shard) > 0 && t.Core(shard.Core()).Kind.Serves()
}

// Closed reports whether a shard is being retired, and must refuse new sessions and hand over its own.
func (t *Topology) Closed(shard session.ShardID) bool {
	return slices.Contains(t.servingAt(shard.Core()).Closed, shard.Index())
}

// Gone reports whether a shard has been retired, alone or with its plane. No other will have its id.
func (t *Topology) Gone(shard session.ShardID) bool {
	c := t.Core(shard.Core())
	return c != nil && (c.Kind == Retired || shard.Index() < len(c.Shards) && len(c.Shards[shard.Index()].Nodes) == 0)
}

// ServingCoreNamed returns a plane or a ground core that has nodes, or nil.
func (t *Topology) ServingCoreNamed(name string) *Core {
	if c := t.CoreNamed(name); c != nil && t.MayServe(t.FirstShard(c.ID)) {
		return c
	}
	return nil
}

// FirstShard returns the first of a core's shards that has nodes, or zero.
func (t *Topology) FirstShard(core session.CoreID) session.ShardID {
	if c := t.Core(core); c != nil {
		if first := slices.IndexFunc(c.Shards, func(s Shard) bool { return len(s.Nodes) > 0 }); first >= 0 {
			return core.Shard(first)
		}
	}
	return 0
}

// ShardIDs lists the core's shards that have nodes.
func (c *Core) ShardIDs() (shards []session.ShardID) {
	for s, shard := range c.Shards {
		if len(shard.Nodes) > 0 {
			shards = append(shards, c.ID.Shard(s))
		}
	}
	return shards
}
