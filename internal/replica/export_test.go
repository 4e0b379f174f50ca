package replica

import "baton/internal/base/mono"

// TrustDisk skips recovery, as flaw.Recovery does.
func (r *Replica) TrustDisk(now mono.Time) { r.startRaft(now) }

// MemoryLogBytes returns the size of the log in memory.
func (r *Replica) MemoryLogBytes() int { return r.log.bytesAfter(r.log.base.Index) }

// RaftType names the Raft message in msg. It is "Pulse" for a pulse without
// one, and empty for everything outside Raft and leases.
func RaftType(msg []byte) string {
	e, _ := decode(msg)
	p, ok := e.body.(*pulse)
	switch {
	case !ok:
		return ""
	case p.raft == nil:
		return "Pulse"
	}
	return p.raft.GetType().String()
}
