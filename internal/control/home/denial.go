package home

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/usage/billing"
)

// Downlink is billed on the phone's word alone, and a core cannot tell a lie from a bad radio. So the home compares that
// word with what the replicas have sent. A phone that denies too much of it is sent less, and the operator is told.

const (
	// A phone may deny freeDenial, and one byte more for every deniedOneIn that it has taken.
	freeDenial  = 16 << 20
	deniedOneIn = 4
	// SlowedBitsPerS is the rate of a phone's data from then on, until it is back at half of freeDenial.
	SlowedBitsPerS = 256_000
)

// noteSent takes a replica's count of the downlink that it has sent.
func (s *State) noteSent(t *billing.Tab, n session.Count, by billing.Source) {
	sub := s.subscribers.at(Row(t.Row))
	rise := t.NoteSent(n, by)
	if n.Credit == sub.creditVersion {
		sub.denied = min(sub.denied+int64(rise), billing.MaxCount)
	}
}

// noteReceived follows the billing of some downlink under the present credit version.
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
func (s *State) judgeDenial(row Row) {
	sub := s.subscribers.at(row)
	slowed := sub.denied > freeDenial || sub.slowed && sub.denied > freeDenial/2
	if sub.prepaid && sub.denied > freeDenial && (sub.inSession || s.old) {
		excess := uint64(sub.denied - freeDenial)
		if !s.old { // the holds of its earlier sessions have counted some of it
			excess -= min(excess, sub.earlier-min(sub.earlier, sub.spent-sub.own))
		}
		sub.reported = max(sub.reported, min(sub.own+excess, sub.allowed()))
	}
	if slowed == sub.slowed || s.feedFull(sub) {
		return
	}
	sub.slowed = slowed
	s.listSlowed(row)
	s.newProfile(sub)
}

// forgiveDenial is part of a change that gives the subscriber a new profile.
// What its phone has admitted to, and no replica has reported yet, still counts for it.
func (s *State) forgiveDenial(sub *subscriber) {
	if sub.denied, sub.slowed = min(sub.denied, 0), false; s.old {
		sub.denied = 0
	}
}

func (s *State) listSlowed(row Row) {
	i, listed := slices.BinarySearch(s.books.slowed, row)
	if s.subscribers.at(row).slowed && !listed {
		s.books.slowed = slices.Insert(s.books.slowed, i, row)
	}
}

// Slowed returns the subscribers who are slowed, and are not barred.
func (s *State) Slowed() (imsis []session.IMSI) {
	s.books.slowed = slices.DeleteFunc(s.books.slowed, func(row Row) bool { return !s.subscribers.at(row).slowed })
	for _, row := range s.books.slowed {
		if sub := s.subscribers.at(row); !sub.barred {
			imsis = append(imsis, sub.imsi)
		}
	}
	return imsis
}

// service returns what the subscriber's plan allows, less what it has forfeited.
func (s *State) service(sub *subscriber) session.Service {
	service := s.plans[sub.plan].Service
	if sub.slowed {
		service.SlowTo(SlowedBitsPerS)
	}
	if s.pastAllowance(sub) {
		service.SlowTo(s.plans[sub.plan].Tariff.SlowedBitsPerS)
	}
	if s.overdrawn(sub) { // or marked packets would be free, and fast
		service.Voice, service.VoiceKbitPerS = false, 0
	}
	return service
}
