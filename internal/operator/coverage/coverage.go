// Package coverage keeps a plane's coverage plan filled from the orbit model.
// Each shard's leader works out its own moves, so that no other core is needed.
// It also tells the detours that the orbit calls for from those that a fault does.
package coverage

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"baton/internal/base/quota"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// notice is how long before its window a move is announced, at the sky's true speed.
const notice = 3 * time.Minute

// Node is the process whose shard gets the plan.
type Node interface {
	admin.Caller
	Status() admin.NodeStatus
	Topology() *federation.Topology
}

// Follow announces the shard's coming moves whenever the node leads it, until
// ctx ends. It does nothing while the federation file has no orbit.
func Follow(ctx context.Context, node Node, log *slog.Logger) {
	f := follower{node: node, log: log}
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			if err := f.announce(ctx); err != nil && ctx.Err() == nil {
				log.Warn("cannot announce the coming moves", "error", err)
			}
		}
	}
}

type follower struct {
	node     Node
	log      *slog.Logger
	topology *federation.Topology
	Forecast
	term  uint64
	until time.Duration // every move that opens before this has been announced in that term
	aged  time.Time     // when the age of the satellites' elements was last checked
}

func (f *follower) announce(ctx context.Context) error {
	if t := f.node.Topology(); t != f.topology {
		*f = follower{node: f.node, log: f.log, topology: t, Forecast: Of(t)}
	}
	if f.Sky == nil {
		return nil
	}
	status := f.node.Status()
	plane := slices.Index(f.Planes, status.Node.Core())
	if plane < 0 || status.Leader != status.Node.Replica() {
		return nil
	}
	f.checkAge(time.UnixMilli(status.UnixMs))
	ahead := time.Duration(float64(notice) / max(f.topology.Orbit.Speed, 1))
	at := time.UnixMilli(status.UnixMs).Sub(f.Sky.Start())
	from, to := max(at-ahead, 0), at+ahead // a new leader repeats those whose windows may still be open
	if status.Term == f.term && f.until <= to {
		from = max(from, f.until)
	}
	var moves []session.Move
	for _, m := range f.Sky.MovesFrom(plane, from, max(to, 0)) {
		if m.Closes > at {
			moves = append(moves, m.Plan(f.Planes[m.To], f.Sky.Start()))
		}
	}
	for part := range slices.Chunk(moves, quota.Rows) { // each is a log entry; a shard passes over the moves that a retry repeats
		if err := f.tell(ctx, status.Node.Shard(), part); err != nil {
			return err
		}
	}
	f.term, f.until = status.Term, to
	return nil
}

func (f *follower) tell(ctx context.Context, shard session.ShardID, moves []session.Move) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := admin.Do(ctx, f.node, shard, admin.Announce{Moves: moves})
	return err
}

// checkAge warns, once an hour, while the moves are worked out from stale elements.
func (f *follower) checkAge(now time.Time) {
	if now.Sub(f.aged) < time.Hour {
		return
	}
	f.aged = now
	if err := f.topology.Orbit.CheckAge(now, orbit.StaleElements); err != nil {
		f.log.Warn("the coming moves may be wrong until `baton sky set` is run", "error", err)
	}
}
