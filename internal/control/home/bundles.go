package home

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
)

// bundles keeps the parts of subscribers' credit that their rows have no room for. The zero value is empty.
//
// Invariant: every bundle that has bytes left is in both of its indexes.
type bundles struct {
	of       map[session.IMSI][]balance.Bundle // by expiry
	byExpiry *btree.BTreeG[expiry]
	ended    map[uint64][]balance.Remainder // by IMSI.Key
	paid     map[uint64][]balance.Payment   // likewise
}

type expiry struct {
	unix int64
	imsi uint64 // its Key
}

func (e expiry) before(other expiry) bool {
	return cmp.Or(cmp.Compare(e.unix, other.unix), cmp.Compare(e.imsi, other.imsi)) < 0
}

// partsOf returns a view of the parts of a subscriber's credit. What is kept by IMSI belongs to the living subscriber alone.
func (bs *bundles) partsOf(sub *subscriber) balance.Parts {
	parts := balance.Parts{Month: sub.thisMonth, LastMonth: sub.lastMonth, Grace: uint64(sub.grace)}
	if !sub.deleted {
		parts.Bundles, parts.Ended, parts.Paid = bs.of[sub.imsi], bs.ended[sub.imsi.Key()], bs.paid[sub.imsi.Key()]
	}
	if sub.prepaid {
		parts.Lasting = sub.balance() - int64(parts.Expiring())
	}
	return parts
}

// store is the inverse of partsOf. A row has the lasting credit as a part of its allowance.
func (bs *bundles) store(sub *subscriber, parts *balance.Parts) {
	sub.thisMonth, sub.lastMonth = parts.Month, parts.LastMonth
	sub.grace = uint32(parts.Grace)
	if !sub.deleted {
		bs.put(sub.imsi, parts.Bundles)
		bs.putPast(sub.imsi, parts.Ended, parts.Paid)
	}
	if sub.prepaid {
		sub.allowance = sub.spent + uint64(parts.Sum())
	}
}

// expiring returns all that is left of a subscriber's month and bundles.
func (bs *bundles) expiring(sub *subscriber) uint64 {
	parts := balance.Parts{Month: sub.thisMonth, Bundles: bs.of[sub.imsi]}
	return parts.Expiring()
}

func (bs *bundles) allowances(sub *subscriber) admin.Allowances {
	left := admin.Allowances{Month: sub.month, MonthSize: sub.monthSize, MonthBytes: sub.thisMonth.Bytes}
	for _, b := range bs.of[sub.imsi] {
		left.Bundles = append(left.Bundles, admin.Bundle{Bytes: b.Bytes, ExpiresUnix: b.ExpiresUnix})
	}
	return left
}

// add joins a bundle to any that expires with it. It pays no debt.
func (bs *bundles) add(imsi session.IMSI, b balance.Bundle) {
	bs.put(imsi, balance.WithBundle(slices.Clone(bs.of[imsi]), b))
}

// put replaces a subscriber's bundles with a list that shares no memory with them.
func (bs *bundles) put(imsi session.IMSI, list []balance.Bundle) {
	had := bs.of[imsi]
	if slices.EqualFunc(had, list, func(a, b balance.Bundle) bool { return a.ExpiresUnix == b.ExpiresUnix }) {
		copy(had, list)
		return
	}
	if bs.of == nil {
		bs.of, bs.byExpiry = map[session.IMSI][]balance.Bundle{}, btree.NewBTreeGOptions(expiry.before, btree.Options{NoLocks: true})
	}
	for _, b := range had {
		bs.byExpiry.Delete(expiry{b.ExpiresUnix, imsi.Key()})
	}
	for _, b := range list {
		bs.byExpiry.Set(expiry{b.ExpiresUnix, imsi.Key()})
	}
	bs.of[imsi] = list
	if len(list) == 0 {
		delete(bs.of, imsi)
	}
}

// putPast replaces what is kept for a subscriber's late counts.
func (bs *bundles) putPast(imsi session.IMSI, ended []balance.Remainder, paid []balance.Payment) {
	putList(&bs.ended, imsi.Key(), ended)
	putList(&bs.paid, imsi.Key(), paid)
}

