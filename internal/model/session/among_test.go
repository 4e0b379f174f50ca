package session

import "testing"

func TestSurvivorsShareTheFirstLegsEvenly(t *testing.T) {
	const addresses = 1260
	for _, n := range []int{3, 5, 7} {
		for down := range n {
			up, first := ReplicaSet(1<<n-1)&^(1<<down), make([]int, n)
			for a := range Address(addresses) {
				legs, usual := a.ReplicasAmong(n, up), a.Replicas(n)
				if legs.Has(down) || legs.Of(0) == legs.Of(1) || !usual.Has(down) && legs != usual {
					t.Fatalf("with %d of %d down, address %d uses %d and %d", down, n, a, legs.Of(0), legs.Of(1))
				}
				first[legs.Of(0)]++
			}
			for replica, legs := range first {
				if replica != down && legs != addresses/(n-1) {
					t.Errorf("with %d of %d down, the first legs are %v", down, n, first)
				}
			}
		}
	}
}

func TestTheOnlyReplicaThatIsUpHasEveryFirstLeg(t *testing.T) {
	for a := range Address(9) {
		if legs := a.ReplicasAmong(3, 1<<2); legs.Of(0) != 2 || legs.Of(1) == 2 {
			t.Errorf("address %d uses %d and %d", a, legs.Of(0), legs.Of(1))
		}
	}
}
