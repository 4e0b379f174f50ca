package leg

import "baton/internal/model/session"

// A leg owes one copy of each voice packet that its phone takes. A copy that arrives pays
// a little more than that, so a leg that loses under one in twenty never falls behind.
const (
	owed = 19
	paid = 20
	// A leg is bad once it is this many packets behind. A sound one lags by one or two.
	badAfter = 5 * owed
	// A new leg is not judged for grace packets, while the anchor learns of it. If it is soon
	// replaced in turn, the fault is not the replica's, and the grace doubles, up to maxDoublings times.
	grace        = 8
	maxDoublings = 6
	// Both legs are given up, whatever their grace, once this many packets in a row have come by neither.
	bothBadAfter = 3
)

// Score measures a call's two legs by the copies that reach the phone. The zero Score thinks well of both.
type Score [session.Legs]struct {
	debt      int16
	age       uint16 // packets since the leg was chosen
	doublings uint8
	missed    uint8 // packets since its last copy
}

// Taken notes the first copy of a packet. It returns a leg to replace, if one has become bad.
func (s *Score) Taken() (bad session.Leg, found bool) {
	for i := range s {
		l := &s[i]
		l.missed = min(l.missed+1, bothBadAfter+1)
		l.age = min(l.age+1, 4*grace<<maxDoublings)
		if l.age > grace<<l.doublings {
			l.debt += owed
		}
	}
	if s[1].debt > s[0].debt {
		bad = 1
	}
	l := &s[bad]
	if l.debt <= badAfter {
		return 0, false
	}
	if l.age > 4*grace<<l.doublings {
		l.doublings = 0
	} else {
		l.doublings = min(l.doublings+1, maxDoublings)
	}
	l.debt, l.age = 0, 0
	return bad, true
}

// BothSilent reports whether neither leg has brought any of the last few packets.
func (s *Score) BothSilent() bool { return min(s[0].missed, s[1].missed) > bothBadAfter }

// Moved starts afresh with a leg that has been given another replica.
func (s *Score) Moved(leg session.Leg) { s[leg].debt, s[leg].age, s[leg].missed = 0, 0, 0 }

// Arrived notes a copy, first or not, from a leg's replica.
func (s *Score) Arrived(leg session.Leg) {
	// Its copy of a packet may be the first, so it may be one packet ahead.
	s[leg].debt, s[leg].missed = max(s[leg].debt-paid, -owed), 0
}
