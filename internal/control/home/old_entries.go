package home

import (
	"math"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// Nothing proposes the commands in this file. They are here so that a log from before the Upgrade is applied as it was.

const (
	maxIncarnations = 16 // of each gateway node
	leastWriteOff   = 2 * largestPacket
	freeWriteOffs   = 16 << 20
)

// incarnation is one life of a gateway node, and how many of its batches have been applied.
type incarnation struct {
	node          session.NodeID
	boot, batches uint64
}

// Delivered is a gateway's numbered batch of bytes to add to accounts.
type Delivered struct {
	gateway      session.NodeID
	boot, number uint64
	uplinks      []peer.Uplink
}

// Code implements wire.Coder.
func (d *Delivered) Code(c *wire.Codec) {
	wire.Int(c, &d.gateway)
	wire.Int(c, &d.boot)
	wire.Int(c, &d.number)
	wire.List(c, &d.uplinks, func(u *peer.Uplink, c *wire.Codec) {
		wire.Int(c, &u.Serial)
		wire.Int(c, &u.Credit)
		wire.Int(c, &u.Epoch)
		wire.Int(c, &u.Bytes)
	})
}

// Deliver applies a batch, unless it is a repeat.
func (bk *books) Deliver(d *Delivered) {
	bk.openBooks()
	if !bk.noteBatch(incarnation{d.gateway, d.boot, d.number + 1}) {
		return
	}
	for _, u := range d.uplinks {
		t := bk.tabOfUplink(u)
		if t != nil {
			bk.bill(t, u.Epoch, func(charge billing.Charger) bool { return bk.tabs.AddUplink(t, u.Credit, u.Bytes, charge) })
		}
	}
}

// noteBatch reports whether a batch is new.
func (bk *books) noteBatch(g incarnation) bool {
	stale := slices.IndexFunc(bk.gateways, func(other incarnation) bool { return other.node == g.node && other.boot == g.boot })
	if stale >= 0 && g.batches <= bk.gateways[stale].batches {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(bk.gateways), func(other incarnation) bool { return other.node == g.node })
	if stale < 0 && len(bk.gateways)-len(others) == maxIncarnations {
		stale = slices.IndexFunc(bk.gateways, func(other incarnation) bool { return other.node == g.node })
	}
	if stale >= 0 {
		bk.gateways = slices.Delete(bk.gateways, stale, stale+1)
	}
	bk.gateways = append(bk.gateways, g)
	return true
}

// forgetBatches is part of the Upgrade, after which no gateway sends any.
func (bk *books) forgetBatches() { bk.gateways = nil }

// WriteOff says that every count of what some subscribers had spent has reached the home.
type WriteOff struct{ spends []rowSpend }

type rowSpend struct {
	row Row
	session.Spend
}

// Code implements wire.Coder.
func (w *WriteOff) Code(c *wire.Codec) {
	wire.List(c, &w.spends, func(r *rowSpend, c *wire.Codec) {
		wire.Int(c, &r.row)
		r.Spend.Code(c)
	})
}

// WriteOff gives back what was spent and never delivered.
func (bk *books) WriteOff(w *WriteOff) {
	for _, r := range w.spends {
		sub := bk.subscribers.at(r.row)
		spend, paid := r.Under(sub.creditVersion), sub.allowance-sub.writtenOff
		excess := min(spend-min(spend, sub.spent), paid+freeWriteOffs-sub.writtenOff, math.MaxInt64-sub.allowance)
		if sub.prepaid && !sub.deleted && excess >= leastWriteOff {
			bk.holds.oldGiveBack(sub, excess)
		}
	}
}
