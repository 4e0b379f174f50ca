package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Racing creates under release 0.4.0 could leave an IMSI at two homes, and no later create can. So each subscriber that
// it created is suspect until the API has asked the other homes, and for good if one has a copy. A new create ends that.

func (s *State) suspectDoubles() {
	for row := range Row(s.subscribers.rows) {
		sub := s.subscribers.at(row)
		s.setMaybeDoubled(sub, !sub.deleted)
	}
}

func (s *State) mayBeDoubled(sub *subscriber) bool { return sub.maybeDoubled || s.old && !sub.deleted }

func (s *State) setMaybeDoubled(sub *subscriber, maybe bool) {
	if sub.maybeDoubled {
		s.maybeDoubled--
	}
	if sub.maybeDoubled = maybe; maybe {
		s.maybeDoubled++
	}
}

func (s *State) markSole(imsi session.IMSI) admin.Outcome {
	row, known := s.subscribers.rowOf(imsi)
	if !known {
		return admin.NoSubscriber
	}
	s.setMaybeDoubled(s.subscribers.at(row), false)
	return admin.Updated
}

// codeStanding keeps two bits in the byte in which earlier formats have the first.
func (sub *subscriber) codeStanding(c *wire.Codec) {
	const deleted, maybeDoubled = 1, 2
	var bits uint8
	if sub.deleted {
		bits |= deleted
	}
	if sub.maybeDoubled {
		bits |= maybeDoubled
	}
	if wire.Int(c, &bits); c.Reading() {
		sub.deleted, sub.maybeDoubled = bits&deleted != 0, bits&maybeDoubled != 0
	}
}
