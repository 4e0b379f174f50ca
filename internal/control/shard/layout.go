package shard

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/replica"
)

// The federation file reaches each replica in its own time, so no state machine reads the layout there. A leader logs each version that
// it finds in its file. Packet paths do go by the file, so a replica does not renew its forwarding lease while that is behind its log.
// One lease after a version has settled, it is therefore in force: every replica that can forward has it. `baton apply` waits for that
// before it takes the next step. spec/layout.pml is the model.

// setLayout logs a shard's part of one version.
type setLayout struct {
	version uint64
	closed  bool
	home    federation.HomeLayout // a plane has only its Issuers
}

func (m *setLayout) Code(c *wire.Codec) {
	wire.Int(c, &m.version)
	c.Bool(&m.closed)
	m.home.Code(c)
}

// setLayout passes over an earlier version, since a leader's own file may be behind.
func (m *machine) setLayout(c *setLayout) {
	if c.version <= m.layout {
		return
	}
	if m.home == nil || m.home.SetLayout(c.home) {
		m.layout = c.version
		m.serving.Closed = c.closed
		m.serving.SetIssuers(c.home.Issuers)
	}
}

// layoutWatch is a leader's view of the layout.
type layoutWatch struct {
	proposed  uint64
	logged    uint64    // the version that the rest is about
	index     uint64    // that is in the log at or before this
	inForceAt mono.Time // zero until that has settled
}

// tendLayout logs the version of the leader's file, and times the last one that was logged.
func (l *lead) tendLayout() {
	s, w, t := l.s, &l.layout, l.s.cfg.Topology
	if t.LayoutVersion() > max(w.proposed, s.machine.layout) && s.mayLogAt(level.V4) {
		command := &setLayout{version: t.LayoutVersion(), closed: t.Closed(s.cfg.Self.Shard())}
		if s.ground {
			command.home = t.HomeLayout(s.cfg.Self.Shard())
		}
		command.home.Issuers = t.Issuers()
		w.proposed = command.version
		l.add(command, true)
	}
	if w.logged != s.machine.layout {
		w.logged, w.index, w.inForceAt = s.machine.layout, s.status.Applied, 0
	}
	if w.inForceAt == 0 && s.status.Settled >= w.index {
		w.inForceAt = s.now.Add(replica.ForwardLease + tickEvery) // the tick covers the drift of the replicas' clocks
	}
}

// layoutInForce returns the version that is in force at this shard, or zero if this replica does not know.
func (s *Shard) layoutInForce() uint64 {
	if s.lead == nil || s.lead.layout.inForceAt == 0 || s.now < s.lead.layout.inForceAt {
		return 0
	}
	return min(s.lead.layout.logged, s.cfg.Topology.LayoutVersion())
}

// lacksLayout reports whether this replica's file is behind its log.
func (s *Shard) lacksLayout() bool { return s.cfg.Topology.LayoutVersion() < s.machine.layout }
