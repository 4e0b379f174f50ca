package federation

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/model/session"
)

// `baton apply` asks the running federation whether it can bear a change. A process that finds its file edited
// cannot, so it takes only an edit that leaves every shard its majority and every gateway node its traffic.

// ErrStillRuns refuses a move by hand for the present. A Watcher offers that file again.
var ErrStillRuns = errors.New("cannot move by hand while it runs: stop it first, or run `baton apply`")

// EditedByHand reports whether t, if it differs from old at all, does so without `baton apply`.
func (t *Topology) EditedByHand(old *Topology) bool {
	return t.Revision == old.Revision && t.Generation == old.Generation
}

// Displaces reports whether t leaves a node's process under old out of reach, or shuts it out.
func (t *Topology) Displaces(old *Topology, id session.NodeID) bool {
	was, is := old.Node(id), t.Node(id)
	return was != nil && is != nil && (was.Reached() != is.Reached() || was.Incarnation != is.Incarnation)
}

// Prober returns one of the nodes that runs at its address in t, or zero.
type Prober func(t *Topology, nodes []session.NodeID) session.NodeID

// CheckHandEdit fails if t is an edit by hand that processes which run under old refuse.
func (t *Topology) CheckHandEdit(old *Topology, running Prober) error {
	if !t.EditedByHand(old) {
		return nil
	}
	if err := t.checkHandEdit(old, old); err != nil {
		return err
	}
	return t.checkMovedAreDown(old, running)
}

// checkMovedAreDown fails if t would have a process send to where a node is not, while that runs where it was.
func (t *Topology) checkMovedAreDown(old *Topology, running Prober) error {
	moved := slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool {
		return old.Node(id) == nil || old.Node(id).Reached() == t.Node(id).Reached()
	})
	if len(moved) == 0 || running == nil {
		return nil
	}
	if id := running(old, moved); id != 0 {
		return fmt.Errorf("%s %w", t.NodeName(id), ErrStillRuns)
	}
	return nil
}

// checkHandEdit fails if processes that run under old must leave t to `baton apply`. Moves count from
// unedited, since nothing shows that a node which an earlier edit moved is back.
func (t *Topology) checkHandEdit(old, unedited *Topology) error {
	var placed []session.NodeID
	moved := map[session.ShardID]int{}
	for _, id := range t.Nodes() {
		shard, displaced := id.Shard(), t.Displaces(old, id)
		switch {
		case t.Is(id.Core(), Plane) && old.Core(id.Core()) == nil: // only a plane that is not yet in force may get a first start
			return fmt.Errorf("%s cannot be added by hand: run `baton apply`", t.Core(id.Core()).Name)
		case displaced && slices.Contains(old.gateways, id):
			return fmt.Errorf("%s cannot move by hand: stop it, and run `baton apply`", t.NodeName(id))
		case !t.Stateless(id) && (displaced || t.Displaces(unedited, id)):
			moved[shard]++
		}
		if displaced || old.Node(id) == nil {
			placed = append(placed, id)
		}
		if moved[shard] > max(1, (t.Replicas(shard)-1)/2) {
			return fmt.Errorf("no more nodes of %s can move by hand: undo the edit, and give `baton apply` a copy that has it", t.ShardName(shard))
		}
	}
	for _, a := range old.Rerouted(t) {
		for _, id := range old.GatewayNodes(a) {
			if !slices.Contains(t.GatewayNodes(a), id) {
				return fmt.Errorf("%v cannot be taken from %s by hand: run `baton apply`", a, old.NodeName(id))
			}
		}
	}
	return t.CheckOutsidePools(placed)
}
