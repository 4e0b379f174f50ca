package servingpath

import (
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// parted begins a call whose other end is at another core. speak sends a frame, and reports whether it took the shortcut.
func parted(r *rig) (speak func() bool) {
	h, to := r.hold(0, session.Serving), pathtest.Address(1)
	h.send(to, frame.Voice)
	r.Found(there, &frame.Frame{Kind: frame.Found, Origin: frame.Origin{ID: uint64(h.ID)}, Address: to, Target: there})
	return func() bool {
		r.wait(20 * time.Millisecond)
		return slices.Contains(shardsOf(h.send(to, frame.Voice)), there)
	}
}

func TestAPlaceThatDoesNotAnswerIsTriedSeldom(t *testing.T) {
	speak, tries := parted(newRig(0)), make([]int, 3)
	for i := range 3 * 400 {
		if speak() {
			tries[i/400]++
		}
	}
	if tries[0] < 15 || tries[1] == 0 || tries[1]+tries[2] > 6 {
		t.Errorf("in each 8 s, %v frames took the shortcut", tries)
	}
}

func TestThereIsNoShortcutBetweenGroundCores(t *testing.T) {
	r, ground := newRig(0), federationtest.Core{Kind: federation.Ground, Shards: 2, Replicas: 3}
	r.links.Topology = pathtest.Index(federationtest.File(65000, ground, ground, ground))
	if parted(r)() {
		t.Error("a frame took one")
	}
}
