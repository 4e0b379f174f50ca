package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
)

// maxNotices bounds those that wait, to 12 MB. Past it no more are made, and the home warns.
const maxNotices = 1 << 18

// notices is the queue of thresholds that have been crossed.
//
// Invariant: the log entry that bills the bytes makes the notice, so each is made once.
type notices struct {
	*env
	plans *plans

	first   uint64 // the position of waiting[0]
	waiting []admin.Notice
	inSteps bool // only within a command: see beginSteps
}

func (n *notices) notify(sub *subscriber, percent uint8, left uint64) {
	if len(n.waiting) < maxNotices {
		n.waiting = append(n.waiting, admin.Notice{
			IMSI: sub.imsi, MSISDN: sub.msisdn, Percent: percent, LeftBytes: left,
			UnixMs: n.unixMs, MadeBy: n.self, MadeAt: n.first + uint64(len(n.waiting)),
		})
	}
}

// notifyOfChange precedes every storing of a subscriber's credit, whatever has changed it.
func (n *notices) notifyOfChange(sub *subscriber, after *balance.Parts) {
	n.notifyOfAllowance(sub, after.Month.Bytes)
	if sub.prepaid && !sub.deleted && !n.inSteps {
		n.notifyOfBalance(sub, sub.balance(), after.Sum())
	}
}

// beginSteps has the steps of one request count as one change of the balance, which is judged at their end.
func (n *notices) beginSteps(sub *subscriber) (end func()) {
	before, wasPrepaid := sub.balance(), sub.prepaid
	n.inSteps = true
	return func() {
		n.inSteps = false
		if wasPrepaid && sub.prepaid && n.AtLevel(level.V5) {
			n.notifyOfBalance(sub, before, sub.balance())
		}
	}
}

// notifyOfAllowance precedes the fall of a subscriber's month to so many bytes.
func (n *notices) notifyOfAllowance(sub *subscriber, left uint64) {
	for _, percent := range n.plans.list[sub.plan].Tariff.NotifyAt {
		if percent == 0 {
			return
		}
		mark := sub.monthSize * uint64(100-percent) / 100
		if percent == 100 && sub.prepaid && sub.monthSize >= largestPacket {
			mark = largestPacket - 1 // it stops at the last packet that fits, and may never use the rest
		}
		if left <= mark && mark < sub.thisMonth.Bytes {
			n.notify(sub, percent, left)
		}
	}
}

func (n *notices) notifyOfBalance(sub *subscriber, before, after int64) {
	if mark := int64(n.plans.list[sub.plan].Tariff.NotifyBelowBytes); mark != 0 && after < mark && mark <= before {
		n.notify(sub, 0, uint64(max(after, 0)))
	}
}

// Read returns the oldest from a position on.
func (n *notices) Read(from uint64) admin.NoticePage {
	skipped := min(from-min(from, n.first), uint64(len(n.waiting)))
	rest := n.waiting[skipped:]
	return admin.NoticePage{First: n.first + skipped, Notices: slices.Clone(rest[:min(len(rest), admin.NoticesAtOnce)])}
}

// Load applies a part of a backup. It drops none, though several homes' may come to more than maxNotices.
func (n *notices) Load(r *admin.LoadNotices) error {
	if !n.closed {
		return errRestored
	}
	n.waiting = append(n.waiting, r.Notices...)
	return nil
}

// Commit applies the request. A position that has been passed changes nothing.
func (n *notices) Commit(r *admin.CommitNotices) error {
	sent := r.Position - min(r.Position, n.first)
	if sent > uint64(len(n.waiting)) {
		return admin.Refusal{Reason: "the position is past the last notice"}
	}
	for i, notice := range n.waiting[:sent] {
		if slices.Contains(r.Again, n.first+uint64(i)) {
			n.waiting = append(n.waiting, notice)
		}
	}
	n.first, n.waiting = n.first+sent, n.waiting[sent:]
	return nil
}

func (n *notices) warn(st *admin.NodeStatus) {
	if len(n.waiting) >= maxNotices {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.NoticesFull, Text: "it makes no more notices of thresholds until `baton billing notify` has sent some"})
	}
}

func (n *notices) code(c *wire.Codec) {
	wire.Int(c, &n.first)
	wire.List(c, &n.waiting, (*admin.Notice).Code)
}

// largestPacket is the MTU as the rules of the log know it. It stays as it is if session.MTU changes, or old entries would replay differently.
const largestPacket = 1300
