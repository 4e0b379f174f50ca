package replica

import (
	"time"

	"baton/internal/base/mono"
)

// Eraser is a Machine that has secrets. One that it has erased stays on the disk until the next snapshot, so the replica soon takes one.
type Eraser interface {
	// Erased reports whether it has erased any since the last call.
	Erased() bool
}

// A larger snapshot waits longer, so that any number of erasures take a small part of a replica's time.
const (
	purgeWait        = 5 * time.Second
	purgeWaitPerByte = 10 * time.Microsecond
)

// purge is the snapshot that is owed for an erasure. A restart applies the log again, and so owes it again.
type purge struct {
	at  mono.Time // zero if none is owed
	due bool
}

func (r *Replica) runPurge(now mono.Time) (next mono.Time) {
	p := &r.writer.purge
	eraser, hasSecrets := r.machine.(Eraser)
	if hasSecrets && eraser.Erased() && p.at == 0 {
		wait := purgeWait + time.Duration(r.writer.snapshotBytes)*purgeWaitPerByte
		p.at = now.Add(wait + wait*time.Duration(r.cfg.Index)/time.Duration(2*r.cfg.Count)) // so that replicas take turns
	}
	p.due = p.at != 0 && now >= p.at
	if p.at == 0 || p.due {
		return mono.Never
	}
	return p.at
}
