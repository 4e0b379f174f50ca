package replica

import "iter"

// A state of millions of subscribers takes longer to encode than followers wait for a heartbeat. So a snapshot is taken a
// step at each Flush, and the replica goes on voting, storing, committing and granting leases between the steps.
// It applies nothing meanwhile, which keeps the state still without a copy of it.

// taking is a snapshot that the Machine has begun. It runs as a coroutine, and so only inside step and stop.
type taking struct {
	Snapshot
	step func() (_ struct{}, paused bool)
	stop func()
}

// runSnapshot takes a step if the disk or a peer needs a snapshot, and hands a finished one to all that do.
func (r *Replica) runSnapshot() {
	if r.taking == nil {
		if r.err != nil || !r.snapshotNeeded() {
			return
		}
		r.beginSnapshot()
	}
	if _, paused := r.taking.step(); paused {
		return
	}
	s := r.taking.Snapshot
	r.taking = nil
	if r.diskNeedsSnapshot() {
		r.writer.writeSnapshot(&s)
		r.counts.snapshotsTaken++
	}
	for i := range r.peers {
		if u := &r.peers[i].upload; u.needsSnapshot() {
			u.begin(&s, r.batchBytes())
			r.counts.snapshotsSent++
		}
	}
}

func (r *Replica) snapshotNeeded() bool {
	for i := range r.peers {
		if r.peers[i].upload.needsSnapshot() {
			return true
		}
	}
	return r.diskNeedsSnapshot()
}

func (r *Replica) beginSnapshot() {
	t := &taking{Snapshot: Snapshot{Position: r.applied}}
	t.step, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		wanted := true
		t.Chunks = r.machine.Snapshot(func() { wanted = wanted && yield(struct{}{}) })
	})
	r.taking = t
}

// abandonSnapshot lets the Machine finish without a pause, and discards the result.
func (r *Replica) abandonSnapshot() {
	if r.taking != nil {
		r.taking.stop()
		r.taking = nil
	}
}
