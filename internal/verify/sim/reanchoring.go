package sim

import (
	"io"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// This file plays the part of `baton apply` that moves addresses between anchors.

// RunReanchoring is Run in a federation whose addresses keep changing anchors, and whose shards and ground cores are replaced, amid the faults.
func RunReanchoring(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), growing: true, reanchoring: true}).result()
}

// reanchorAtRandom may add or retire ground shards, replace a core's shards, and move subscribers. It then deals the addresses anew.
func (c *chaos) reanchorAtRandom(f *federation.File) {
	t, replicas := c.topology, oneOf(c.world, 1, 3, 3, 5)
	c.callsOff = func() bool { return c.chance(0.15) }
	for i := range f.Cores {
		f.Cores[i].SubscribersAt = nil
	}
	core := oneOf(c.world, t.RunningGrounds...)
	staying := slices.DeleteFunc(t.Core(core).ShardIDs(), t.Leaving)
	switch few := len(t.GroundShards) < 4; {
	case !c.standard && c.chance(0.3):
		replaceShards(f, c.anyCore(), replicas)
	case int(core) > len(c.layout.cores) && c.chance(0.7): // no phone is under it
		f.Cores[core-1].Retire = true
	case !c.standard && len(staying) > 1 && c.chance(0.6):
		f.Cores[core-1].Shards[oneOf(c.world, staying...).Index()].Retire = true
	case few && c.chance(0.5):
		federationtest.AddCore(f, coreOf(federation.Ground, 1, replicas), c.layout.pool)
	case few:
		federationtest.AddShard(f, core, replicas)
	}
	for _, id := range t.Grounds {
		f.Cores[id-1].AddressesAt = c.someGroundShards(f)
		if t.IsRealm(id) && c.chance(0.3) {
			f.Cores[id-1].SubscribersAt = c.someGroundShards(f)
		}
	}
}

// replaceShards retires all of a core's shards, and adds one in their place.
func replaceShards(f *federation.File, core session.CoreID, replicas int) {
	for s := range f.Cores[core-1].Shards {
		f.Cores[core-1].Shards[s].Retire = true
	}
	federationtest.AddShard(f, core, replicas)
}

// whenAnchorsMayStep waits for what package reshape does before the next step of a move.
func (w *world) whenAnchorsMayStep(then func()) {
	t, homes := w.topology, slices.Clone(w.topology.Homes)
	routed := func() bool {
		homes = slices.DeleteFunc(homes, func(home session.ShardID) bool {
			leader := w.statusOfLeader(home)
			return leader != nil && leader.LayoutLogged >= t.LayoutVersion() && !leader.Reanchoring.Busy
		})
		return len(homes) == 0
	}
	if t.Reanchoring() == federation.Joining && w.callsOff != nil && w.callsOff() {
		w.after(w.between(0, 3*second), func() { w.callOff(then) })
		return
	}
	switch t.Reanchoring() {
	case federation.Anchored:
		then()
	case federation.Parting:
		w.mark("a range leaves its anchor")
		w.poll(routed, then)
	default:
		w.poll(routed, func() {
			w.whenInForce(nil, func() {
				settledAt := w.now + federation.AnchorsSettle
				w.whenInForce(w.allShards(), func() {
					w.needed = t.LayoutVersion()
					w.poll(func() bool {
						return w.now >= settledAt && (t.Reanchoring() == federation.Switched || w.newAnchorsAreReached())
					}, then)
				})
			})
		})
	}
}

// callOff takes back every addresses_at. A move that a retirement needs goes on.
func (w *world) callOff(then func()) {
	wish := w.topology.Clone()
	for i := range wish.Cores {
		wish.Cores[i].AddressesAt = nil
	}
	w.publish(wish)
	if w.topology.CallsOffAnchorMoves() {
		w.mark("a move of anchors is called off")
		next, _ := w.topology.NextMoveStep()
		w.publish(next)
	}
	w.whenAnchorsMayStep(then)
}

func (w *world) newAnchorsAreReached() bool {
	return !slices.ContainsFunc(w.allShards(), func(shard session.ShardID) bool {
		leader := w.statusOfLeader(shard)
		return leader == nil || leader.Reanchoring.Unreached != 0 || slices.ContainsFunc(w.gateways, func(g *gatewayNode) bool {
			return g.gateway != nil && slices.Contains(leader.Reanchoring.UnheardGateways, g.id)
		})
	})
}

// poll calls then once a condition holds, which it tests as often as `baton apply` would.
func (w *world) poll(holds func() bool, then func()) {
	w.every(applyPollsEvery, func() bool {
		done := holds()
		if done {
			then()
		}
		return !done
	})
}

// noteCarriers notes the shards on a subscriber's path, from when a core serves it at an address.
func (w *world) noteCarriers(s *subscriber, serving session.ShardID, a session.Address) {
	s.carriedBy[serving], s.carriedBy[w.topology.AnchorOf(a)], s.anchoredAddress = true, true, a
	if w.topology.Reanchoring() == federation.Switched {
		s.carriedBy[w.topology.SecondAnchorOf(a)] = true
	}
}
