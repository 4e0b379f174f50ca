package mesh

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// branched is two nodes in touch, the first of which has four branches.
type branched struct {
	*network
	a, b     *node
	branches []*Branch
	sliced   [][]byte // all that the branches have sent
	arrived  int
}

func newBranched(t *testing.T) *branched {
	n := newNetwork(t, 1, 1, 1)
	x := &branched{network: n, a: n.node(n.planes[0], 0), b: n.node(n.grounds[0], 0)}
	x.b.SetSpread(session.Slices)
	for range session.Slices {
		x.branches = append(x.branches, must(x.a.Branch(simSocket{x.a}, simHandler{x.a}))(t))
	}
	x.b.onFrame = func(_ session.NodeID, frame []byte) { x.arrived += min(len(frame), 1) }
	n.tap = func(_, _ session.NodeID, data []byte) {
		if kindOf(data) == kindSliced {
			x.sliced = append(x.sliced, slices.Clone(data))
		}
	}
	x.a.warm(x.b.id.Core())
	n.run(time.Second)
	return x
}

// round has every branch send a frame for every slice.
func (x *branched) round() (sent int) {
	for _, branch := range x.branches {
		for slice := range session.Slice(session.Slices) {
			branch.Carry(x.now, x.b.id, session.Carriage{Slice: slice, Voice: true}, 80)
			sent++
		}
		x.a.Run(x.now, branch.Flush(x.now))
	}
	x.a.wakeAt(x.now)
	x.run(2 * ms)
	return sent
}

func TestBranchesRepeatNoNonceAndLoseNothingToARenewal(t *testing.T) {
	x, sent := newBranched(t), 0
	for i := range 600 {
		if i%200 == 100 {
			x.a.peer(x.b.id).current.branched.sent[1+i/200].count = renewAfter/maxBranches - 1
		}
		sent += x.round()
	}
	x.run(time.Second)
	used, keys := map[string]bool{}, map[string]bool{}
	for _, data := range x.sliced {
		used[string(data[6:sealedHeader])], keys[string(data[6:linkHeader])] = true, true
	}
	if len(used) != len(x.sliced) || len(keys) != 4 || x.arrived != sent {
		t.Errorf("%d datagrams had %d nonces under %d keys, and %d of %d frames arrived", len(x.sliced), len(used), len(keys), x.arrived, sent)
	}
}

func TestASlicedDatagramIsTakenOnceAndForNoOtherSlice(t *testing.T) {
	x := newBranched(t)
	sent := x.round()
	x.run(100 * ms)
	for _, data := range x.sliced {
		for slot := range udp.Slot(1 + session.Slices) {
			again := slices.Clone(data)
			again[1] = udp.Handling(udp.MarkVoice, slot) | kindSliced
			x.b.Receive(x.now, udp.Datagram{Data: again})
		}
	}
	if x.arrived != sent || len(x.sliced) != sent {
		t.Errorf("%d frames in %d datagrams arrived %d times", sent, len(x.sliced), x.arrived)
	}
}

func TestEscortsFindAPeerSilentAsSoonAsFramesWould(t *testing.T) {
	x := newBranched(t)
	for range 100 {
		x.round()
	}
	x.b.kill()
	killedAt := x.now
	for x.branches[0].Usable(x.now, x.b.id) && x.now.Sub(killedAt) < time.Second {
		x.round()
	}
	if took := x.now.Sub(killedAt); took > 100*ms {
		t.Errorf("it took %v", took)
	}
}
