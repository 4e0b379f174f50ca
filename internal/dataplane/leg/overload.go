package leg

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Triage reports whether this node is to drop a frame that has waited so long for it, and why.
func (l *Links) Triage(f *frame.Frame, waited time.Duration) (cause stats.Counter, shed bool) {
	switch {
	case l.Level.Sheds(&f.Packet, f.Leg):
		return stats.Shed(triage.RankOf(&f.Packet, f.Leg)), true
	case triage.Late(&f.Packet, f.Leg, waited):
		return stats.Late, true
	}
	return 0, false
}

// levelOf returns the level of a node, as it last said.
func (l *Links) levelOf(id session.NodeID) triage.Level {
	if id == l.Self {
		return l.Level
	}
	return triage.Level(l.Mesh.Level(id))
}

// Refuses follows a frame that Send has shed, and reports whether to tell its origin that the call is refused.
// other is the node that gets the second copy. While that has room, the call goes on by one leg.
func (l *Links) Refuses(other session.NodeID, f *frame.Frame) bool {
	return f.Leg == 0 && triage.WorthRefusing(&f.Packet) && (!l.Usable(other) || l.levelOf(other).Sheds(&f.Packet, 1))
}

// Passes reports whether a frame that has waited so long is neither dropped here nor shed by the node that it is for, and that node is usable.
func (l *Links) Passes(to session.NodeID, f *frame.Frame, waited time.Duration) bool {
	_, shed := l.Triage(f, waited)
	return !shed && l.Usable(to) && !l.levelOf(to).Sheds(&f.Packet, f.Leg)
}
