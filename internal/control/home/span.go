package home

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

// A count is dated by the core that first saves it. That may be long after its bytes were carried, if the phone was out of cover
// or its last core is cut off. So a record gives the span in which they were, as narrowly as the home knows it. No credit depends on that.

// noteCounted follows a shard's counts. Its stream is in order, so the home has all that it had saved by their date.
func (bk *books) noteCounted(from session.ShardID, unixMs int64) {
	if h := bk.feeds.holderOf[from]; h != nil && bk.AtLevel(level.V6) {
		h.countedUnixMs = max(h.countedUnixMs, min(unixMs, bk.unixMs))
	}
}

// spanOf precedes the merging of a count that a core has dated, and adds to its source when the bytes of its rise may have been carried.
func (bk *books) spanOf(t *billing.Tab, n session.Count, by billing.Source) billing.Source {
	if !bk.AtLevel(level.V6) {
		return by
	}
	readingMs := session.PhoneCountTakes.Milliseconds()
	by.UntilUnixMs = min(by.UnixMs+readingMs, bk.unixMs)
	if since := bk.unheardSince(t, n); since != 0 && since < by.UnixMs-readingMs {
		by.SinceUnixMs = since
	} else if (n.Kind.IsEarlier() || by.Epoch == lateEpoch) && bk.AtLevel(level.V7) {
		by.SinceUnixMs = bk.readingBegan(t, n, by)
	}
	if by.SinceUnixMs != 0 && bk.AtLevel(level.V7) {
		by.SinceUnixMs = min(max(by.SinceUnixMs, bk.sessionBegan(t)), by.UnixMs)
	}
	return by
}

// readingBegan is for a count that the phone has taken away from the core that carried its bytes. That core had dated them,
// but this may have overtaken its reading. It returns the earliest time at which that reading can have begun.
func (bk *books) readingBegan(t *billing.Tab, n session.Count, by billing.Source) int64 {
	leftUnixMs, cameUnixMs := by.UnixMs, int64(0)
	if n.Kind.IsEarlier() {
		var left session.EpochBits
		n, left = n.Earlier()
		l := bk.sessions.Get(n.Session)
		if i := l.placeOfEpoch(left); i >= 0 {
			cameUnixMs = l.recent[i].UnixMs
			if i+1 < len(l.recent) {
				leftUnixMs = min(leftUnixMs, l.recent[i+1].UnixMs)
			}
		}
	}
	return max(leftUnixMs-session.PhoneCountTakes.Milliseconds(), cameUnixMs, t.RoseUnixMs(n.Kind))
}

// sessionBegan returns a time before which a session has carried nothing.
func (bk *books) sessionBegan(t *billing.Tab) int64 {
	if l := bk.sessions.Get(t.Session); l != nil {
		if i := slices.IndexFunc(l.recent[:], func(r admin.Transfer) bool { return r.How == admin.ByAttach }); i >= 0 {
			return l.recent[i].UnixMs
		}
	}
	if sub := bk.subscribers.at(Row(t.Row)); t.Ownership.Epoch >= sub.holder.FirstEpoch {
		return sub.holder.CreatedUnixMs
	}
	return 0
}

// noteFigure merges what a replica says that a phone has not reported.
func (bk *books) noteFigure(t *billing.Tab, n session.Count, by billing.Source) {
	first := n.Kind == session.Unreported && bk.AtLevel(level.V6) && t.Unreported() == 0
	t.NoteUnreported(n, by)
	if first && t.Unreported() > 0 {
		t.DateUnreported(by.UnixMs)
	}
	if n.Kind == session.Unconfirmed && bk.subscribers.at(Row(t.Row)).prepaid && bk.AtLevel(level.V7) {
		t.NoteOpen(bk.agreedUnixMs)
	}
}

// beforeSilence returns the part of a count that a phone may have taken before it fell silent, if that was longer ago than a reading
// takes. Its replicas have said how much that is at most, and when. The rest keeps its own date.
func (bk *books) beforeSilence(t *billing.Tab, n session.Count, by billing.Source) (session.Count, billing.Source, bool) {
	if !bk.AtLevel(level.V6) {
		return n, by, false
	}
	part, saidUnixMs := t.UnreportedPart(n)
	var roseUnixMs int64
	if n.Kind == session.Received { // the uplink's date may be another receiver's
		roseUnixMs = t.RoseUnixMs(n.Kind)
	}
	readingMs := session.PhoneCountTakes.Milliseconds()
	by.SinceUnixMs = max(roseUnixMs, saidUnixMs-readingMs)
	return part, by, saidUnixMs != 0 && max(roseUnixMs, saidUnixMs) < by.UnixMs-readingMs
}

// unheardSince returns the time from which a count may have bytes that its own core has not dated, or zero.
func (bk *books) unheardSince(t *billing.Tab, n session.Count) (unixMs int64) {
	if !n.Kind.IsEarlier() {
		return 0
	}
	reading, left := n.Earlier()
	l := bk.sessions.Get(n.Session)
	i := l.placeOfEpoch(left)
	if i < 0 || i+1 == len(l.recent) || l.recent[i+1].How == admin.ByHandover { // a source that gives a ticket has saved its counts
		return 0
	}
	unixMs = max(l.recent[i].UnixMs, t.RoseUnixMs(reading.Kind))
	if h := bk.feeds.holderOf[l.recent[i].To.Shard(int(l.formerShards[i]))]; h != nil {
		unixMs = max(unixMs, h.countedUnixMs-session.PhoneCountTakes.Milliseconds())
	}
	return unixMs
}
