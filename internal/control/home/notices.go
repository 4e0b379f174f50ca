package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// maxNotices bounds those that wait, to 12 MB. Past it no more are made, and the home warns.
const maxNotices = 1 << 18

// notices is the queue of thresholds that have been crossed. The log entry that bills the bytes makes the notice, so each is made once.
type notices struct {
	first   uint64 // the position of waiting[0]
	waiting []admin.Notice
}

func (s *State) notify(sub *subscriber, percent uint8, left uint64) {
	if n := &s.desk.notices; len(n.waiting) < maxNotices {
		n.waiting = append(n.waiting, admin.Notice{
			IMSI: sub.imsi, MSISDN: sub.msisdn, Percent: percent, LeftBytes: left,
			UnixMs: s.books.unixMs, MadeBy: s.self, MadeAt: n.first + uint64(len(n.waiting)),
		})
	}
}

// notifyOfAllowance precedes the taking of some bytes from a subscriber's month.
func (s *State) notifyOfAllowance(sub *subscriber, bytes uint64) {
	tariff, left := &s.plans[sub.plan].Tariff, sub.monthBytes-min(bytes, sub.monthBytes)
	for _, percent := range tariff.NotifyAt {
		if percent == 0 {
			return
		}
		mark := sub.monthSize * uint64(100-percent) / 100
		if percent == 100 && sub.prepaid && sub.monthSize >= session.MTU {
			mark = session.MTU - 1 // it stops at the last packet that fits, and may never use the rest
		}
		if left <= mark && mark < sub.monthBytes {
			s.notify(sub, percent, left)
		}
	}
}

// notifyOfBalance follows a change that may have lowered a prepaid balance.
func (s *State) notifyOfBalance(sub *subscriber, before int64) {
	if mark := int64(s.plans[sub.plan].Tariff.NotifyBelowBytes); mark != 0 && sub.balance() < mark && mark <= before {
		s.notify(sub, 0, uint64(max(sub.balance(), 0)))
	}
}

// Notices returns the oldest from a position on.
func (s *State) Notices(from uint64) admin.NoticePage {
	n := &s.desk.notices
	skipped := min(from-min(from, n.first), uint64(len(n.waiting)))
	rest := n.waiting[skipped:]
	return admin.NoticePage{First: n.first + skipped, Notices: slices.Clone(rest[:min(len(rest), admin.NoticesAtOnce)])}
}

// LoadNotices applies a part of a backup. It drops none, though several homes' may come to more than maxNotices.
func (s *State) LoadNotices(r *admin.LoadNotices) error {
	if !s.desk.closed {
		return errRestored
	}
	s.desk.notices.waiting = append(s.desk.notices.waiting, r.Notices...)
	return nil
}

// CommitNotices applies the request. A position that has been passed changes nothing.
func (s *State) CommitNotices(r *admin.CommitNotices) error {
	n := &s.desk.notices
	sent := r.Position - min(r.Position, n.first)
	if sent > uint64(len(n.waiting)) {
		return admin.Refusal{Reason: "the position is past the last notice"}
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
