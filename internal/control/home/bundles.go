package home

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// bundles holds every bundle that has bytes left, in both of its indexes. The zero value is empty.
type bundles struct {
	of       map[session.IMSI][]admin.Bundle // by expiry
	byExpiry *btree.BTreeG[expiry]
}

type expiry struct {
	unix int64
	imsi uint64 // its Key
}

func (e expiry) before(other expiry) bool {
	return cmp.Or(cmp.Compare(e.unix, other.unix), cmp.Compare(e.imsi, other.imsi)) < 0
}

// add joins a bundle to any that expires with it.
func (bs *bundles) add(imsi session.IMSI, b admin.Bundle) {
	if bs.of == nil {
		bs.of, bs.byExpiry = map[session.IMSI][]admin.Bundle{}, btree.NewBTreeGOptions(expiry.before, btree.Options{NoLocks: true})
	}
	i, found := slices.BinarySearchFunc(bs.of[imsi], b.ExpiresUnix, func(has admin.Bundle, unix int64) int { return cmp.Compare(has.ExpiresUnix, unix) })
	if found {
		bs.of[imsi][i].Bytes += b.Bytes
		return
	}
	bs.of[imsi] = slices.Insert(bs.of[imsi], i, b)
	bs.byExpiry.Set(expiry{b.ExpiresUnix, imsi.Key()})
}

// draw takes up to so many bytes from a subscriber's bundles, and drops those that it empties.
func (bs *bundles) draw(imsi session.IMSI, bytes uint64) {
	list := bs.of[imsi]
	for ; len(list) > 0 && list[0].Bytes <= bytes; list = list[1:] {
		bytes -= list[0].Bytes
		bs.byExpiry.Delete(expiry{list[0].ExpiresUnix, imsi.Key()})
	}
	if len(list) == 0 {
		delete(bs.of, imsi)
		return
	}
	list[0].Bytes -= bytes
	bs.of[imsi] = list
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
		before, unused := al.profiles.of(sub), bs.of[sub.imsi][0].Bytes
		bs.draw(sub.imsi, unused)
		balance := sub.balance()
		sub.forfeit(unused)
		al.notices.notifyOfBalance(sub, balance)
		al.note(sub, event.Event{Kind: event.Expired, Bytes: unused})
		al.profiles.reprofile(row, before)
	}
}

// vetBundle says why a bundle that is not a repeat cannot be added, or returns zero.
func (al *allowances) vetBundle(sub *subscriber, ch *admin.Change) admin.Outcome {
	switch {
	case !al.AtLevel(level.V4) || ch.Bytes == 0 || ch.Bytes > admin.MaxBalanceBytes:
		return admin.Invalid
	case ch.ExpiresUnix <= al.unixMs/1000:
		return admin.Expired
	case len(al.bundles.of[sub.imsi]) >= admin.MaxBundles:
		return admin.BundlesFull
	case al.bundles.expiring(sub)+ch.Bytes > admin.MaxBalanceBytes:
		return admin.BalanceFull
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
		var b admin.Bundle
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
}
