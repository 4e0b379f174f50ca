package home

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

// recentTransfers is how many of a session's owners its home remembers, the present one included.
const recentTransfers = 4

// noteFormerShard precedes a change of owner.
func (l *liveSession) noteFormerShard() {
	copy(l.formerShards[:], l.formerShards[1:])
	l.formerShards[len(l.formerShards)-1] = uint8(l.owner.Index())
}

// placeOfEpoch returns where an owner's epoch is among a session's recent transfers, or -1. A nil session has none.
func (l *liveSession) placeOfEpoch(e session.EpochBits) int {
	if l == nil {
		return -1
	}
	return slices.IndexFunc(l.recent[:], func(t admin.Transfer) bool { return t.To != 0 && session.EpochBits(t.Epoch) == e })
}

// readEarlier turns a phone's word of where a count stood when it left an epoch into that reading, and a source that books it to the
// epoch's owner, no later than the next took over. An epoch that is not among the recent ones is taken for the reporter's.
// Any other count is returned as it is.
func (bk *books) readEarlier(n session.Count, by billing.Source) (session.Count, billing.Source) {
	if !n.Kind.IsEarlier() || !bk.AtLevel(level.V4) {
		return n, by
	}
	reading, left := n.Earlier()
	l := bk.sessions.Get(n.Session)
	if l == nil {
		return reading, by
	}
	i := l.placeOfEpoch(left)
	switch {
	case i == len(l.formerShards): // the counts have overtaken the news of the handover
		by.Carrier = l.ownership()
	case i >= 0:
		by.Carrier = billing.Ownership{Shard: l.recent[i].To.Shard(int(l.formerShards[i])), Epoch: l.recent[i].Epoch}
		by.UnixMs = min(by.UnixMs, l.recent[i+1].UnixMs)
		by.UntilUnixMs = min(by.UntilUnixMs, l.recent[i+1].UnixMs)
		by.SinceUnixMs = min(by.SinceUnixMs, by.UnixMs)
	}
	return reading, by
}
