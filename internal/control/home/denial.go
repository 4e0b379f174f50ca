package home

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/billing"
)

// Downlink is billed on the phone's word alone, and a core cannot tell a lie from a bad radio. So the home compares that
// word with what the replicas have sent. A phone that denies too much of it is sent less, and the operator is told.
// A standard UE can deny nothing: its edge counts for it.

const (
	// A phone may deny freeDenial, and one byte more for every deniedOneIn that it has taken.
	freeDenial  = 16 << 20
	deniedOneIn = 4
	// SlowedBitsPerS is the rate of a phone's data from then on, until it is back at half of freeDenial.
	SlowedBitsPerS = 256_000
)

// noteSent takes a replica's count of the downlink that it has sent.
func (bk *books) noteSent(t *billing.Tab, n session.Count, by billing.Source) {
	sub := bk.subscribers.at(Row(t.Row))
	rise := t.NoteSent(n, by)
	if n.Credit != sub.terms().Version {
		return
	}
	most := int64(billing.MaxCount)
	if l := bk.sessions.Get(t.Session); l != nil && l.secrets != nil && bk.AtLevel(level.V5) {
		most = max(sub.denied, 0) // it only offsets what the UE has taken, which would otherwise excuse a later phone
	}
	sub.denied = min(sub.denied+int64(rise), most)
}

// noteReceived follows the billing of some downlink under the present terms.
func (sub *subscriber) noteReceived(bytes uint64) {
	sub.denied = max(sub.denied-int64(bytes+bytes/deniedOneIn), -billing.MaxCount)
}

// noteToPhones follows a count, before which a session had sent so much to phones, and been billed so much for it.
// It is for a session with no room for more receipts, whose bill for that rests on its phone's word too.
func (sub *subscriber) noteToPhones(t *billing.Tab, sentBefore, billedBefore uint64) {
	sent, billed := t.ToPhones()
	sub.denied = min(sub.denied+int64(sent-sentBefore), billing.MaxCount)
	sub.noteReceived(billed - billedBefore)
}

// judgeDenial follows a reading. What a prepaid phone denies past the limit also counts as spent, though it is not billed.
func (bk *books) judgeDenial(row Row) {
	sub := bk.subscribers.at(row)
	slowed := sub.denied > freeDenial || sub.slowed && sub.denied > freeDenial/2
	if sub.prepaid && sub.denied > freeDenial && (sub.inSession || bk.old) {
		excess := uint64(sub.denied - freeDenial)
		if !bk.old { // the holds of its earlier sessions have counted some of it
			excess -= min(excess, sub.earlier-min(sub.earlier, sub.spent-sub.own))
		}
		sub.reported = max(sub.reported, min(sub.own+excess, sub.allowed()))
	}
	if slowed == sub.slowed || bk.profiles.feedFull(sub) {
		return
	}
	sub.slowed = slowed
	bk.listSlowed(row)
	bk.profiles.newProfile(sub)
	bk.noteDenial(sub)
}

// forgiveDenial is part of a change that gives the subscriber a new profile.
// What its phone has admitted to, and no replica has reported yet, still counts for it.
func (bk *books) forgiveDenial(sub *subscriber) {
	sub.denied, sub.slowed = min(sub.denied, 0), false
	if bk.old {
		sub.denied = 0
	}
}

func (bk *books) listSlowed(row Row) {
	i, listed := slices.BinarySearch(bk.slowed, row)
	if bk.subscribers.at(row).slowed && !listed {
		bk.slowed = slices.Insert(bk.slowed, i, row)
	}
}

// Slowed returns the subscribers who are slowed, and are not barred.
func (bk *books) Slowed() (imsis []session.IMSI) {
	bk.slowed = slices.DeleteFunc(bk.slowed, func(row Row) bool { return !bk.subscribers.at(row).slowed })
	for _, row := range bk.slowed {
		if sub := bk.subscribers.at(row); !sub.barred {
			imsis = append(imsis, sub.imsi)
		}
	}
	return imsis
}
