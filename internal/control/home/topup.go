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

// A top-up counts once because its key is never forgotten. The shard's latest top-ups are indexed by key, which also
// catches a key that is used for a second subscriber. Earlier ones move to their subscriber's past, at 24 bytes each.

// maxTopUps is how many top-ups are indexed. Only tests change it.
var maxTopUps = 1_000_000

type topUp struct {
	admin.PastTopUp
	imsi     session.IMSI
	previous int // the place of the subscriber's top-up before this one
}

// topUps is the shard's latest top-ups. Their places count from one.
type topUps struct {
	order   []topUp
	dropped int
	byKey   map[session.Tag]int
	latest  table.Table[uint64, int] // by IMSI.Key
	counts  table.Table[uint64, int] // likewise
}

// at returns nil for a place that is zero or dropped.
func (t *topUps) at(place int) *topUp {
	if place <= t.dropped {
		return nil
	}
	return &t.order[place-t.dropped-1]
}

// add indexes a top-up whose key is not in use.
func (t *topUps) add(imsi session.IMSI, past admin.PastTopUp) {
	if t.byKey == nil {
		t.byKey = map[session.Tag]int{}
	}
	t.order = append(t.order, topUp{past, imsi, t.latest.Get(imsi.Key())})
	t.byKey[past.Key] = t.dropped + len(t.order)
	t.latest.Put(imsi.Key(), t.byKey[past.Key])
	*t.counts.At(imsi.Key())++
}

func (t *topUps) dropOldest() topUp {
	oldest := t.order[0]
	delete(t.byKey, oldest.Key)
	*t.counts.At(oldest.imsi.Key())--
	t.order, t.dropped = t.order[1:], t.dropped+1
	return oldest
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

// searchedTopUps is how many of a subscriber's past top-ups are searched one by one. More get an index.
const searchedTopUps = 32

// topUp returns the bytes of the past top-up that has a key. No two have the same.
func (p past) topUp(key session.Tag) (bytes uint64, found bool) {
	if p.bytesOf != nil {
		bytes, found = p.bytesOf[key]
		return bytes, found
	}
	for _, u := range p.topUps {
		if u.Key == key {
			return u.Bytes, true
		}
	}
	return 0, false
}

// index adds the top-ups that the index lacks, if they are enough to need one.
func (p *past) index() {
	if len(p.topUps) <= searchedTopUps {
		return
	}
	if p.bytesOf == nil {
		p.bytesOf = make(map[session.Tag]uint64, len(p.topUps))
	}
	for _, u := range p.topUps[len(p.bytesOf):] {
		p.bytesOf[u.Key] = u.Bytes
	}
}

// topUpsOf returns as many of a subscriber's top-ups as a message carries, oldest first and after the first few.
func (s *State) topUpsOf(imsi session.IMSI, skip int) []admin.PastTopUp {
	earlier := s.desk.peek(imsi).topUps
	list := slices.Clone(someTopUps(earlier, skip))
	if len(list) < admin.TopUpsAtOnce {
		list = append(list, someTopUps(s.latestTopUpsOf(imsi), skip-len(earlier))...)
	}
	return someTopUps(list, 0)
}

func (s *State) latestTopUpsOf(imsi session.IMSI) (list []admin.PastTopUp) {
	for u := s.topUps.at(s.topUps.latest.Get(imsi.Key())); u != nil; u = s.topUps.at(u.previous) {
		list = append(list, u.PastTopUp)
	}
	slices.Reverse(list)
	return list
}

// someTopUps returns as many as a message carries, after the first few.
func someTopUps(list []admin.PastTopUp, skip int) []admin.PastTopUp {
	list = list[min(max(skip, 0), len(list)):]
	return list[:min(len(list), admin.TopUpsAtOnce)]
}

func (s *State) countTopUps(imsi session.IMSI) int {
	return len(s.desk.peek(imsi).topUps) + s.topUps.counts.Get(imsi.Key())
}

// remember notes a top-up that the subscriber has not had. The old rules forgot what the index had no place for.
func (s *State) remember(imsi session.IMSI, past admin.PastTopUp) {
	unindexed := topUp{PastTopUp: past, imsi: imsi}
	if s.topUps.byKey[past.Key] == 0 {
		if s.topUps.add(imsi, past); len(s.topUps.order) <= maxTopUps {
			return
		}
		unindexed = s.topUps.dropOldest()
	}
	if !s.old {
		p := s.desk.past(unindexed.imsi)
		p.topUps = append(p.topUps, unindexed.PastTopUp)
		p.index()
	}
}

// RememberTopUps takes some ahead of their subscriber. They hold for the IMSI, even if that never comes.
func (s *State) RememberTopUps(r *admin.RememberTopUps) { s.inheritTopUps(r.IMSI, r.TopUps) }

// inheritTopUps remembers top-ups that were made at another home, or before a backup.
func (s *State) inheritTopUps(imsi session.IMSI, pasts []admin.PastTopUp) {
	if len(pasts) == 0 || imsi.Key() == 0 {
		return
	}
	for _, past := range pasts {
		_, earlier := s.desk.peek(imsi).topUp(past.Key)
		indexed := s.topUps.at(s.topUps.byKey[past.Key])
		if s.old || !earlier && (indexed == nil || indexed.imsi != imsi) {
			s.remember(imsi, past)
		}
	}
}

func (s *State) topUp(sub *subscriber, ch *admin.Change) admin.Outcome {
	digest := sha256.Sum256([]byte(ch.Key))
	past := admin.PastTopUp{Key: session.Tag(digest[:16]), Bytes: ch.Bytes}
	earlierBytes, earlier := s.desk.peek(sub.imsi).topUp(past.Key)
	indexed, bundle := s.topUps.at(s.topUps.byKey[past.Key]), ch.Action == admin.AddBundle
	switch {
	case earlier && earlierBytes == past.Bytes, indexed != nil && indexed.PastTopUp == past && indexed.imsi == sub.imsi:
		return admin.Unchanged
	case indexed != nil || earlier:
		return admin.KeyReused
	case ch.IfVersion != 0 && ch.IfVersion != sub.version:
		return admin.OtherVersion
	case bundle && s.vetBundle(sub, ch) != 0:
		return s.vetBundle(sub, ch)
	case !sub.prepaid && !bundle:
		return admin.NotPrepaid
	case ch.Key == "" || ch.Bytes > math.MaxInt64-sub.allowance:
		return admin.Invalid
	case !s.old && s.countTopUps(sub.imsi) >= admin.MaxTopUps:
		return admin.TopUpsFull
	case !s.old && sub.balance()+int64(ch.Bytes) > admin.MaxBalanceBytes:
		return admin.BalanceFull
	}
	s.remember(sub.imsi, past)
	sub.credit(ch.Bytes)
	if bundle {
		s.desk.bundles.add(sub.imsi, admin.Bundle{Bytes: ch.Bytes, ExpiresUnix: ch.ExpiresUnix})
	}
	s.newProfile(sub)
	return admin.Updated
}
