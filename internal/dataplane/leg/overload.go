package leg

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Triage reports whether this node is to drop a frame that has waited so long for it, and why. It notes that in Turn.
func (l *Links) Triage(f *frame.Frame, waited time.Duration) (cause stats.Counter, shed bool) {
	switch {
	case l.Level.Sheds(&f.Packet, f.Leg):
		l.Turn.Shed++
		return stats.Shed(triage.RankOf(&f.Packet, f.Leg)), true
	case triage.Late(&f.Packet, f.Leg, waited):
		l.Turn.Late++
		return stats.Late, true
	}
	return 0, false
}

// Drops is Triage, and counts what it drops.
func (l *Links) Drops(f *frame.Frame, waited time.Duration) bool {
	if f.Packet.Class == frame.Data {
		l.Turn.DataBytes += len(f.Packet.Bytes)
	}
	if l.Level == 0 && waited <= triage.Prompt {
		return false
	}
	cause, shed := l.Triage(f, waited)
	if shed {
		l.Counts.Add(cause)
	}
	return shed
}

// InTransit counts a frame to or from an address, which this node passes on as an anchor or a gateway. It reports false if the
// address's serving shard must be told, by a Full note from frame.AnyFarEnd, that a new call does not fit.
func (l *Links) InTransit(a session.Address, f *frame.Frame) bool {
	return f.Leg != 0 || f.Packet.Class != frame.Voice || f.Packet.Note() || l.Transit.Pass(l.Now, a, &f.Packet)
}

// Drop counts a packet that this node drops unread, for its wait, or for the node's own level.
func (l *Links) Drop(cause stats.Counter) {
	l.Counts.Add(cause)
	if cause == stats.Late {
		l.Turn.Late, l.Turn.Unread = l.Turn.Late+1, l.Turn.Unread+1
	} else {
		l.Turn.Shed++
	}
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
