package shard

import (
	"fmt"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 220. The control loop takes a turn at each pause, as the leader does here.
func TestASnapshotOfManySubscribersIsTakenInSteps(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	home := w.nodes[0]
	home.provisionMany(300_000)
	whole, steps := home.Snapshot(), 1
	stepped := replicated{home.Shard}.Snapshot(func() {
		steps++
		home.lead.tick()
		home.lead.flush()
		home.Status()
	})
	if bytes := stepped[0].Len(); bytes/steps > snapshotStepBytes {
		t.Errorf("%d bytes were written in %d steps", bytes, steps)
	}
	if !sameState(whole, stepped) {
		t.Error("the pauses changed the snapshot")
	}
}

// Bug 301. A turn of a busy loop takes 20 ms, and a home may have 2 million subscribers. A bar must then wait for under a second.
func TestABarWaitsForFewTurnsBehindASnapshot(t *testing.T) {
	const subscribers, mostTurns = 300_000, 50
	w := newWorld(t, 1, oneOnGround)
	home := w.nodes[0]
	home.provisionMany(subscribers)
	imsi := session.IMSI([]byte("001010000000007"))
	bar := func() (turns int) {
		began := w.now
		w.ask(home, home.id.Shard(), admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: imsi, Action: admin.Bar}}})
		return int(w.now.Sub(began) / step)
	}
	usual, longest := bar(), 0
	for range 500_000 { // enough log for a snapshot
		home.lead.add(&pass{home: home.id.Shard()}, false)
	}
	for bars := 0; home.Status().Counters["replica_snapshots_taken"] == 0; bars++ {
		if longest = max(longest, bar()); bars > 100 {
			t.Fatal("no snapshot is taken")
		}
	}
	if turns := (longest - usual) * 2_000_000 / subscribers; turns > mostTurns {
		t.Errorf("a bar took %d turns in place of %d, which is %d more for 2 million subscribers", longest, usual, turns)
	}
}

func (m *member) provisionMany(count int) {
	for i := range count {
		sub := admin.Subscriber{IMSI: session.IMSI(fmt.Appendf(nil, "00101%010d", i)), K: [16]byte{1}, OPc: [16]byte{2}}
		if result := m.machine.home.Provisioning.Provision(&sub, 0); result.Outcome != admin.Created {
			m.w.t.Fatalf("%+v", result)
		}
	}
}
