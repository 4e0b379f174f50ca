package shard

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/protocol/stream"
)

// A log entry costs a shard about a millisecond of processor time, and a command in it a few microseconds. Each move of a UE is an
// urgent command at three shards, so a storm would keep them all writing. But no call is silent while those commands wait: the source
// serves on during a preparation, and the target serves before it logs. They are routine. One that comes alone is logged at once, and
// a storm's are gathered. What they add to streams is then not urgent to its receivers either.

// routineEvery is how often routine commands are logged at most. It is what each step of a storm's preparations may wait.
const routineEvery = 40 * time.Millisecond

// isRoutine must be asked before the command is applied.
func (s *Shard) isRoutine(command wire.Coder) bool {
	switch c := command.(type) {
	case *home.GiveSecret:
		return s.machine.home.Mobility.PreparesHandover(c)
	case *serving.Renounced:
		return s.cfg.Topology.HasEdgeAt(c.Radio)
	case *inbound:
		return !c.batch.Urgent
	}
	return false
}

// gather has the open entry, which holds a routine command, written in its turn.
func (l *lead) gather() {
	due := l.loggedAt.Add(routineEvery)
	if due > l.s.now {
		l.gathersUntil = due.Add(2 * routineEvery)
	}
	l.dueAt = min(l.dueAt, due)
}

// relax takes the urgency off a batch that has it only from a storm's routine.
func (l *lead) relax(o *stream.Outbox, b *stream.Batch) {
	b.Urgent = b.Urgent && (l.s.now >= l.gathersUntil || o.Presses(b.From))
}
