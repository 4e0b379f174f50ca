package replica

import (
	"time"

	"baton/internal/base/mono"
)

// Purger is a Machine that can have something on the disk which must not stay, such as a secret that it has erased.
// That goes only with the next snapshot, so the replica soon takes one.
type Purger interface {
	// WantsPurge reports whether there has been any such thing since the last call.
	WantsPurge() bool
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
	purger, purges := r.machine.(Purger)
	if purges && purger.WantsPurge() && p.at == 0 {
		wait := purgeWait + time.Duration(r.writer.snapshotBytes)*purgeWaitPerByte
		p.at = now.Add(wait + wait*time.Duration(r.cfg.Index)/time.Duration(2*r.cfg.Count)) // so that replicas take turns
	}
	p.due = p.at != 0 && now >= p.at
	if p.at == 0 || p.due {
		return mono.Never
	}
	return p.at
}