// putList keeps no empty list.
func putList[K comparable, T any](lists *map[K][]T, key K, list []T) {
	if len(list) == 0 {
		delete(*lists, key)
		return
	}
	if *lists == nil {
		*lists = map[K][]T{}
	}
	(*lists)[key] = list
}

// remove drops all that is kept for an IMSI.
func (bs *bundles) remove(imsi session.IMSI) {
	bs.put(imsi, nil)
	bs.putPast(imsi, nil, nil)
}

func (bs *bundles) overdue(unixMs int64) bool {
	if len(bs.of) == 0 {
		return false
	}
	first, _ := bs.byExpiry.Min()
	return first.unix <= unixMs/1000
}

// expireBundles ends a quota of those that were overdue at the last log entry.
func (al *allowances) expireBundles() {
	bs := al.bundles
	for left := al.quota(); left.Any() && bs.overdue(al.loggedUnixMs); left.Change() {
		first, _ := bs.byExpiry.Min()
		row, sub := al.subscribers.find(session.IMSIOfKey(first.imsi))
		before := al.profiles.of(sub)
		unused := al.expireBundle(sub)
		al.noteExpiry(sub, first.unix, unused)
		al.profiles.reprofile(row, before)
	}
}

// expireBundle ends a subscriber's first.
func (al *allowances) expireBundle(sub *subscriber) (unused uint64) {
	if !al.AtLevel(level.V5) {
		return al.level4Expire(sub)
	}
	parts := al.open(sub)
	unused = parts.ExpireBundle(al.beginRating(sub))
	al.commit(sub, &parts)
	return unused
}

// addBundle adds one that vetBundle has passed.
func (al *allowances) addBundle(sub *subscriber, bytes uint64, expiresUnix int64) {
	b := balance.Bundle{Grant: balance.Grant{Bytes: bytes}, ExpiresUnix: expiresUnix}
	if !al.AtLevel(level.V5) {
		sub.level4Credit(bytes)
		al.bundles.add(sub.imsi, b)
		return
	}
	parts := al.openForCredit(sub)
	b.From = al.beginRating(sub)
	parts.AddBundle(b)
	al.commit(sub, &parts)
}

// vetBundle says why a bundle that is not a repeat cannot be added, or returns zero.
func (al *allowances) vetBundle(sub *subscriber, ch *admin.Change) admin.Outcome {
	nowUnixMs := al.agreedUnixMs // by which it would expire
	if !al.AtLevel(level.V5) {
		nowUnixMs = al.unixMs
	}
	switch {
	case !al.AtLevel(level.V4) || ch.Bytes == 0 || ch.Bytes > admin.MaxBalanceBytes:
		return admin.Invalid
	case ch.ExpiresUnix <= nowUnixMs/1000:
		return admin.Expired
	case len(al.bundles.of[sub.imsi]) >= admin.MaxBundles:
		return admin.BundlesFull
	case al.bundles.expiring(sub)+ch.Bytes > admin.MaxBalanceBytes:
		return admin.BalanceFull
	case al.AtLevel(level.V6) && !al.holds.hasRoomForBalance(sub):
		return admin.AccountsFull
	}
	return 0
}

func (bs *bundles) code(c *wire.Codec) {
	var order []expiry
	if len(bs.of) > 0 {
		order = bs.byExpiry.Items()
	}
	wire.List(c, &order, func(e *expiry, c *wire.Codec) {
		wire.Int(c, &e.imsi)
		var b balance.Bundle
		for _, has := range bs.of[session.IMSIOfKey(e.imsi)] {
			if has.ExpiresUnix == e.unix {
				b = has
			}
		}
		b.Code(c)
		if c.Reading() {
			bs.add(session.IMSIOfKey(e.imsi), b)
		}
	})
	if c.Since(5) {
		wire.Map(c, &bs.ended, codeRemainders)
	}
	if c.Since(6) {
		wire.Map(c, &bs.paid, codePayments)
	}
}

func codePayments(list *[]balance.Payment, c *wire.Codec) {
	wire.List(c, list, (*balance.Payment).Code)
}

func codeRemainders(list *[]balance.Remainder, c *wire.Codec) {
	wire.List(c, list, (*balance.Remainder).Code)
}
