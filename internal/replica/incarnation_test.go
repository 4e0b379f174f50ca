package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

func (w *world) processes() []*node {
	if w.ghost == nil {
		return w.nodes
	}
	return append(slices.Clip(w.nodes), w.ghost)
}

// move starts a replica's next incarnation on an empty disk, and leaves its process running.
func (w *world) move(index int) *node {
	if w.ghost != nil && w.ghost.replica != nil {
		w.ghost.kill()
	}
	w.ghost = w.nodes[index]
	n := &node{w: w, index: index, incarnation: w.ghost.incarnation + 1, diskDelay: ms, offset: w.upTo(time.Hour)}
	w.nodes[index] = n
	n.replaceDisk(new(memdisk.Disk))
	n.start(false)
	return n
}

// In each case the old process can reach replica 1 alone, and the new one replica 2. The world checks that no entry is lost.
func TestAProcessThatAMoveLeftBehindNeverVotesAgain(t *testing.T) {
	for name, befall := range map[string]func(w *world, old *memdisk.Disk){
		"nothing":     func(*world, *memdisk.Disk) {},
		"an old disk": func(w *world, old *memdisk.Disk) { w.restart(1, old) },
		"a new disk":  func(w *world, _ *memdisk.Disk) { w.restart(1, new(memdisk.Disk)) },
		"both restart": func(w *world, _ *memdisk.Disk) {
			w.restart(1, nil)
			w.restart(2, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			w.load(20*ms, 8, time.Hour)
			old := w.nodes[1].disk.Clone()
			w.move(0)
			w.within(t, 10*time.Second, "take the new incarnation in", w.healthy)
			w.haunted = 0b010
			befall(w, old)
			w.run(time.Second)
			w.cut[1][2], w.cut[2][1] = true, true
			w.run(time.Minute)
			if w.ghost.replica != nil {
				t.Errorf("the old process runs on, with %+v", w.ghost.status())
			}
			w.haunted = 0
			w.isolate(1, false)
			w.within(t, time.Minute, "go on", w.committing())
			w.within(t, 10*time.Second, "heal", w.healthy)
		})
	}
}

// restart keeps the disk if it is given none.
func (w *world) restart(index int, disk *memdisk.Disk) {
	n := w.nodes[index]
	if n.kill(); disk != nil {
		n.replaceDisk(disk)
	}
	n.start(false)
}

func TestAPartnerDoesNotVouchForANewIncarnation(t *testing.T) {
	w, leader, follower := paired(t, 2, (*node).cutOff)
	w.haunted = 0b100
	w.isolate(2, false)
	w.cut[2][leader.index], w.cut[leader.index][2] = true, true
	n := w.move(follower.index)
	w.within(t, 2*replica.PairLease, "go on with the old process and the third", w.committing())
	w.run(replica.PairLease)
	if !n.status().Suspect {
		t.Fatalf("it has recovered beside its old process\n%s", w)
	}
	w.haunted = 0
	w.isolate(2, false)
	w.within(t, 2*replica.PairLease, "recover", n.forwards)
}

func TestADiskRefusesAnEarlierIncarnation(t *testing.T) {
	w := running(t, 3)
	n := w.move(2)
	w.within(t, time.Second, "recover", n.forwards)
	_, err := replica.New(0, replica.Config{Index: 2, Count: 3}, n.disk.Saved(), nil, nil, nil)
	if err == nil || !strings.Contains(err.Error(), "has moved this node") {
		t.Errorf("got %v", err)
	}
}

// injectWithMoves also moves replicas, and changes which peers reach the process that was left behind.
func (f *faults) injectWithMoves() {
	switch index := f.rand.IntN(len(f.nodes)); f.rand.IntN(12) {
	case 0:
		if !slices.ContainsFunc(f.nodes, func(n *node) bool { return n.damaged || n.replica == nil }) {
			f.old[index], f.haunted = nil, replica.Voters(f.rand.Uint32())
			f.move(index)
		}
	case 1, 2:
		f.haunted = replica.Voters(f.rand.Uint32())
	case 3:
		f.haunted = 0
	case 4:
		f.injectIntoPair()
	default:
		f.inject()
	}
}

func TestChaosWithMoves(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if w := endure(newWorld(seed, []int{3, 3, 3, 5}[seed%4]), false, 3*chaosFor, (*faults).injectWithMoves); w.violation != nil {
				t.Errorf("%v\nreplay with -run TestChaosWithMoves -seed %d -seeds 8", w.violation, seed)
			}
		})
	}
}
