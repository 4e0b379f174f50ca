package session

import (
	"math/bits"
	"time"
)

// Leg says which of a voice packet's two copies this is. Leg 0 takes the best
// route, as data does. Leg 1 takes one that shares as little with it as can be.
type Leg uint8

// Legs is how many legs a call has.
const Legs = 2

// Replicas names the replica of one shard that each leg uses. The zero Replicas is not known.
type Replicas uint8

const (
	replicasKnown = 1 << 7
	replicaBits   = 3
)

// NewReplicas names two replicas, which are the same only in a shard of one.
func NewReplicas(first, second int) Replicas {
	return Replicas(replicasKnown | first | second<<replicaBits)
}

// Replicas returns the replicas, of a shard of n, that carry the address's packets while all are well.
// Every hop picks alike, so frames share datagrams.
func (a Address) Replicas(n int) Replicas {
	first := int(uint32(a) % uint32(n))
	if first == n-1 {
		return NewReplicas(first, 0)
	}
	return NewReplicas(first, first+1)
}

// ReplicaSet has a bit for each of some replicas of one shard.
type ReplicaSet uint8

// Has reports whether a replica is in the set.
func (s ReplicaSet) Has(replica int) bool { return s>>replica&1 != 0 }

// ReplicasAmong is Replicas for a shard of which only some are up. The first legs of one that is down are shared evenly,
// since a busy node drops second legs. With only one up, the second leg stays on another.
func (a Address) ReplicasAmong(n int, up ReplicaSet) Replicas {
	legs := a.Replicas(n)
	nextUp := func(after int) int {
		for step := 1; step < n; step++ {
			if up.Has((after + step) % n) {
				return (after + step) % n
			}
		}
		return after
	}
	if up == 0 {
		return legs
	}
	if first := legs.Of(0); !up.Has(first) {
		for range 1 + uint32(a)/uint32(n)%uint32(bits.OnesCount8(uint8(up))) {
			first = nextUp(first)
		}
		legs = legs.With(0, first)
	}
	if second := nextUp(legs.Of(0)); !up.Has(legs.Of(1)) && second != legs.Of(0) {
		legs = legs.With(1, second)
	}
	return legs
}

// Of returns the replica of a leg.
func (r Replicas) Of(leg Leg) int { return int(r>>(replicaBits*leg)) & (1<<replicaBits - 1) }

// Has reports whether either leg uses that replica.
func (r Replicas) Has(replica int) bool { return r.Of(0) == replica || r.Of(1) == replica }

// Within reports whether r is known, and names replicas that a shard of n has.
func (r Replicas) Within(n int) bool { return r&replicasKnown != 0 && r.Of(0) < n && r.Of(1) < n }

// With moves a leg to another replica. If the other leg was there, the two change places.
func (r Replicas) With(leg Leg, replica int) Replicas {
	pair := [Legs]int{r.Of(0), r.Of(1)}
	if pair[1-leg] == replica {
		pair[1-leg] = pair[leg]
	}
	pair[leg] = replica
	return NewReplicas(pair[0], pair[1])
}

// FirstLegs is the lowest rank of a call's first leg. Data and second legs rank below it.
const FirstLegs = 48

// NeverShed is the rank of a frame that is carried however full its link or its node is.
const NeverShed = 120

// Carriage says which datagrams a frame may share, and how soon it is shed.
type Carriage struct {
	Route Leg
	Voice bool
	Rank  uint8 // the lowest go first: see package triage
	Copy  bool  // it is for the target of its call's handover
}

// KeepsStalling reports whether a call should leave a replica that has lately been so late: enough of its siblings to carry both
// legs have been less late, by more than patience. sibling gives the lateness of each of the shard's replicas, and whether it is usable.
func KeepsStalling(lateness, patience time.Duration, replicas int, sibling func(replica int) (time.Duration, bool)) bool {
	limit, steadier := lateness-patience, 0
	if limit <= 0 {
		return false
	}
	for replica := range replicas {
		if late, usable := sibling(replica); usable && late < limit {
			steadier++
		}
	}
	return steadier >= Legs
}
