package home

import (
	"crypto/sha256"
	"math"
	"slices"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// maxTopUps is how many top-up keys a shard remembers.
const maxTopUps = 1_000_000

type topUp struct {
	admin.PastTopUp
	imsi     session.IMSI
	previous int // the place of the subscriber's top-up before this one
}

// topUps remembers the latest top-ups, so that a retry adds nothing. Their places count from one.
type topUps struct {
	order     []topUp
	forgotten int
	byKey     map[session.Tag]int
	latest    table.Table[uint64, int] // by IMSI.Key
}

// at returns nil for a place that is zero or forgotten.
func (t *topUps) at(place int) *topUp {
	if place <= t.forgotten {
		return nil
	}
	return &t.order[place-t.forgotten-1]
}

// add remembers a top-up, unless its key is in use.
func (t *topUps) add(imsi session.IMSI, past admin.PastTopUp) {
	if t.byKey == nil {
		t.byKey = map[session.Tag]int{}
	}
	if t.byKey[past.Key] != 0 {
		return
	}
	if len(t.order) == maxTopUps {
		delete(t.byKey, t.order[0].Key)
		t.order, t.forgotten = t.order[1:], t.forgotten+1
	}
	t.order = append(t.order, topUp{past, imsi, t.latest.Get(imsi.Key())})
	t.byKey[past.Key] = t.forgotten + len(t.order)
	t.latest.Put(imsi.Key(), t.byKey[past.Key])
}

// of returns as many of a subscriber's latest top-ups as a backup keeps, oldest first.
func (t *topUps) of(imsi session.IMSI) (list []admin.PastTopUp) {
	for u := t.at(t.latest.Get(imsi.Key())); u != nil && len(list) < admin.MaxPastTopUps; u = t.at(u.previous) {
		list = append(list, u.PastTopUp)
	}
	slices.Reverse(list)
	return list
}

func (t *topUps) code(c *wire.Codec) {
	order := t.order
	wire.List(c, &order, func(u *topUp, c *wire.Codec) {
		c.Fixed(u.Key[:])
		c.Fixed(u.imsi[:])
		wire.Int(c, &u.Bytes)
		switch {
		case !c.Reading():
		case u.imsi.Key() == 0:
			c.Fail()
		default:
			t.add(u.imsi, u.PastTopUp)
		}
	})
}

func (s *State) topUp(sub *subscriber, ch *admin.Change) admin.Outcome {
	digest := sha256.Sum256([]byte(ch.Key))
	past := admin.PastTopUp{Key: session.Tag(digest[:16]), Bytes: ch.Bytes}
	earlier := s.topUps.at(s.topUps.byKey[past.Key])
	switch {
	case earlier != nil && earlier.PastTopUp == past && earlier.imsi == sub.imsi:
		return admin.Unchanged
	case earlier != nil:
		return admin.KeyReused
	case !sub.prepaid:
		return admin.NotPrepaid
	case ch.Key == "" || ch.Bytes > math.MaxInt64-sub.allowance:
		return admin.Invalid
	}
	s.topUps.add(sub.imsi, past)
	sub.allowance += ch.Bytes
	s.newProfile(sub)
	return admin.Updated
}
