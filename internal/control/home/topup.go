package home

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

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

// topUps is the idempotency keys of all top-ups. The places of the shard's latest count from one.
//
// Invariant: each top-up of a subscriber is either in order or in that subscriber's past, and never in both.
type topUps struct {
	*env

	order   []topUp
	dropped int
	byKey   map[session.Tag]int
	latest  table.Table[uint64, int] // by IMSI.Key
	counts  table.Table[uint64, int] // likewise
	pasts   []*past                  // in the order in which they were made
	pastOf  table.Table[uint64, *past]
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

// past is what few subscribers have, and a home never forgets.
type past struct {
	imsi    session.IMSI
	movedAt time.Duration          // see admin.SubscriberInfo
	topUps  []admin.PastTopUp      // those that are not among the shard's latest
	bytesOf map[session.Tag]uint64 // of those, by key, once they are too many to search
}

// peek returns a subscriber's past, which may be empty.
func (t *topUps) peek(imsi session.IMSI) past {
	if p := t.pastOf.Get(imsi.Key()); p != nil {
		return *p
	}
	return past{}
}

// past returns a subscriber's past, to add to.
func (t *topUps) past(imsi session.IMSI) *past {
	p := t.pastOf.Get(imsi.Key())
	if p == nil {
		p = &past{imsi: imsi}
		t.pasts = append(t.pasts, p)
		t.pastOf.Put(imsi.Key(), p)
	}
	return p
}

func (t *topUps) codePasts(c *wire.Codec) {
	wire.List(c, &t.pasts, func(p **past, c *wire.Codec) {
		if c.Reading() {
			*p = new(past)
		}
		c.Fixed((*p).imsi[:])
		wire.Int(c, &(*p).movedAt)
		wire.List(c, &(*p).topUps, (*admin.PastTopUp).Code)
		if c.Reading() {
			t.pastOf.Put((*p).imsi.Key(), *p)
			(*p).index()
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

// of returns as many of a subscriber's top-ups as a message carries, oldest first and after the first few.
func (t *topUps) of(imsi session.IMSI, skip int) []admin.PastTopUp {
	earlier := t.peek(imsi).topUps
	list := slices.Clone(someTopUps(earlier, skip))
	if len(list) < admin.TopUpsAtOnce {
		list = append(list, someTopUps(t.latestOf(imsi), skip-len(earlier))...)
	}
	return someTopUps(list, 0)
}

func (t *topUps) latestOf(imsi session.IMSI) (list []admin.PastTopUp) {
	for u := t.at(t.latest.Get(imsi.Key())); u != nil; u = t.at(u.previous) {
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

func (t *topUps) count(imsi session.IMSI) int {
	return len(t.peek(imsi).topUps) + t.counts.Get(imsi.Key())
}

// remember notes a top-up that the subscriber has not had. The old rules forgot what the index had no place for.
func (t *topUps) remember(imsi session.IMSI, past admin.PastTopUp) {
	unindexed := topUp{PastTopUp: past, imsi: imsi}
	if t.byKey[past.Key] == 0 {
		t.add(imsi, past)
		if len(t.order) <= maxTopUps {
			return
		}
		unindexed = t.dropOldest()
	}
	if !t.old {
		p := t.past(unindexed.imsi)
		p.topUps = append(p.topUps, unindexed.PastTopUp)
		p.index()
	}
}

// Remember takes some ahead of their subscriber. They hold for the IMSI, even if that never comes.
func (t *topUps) Remember(r *admin.RememberTopUps) { t.inherit(r.IMSI, r.TopUps) }

// inherit remembers top-ups that were made at another home, or before a backup.
func (t *topUps) inherit(imsi session.IMSI, pasts []admin.PastTopUp) {
	if len(pasts) == 0 || imsi.Key() == 0 {
		return
	}
	for _, past := range pasts {
		_, earlier := t.peek(imsi).topUp(past.Key)
		indexed := t.at(t.byKey[past.Key])
		if t.old || !earlier && (indexed == nil || indexed.imsi != imsi) {
			t.remember(imsi, past)
		}
	}
}

func (pv *provisioning) topUp(sub *subscriber, ch *admin.Change) admin.Outcome {
	digest := sha256.Sum256([]byte(ch.Key))
	past := admin.PastTopUp{Key: session.Tag(digest[:16]), Bytes: ch.Bytes}
	earlierBytes, earlier := pv.topUps.peek(sub.imsi).topUp(past.Key)
	indexed, bundle := pv.topUps.at(pv.topUps.byKey[past.Key]), ch.Action == admin.AddBundle
	switch {
	case earlier && earlierBytes == past.Bytes, indexed != nil && indexed.PastTopUp == past && indexed.imsi == sub.imsi:
		return admin.Unchanged
	case indexed != nil || earlier:
		return admin.KeyReused
	case ch.IfVersion != 0 && ch.IfVersion != sub.version:
		return admin.OtherVersion
	case bundle && pv.allowances.vetBundle(sub, ch) != 0:
		return pv.allowances.vetBundle(sub, ch)
	case !sub.prepaid && !bundle:
		return admin.NotPrepaid
	case ch.Key == "" || ch.Bytes > math.MaxInt64-sub.allowance:
		return admin.Invalid
	case !pv.old && pv.topUps.count(sub.imsi) >= admin.MaxTopUps:
		return admin.TopUpsFull
	case !pv.old && sub.balance()+int64(ch.Bytes) > admin.MaxBalanceBytes:
		return admin.BalanceFull
	}
	pv.topUps.remember(sub.imsi, past)
	if bundle {
		pv.allowances.addBundle(sub, ch.Bytes, ch.ExpiresUnix)
	} else {
		pv.allowances.topUp(sub, ch.Bytes)
	}
	pv.profiles.newProfile(sub)
	return admin.Updated
}
