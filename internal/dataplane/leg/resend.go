package leg

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A call may have one replica for both its legs. What is sent there between that one's failure and the verdict on it is lost.
// A steady call outlives that, but in a pause of speech one lost frame is a silence of 320 ms. So a node keeps such frames, and
// sends each call's newest to another replica. A phone takes a frame once, however many copies come.

// KeepCopy follows the sending of a frame for a phone to a serving replica.
func (l *Links) KeepCopy(to session.NodeID, f *frame.Frame) {
	if to != 0 && to != l.Self {
		l.kept.KeepFor = session.InCallFor // by then its call has had another
		l.kept.Keep(l.Now, f, [session.Legs]session.NodeID{to})
	}
}

// Resend follows a change in which nodes are usable, and reports whether it has sent anything.
func (l *Links) Resend() (sent bool) {
	type lost struct {
		shard session.ShardID
		frame []byte
	}
	var all []lost
	for kept, b := range l.kept.All(l.Now) {
		if to := kept.By[0]; to != 0 && !l.Usable(to) {
			all, kept.By[0] = append(all, lost{to.Shard(), slices.Clone(b)}), 0 // a frame for this node may be kept in turn
		}
	}
	mended := map[session.Address]bool{}
	for _, c := range slices.Backward(all) {
		var f frame.Frame
		if !f.Parse(c.frame) || mended[f.Packet.Destination] {
			continue
		}
		mended[f.Packet.Destination] = true
		if to := l.Pick(c.shard, f.Packet.Destination, 0, f.Leg); l.Usable(to) {
			sent = l.Send(to, &f) || sent
		}
	}
	return sent
}
