package home

import (
	"math"
	"slices"

	"baton/internal/base/flaw"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// maxFeedEntries bounds what edits can add to the feed of a core that is away. Bars always pass.
const maxFeedEntries = 1 << 22

// newProfile raises the version and tells the owner and the grantee.
func (s *State) newProfile(sub *subscriber) {
	sub.version++
	s.feedProfile(sub)
}

func (s *State) feedProfile(sub *subscriber) {
	for _, core := range s.coresWithProfile(sub) {
		if core != 0 {
			s.feedProfileTo(core, sub)
		}
	}
}

func (s *State) feedProfileTo(core session.ShardID, sub *subscriber) {
	s.feed(core, &peer.Update{ID: sub.latest, Profile: s.profile(sub), Spent: sub.spend()}, true)
}

// coresWithProfile returns the owner and the grantees of a subscriber's session, with a zero for each that it lacks.
func (s *State) coresWithProfile(sub *subscriber) (cores [3]session.ShardID) {
	l := s.sessions.Get(sub.latest)
	if l == nil || l.doomed || flaw.On(flaw.Revocation) {
		return cores
	}
	cores[0] = l.owner
	for i, g := range [...]session.Grant{l.grant, l.spare} {
		if g.Epoch != 0 && g.Target != l.owner && !flaw.On(flaw.ProfileFeed) {
			cores[i+1] = g.Target
		}
	}
	return cores
}

func (s *State) feedFull(sub *subscriber) bool {
	l := s.sessions.Get(sub.latest)
	full := func(to session.ShardID) bool { return to != 0 && s.streams.To(feedKey(to)).Len() >= maxFeedEntries }
	return l != nil && (full(l.owner) || full(l.grant.Target) || full(l.spare.Target))
}

// Part carries out some of a batch, or nothing if it lacks a claim.
func (s *State) Part(p *admin.Part, unixMs int64) *admin.PartDone {
	if !s.hasClaims(p) {
		return &admin.PartDone{}
	}
	done := &admin.PartDone{Places: p.Places, Results: make([]admin.Result, 0, len(p.Places))}
	for i := range p.Change.Changes {
		done.Results = append(done.Results, s.Change(&p.Change.Changes[i], unixMs))
	}
	for i := range p.Put.Subscribers {
		in, result := &p.Put.Subscribers[i], admin.Result{Outcome: admin.NumberTaken} // by an earlier row, under the same claim
		if _, sub := s.find(in.IMSI); !sub.lacks(in.MSISDN) || s.subscribers.holdersOf(in.MSISDN) == 0 || sub == nil && !s.mayCreate(in) {
			result = s.Provision(in, unixMs)
		}
		done.Results = append(done.Results, result)
	}
	for _, outcome := range p.Refusals {
		done.Results = append(done.Results, admin.Result{Outcome: outcome})
	}
	if s.HasRehomed() {
		done.LeaveOutRehomed()
	}
	return done
}

// lacks reports whether a number is given, and is not that of the subscriber, which may be nil.
func (sub *subscriber) lacks(n session.MSISDN) bool {
	return n.Key() != 0 && (sub == nil || sub.msisdn.Key() != n.Key())
}

// Provision is Put on the request's terms. It ends a session that was begun under keys that the subscriber no longer has.
func (s *State) Provision(in *admin.Subscriber, unixMs int64) admin.Result {
	_, sub := s.find(in.IMSI)
	switch {
	case sub != nil:
	case s.mayCreate(in):
		return s.Put(in)
	case s.HasRehomed():
		return admin.Result{Outcome: admin.Rehomed}
	default:
		return admin.Result{Outcome: admin.Invalid}
	}
	keys := sub.keys()
	changes, possible := s.standingChanges(sub, in)
	switch {
	case !s.old && !in.KeepKeys && keys != (aka.Keys{K: in.K, OPc: in.OPc}) && !in.Terms.Has(admin.ReplaceKeys):
		return admin.Result{Outcome: admin.OtherKeys, Version: sub.version}
	case len(changes) > 0 && !in.Terms.Has(admin.ReplaceStanding):
		return admin.Result{Outcome: admin.OtherStanding, Version: sub.version}
	case !possible:
		return admin.Result{Outcome: admin.BalanceTooLow, Version: sub.version}
	}
	result := s.Put(in)
	if result.Outcome != admin.Updated && result.Outcome != admin.Unchanged {
		return result
	}
	if sub.keys() != keys {
		s.doom(sub, unixMs)
	}
	for i := range changes {
		result = s.apply(sub, &changes[i], unixMs)
	}
	return result
}

// standingChanges returns what would give a subscriber the bar, the way of paying and the balance that a request gives.
func (s *State) standingChanges(sub *subscriber, in *admin.Subscriber) (changes []admin.Change, possible bool) {
	switch {
	case !in.Terms.Has(admin.GivesBar) || in.Barred == sub.barred:
	case in.Barred:
		changes = append(changes, admin.Change{Action: admin.Bar})
	default:
		changes = append(changes, admin.Change{Action: admin.Unbar})
	}
	otherBalance := in.Terms.Has(admin.GivesBalance) && !s.hasBalance(sub, in.BalanceBytes)
	switch {
	case !in.Terms.Has(admin.GivesPayment):
	case in.Prepaid && (!sub.prepaid || otherBalance):
		bytes, possible := s.lastingPart(sub, in)
		return append(changes, admin.Change{Action: admin.SetBalance, Bytes: bytes}), possible
	case !in.Prepaid && sub.prepaid:
		changes = append(changes, admin.Change{Action: admin.SetPostpaid})
	}
	return changes, true
}

// balance is below zero after an overspend.
func (sub *subscriber) balance() int64 { return int64(sub.allowance - sub.spent) }

// Put creates or updates a subscriber. It never lowers an epoch, a version, or an SQN that is of any use.
func (s *State) Put(in *admin.Subscriber) admin.Result {
	row, known := s.subscribers.rowOf(in.IMSI)
	fresh := !known || s.subscribers.at(row).deleted
	plan := 0
	if in.Plan != "" {
		_, member := s.find(in.IMSI)
		plan = s.planToJoin(in.Plan, member)
	} else if !fresh {
		plan = int(s.subscribers.at(row).plan)
	}
	switch {
	case plan < 0:
		return admin.Result{Outcome: admin.NoPlan}
	case fresh && in.KeepKeys:
		return admin.Result{Outcome: admin.NoSubscriber}
	case in.IMSI.Key() == 0 || in.SQN > aka.MaxSQN || in.BalanceBytes > math.MaxInt64 || in.Anchor != 0 && !slices.Contains(s.layout.Grounds, in.Anchor):
		return admin.Result{Outcome: admin.Invalid}
	case !fresh && s.feedFull(s.subscribers.at(row)):
		return admin.Result{Outcome: admin.FeedFull}
	case fresh:
		row = s.rowFor(in)
		s.deleted--
	}
	sub := s.subscribers.at(row)
	before := *sub
	s.subscribers.setPlan(sub, uint16(plan))
	sub.merge(in)
	if !s.old && aka.UsedUp(sub.sqn) && (fresh || sub.keys() != before.keys()) {
		sub.sqn = in.SQN % aka.MaxSQN // the last SIM's range is used up, and would leave this one too few challenges
	}
	s.subscribers.renumbered(row, before.msisdn, sub.msisdn)
	switch {
	case fresh:
		sub.deleted, sub.barred, sub.prepaid = false, in.Barred, in.Prepaid
		s.setMaybeDoubled(sub, false)
		sub.version++
		s.newCredit(sub, sub.version, in.BalanceBytes)
		s.inheritTopUps(sub.imsi, in.TopUps)
		if in.Terms.Has(admin.Moved) {
			s.desk.past(sub.imsi).movedAt = s.desk.clock
		}
		sub.edited = s.desk.operation
		s.notePut(sub, event.Created)
		s.grantMonth(sub)
		return admin.Result{Outcome: admin.Created, Version: sub.version}
	case *sub == before:
		return admin.Result{Outcome: admin.Unchanged, Version: sub.version}
	case sub.plan != before.plan:
		s.grantMonth(sub)
		s.newProfile(sub)
	case sub.version != before.version:
		s.newProfile(sub)
	}
	sub.edited = s.desk.operation
	s.notePut(sub, event.Edited)
	return admin.Result{Outcome: admin.Updated, Version: sub.version}
}

func (sub *subscriber) merge(in *admin.Subscriber) {
	if !in.KeepKeys {
		sub.k, sub.opc = in.K, in.OPc
	}
	if in.MSISDN != (session.MSISDN{}) || in.Terms.Has(admin.NoNumber) {
		sub.msisdn = in.MSISDN
	}
	if in.Anchor != 0 {
		sub.anchor = in.Anchor
	}
	sub.raise(in)
}

func (sub *subscriber) raise(in *admin.Subscriber) {
	sub.sqn, sub.epoch, sub.version = max(sub.sqn, in.SQN), max(sub.epoch, in.Epoch), max(sub.version, in.Version)
}

// Change makes one edit.
func (s *State) Change(ch *admin.Change, unixMs int64) admin.Result {
	if ch.Action == admin.MarkSole {
		return admin.Result{Outcome: s.markSole(ch.IMSI)}
	}
	_, sub := s.find(ch.IMSI)
	if sub == nil && s.MovedTo(ch.IMSI) != 0 {
		return admin.Result{Outcome: admin.Rehomed}
	}
	if sub == nil {
		return admin.Result{Outcome: admin.NoSubscriber}
	}
	if ch.Action != admin.Bar && ch.Action != admin.Delete && s.feedFull(sub) {
		return admin.Result{Outcome: admin.FeedFull, Version: sub.version}
	}
	return s.apply(sub, ch, unixMs)
}

func (s *State) apply(sub *subscriber, ch *admin.Change, unixMs int64) admin.Result {
	sub.edited = s.desk.operation
	outcome := s.edit(sub, ch, unixMs)
	if outcome == admin.Updated {
		s.noteChange(sub, ch)
	}
	return admin.Result{Outcome: outcome, Version: sub.version}
}

func (s *State) edit(sub *subscriber, ch *admin.Change, unixMs int64) admin.Outcome {
	switch ch.Action {
	case admin.Bar, admin.Unbar:
		if ch.Action == admin.Unbar && sub.barred && ch.IfVersion != 0 && ch.IfVersion != sub.version && s.AtLevel(level.V4) {
			return admin.OtherVersion
		}
		return s.setBarred(sub, ch.Action == admin.Bar)
	case admin.FixAddress:
		return s.fixAddress(sub, ch.Address)
	case admin.UnfixAddress:
		return s.setFixed(sub, 0)
	case admin.Delete:
		s.remove(sub, unixMs)
		return admin.Updated
	case admin.TopUp, admin.AddBundle:
		return s.topUp(sub, ch)
	case admin.SetPlan:
		plan := s.planToJoin(ch.Plan, sub)
		if plan < 0 {
			return admin.NoPlan
		}
		if plan == int(sub.plan) {
			return admin.Unchanged
		}
		s.subscribers.setPlan(sub, uint16(plan))
		s.grantMonth(sub)
	case admin.SetBalance:
		if ch.Bytes > math.MaxInt64 {
			return admin.Invalid
		}
		if !s.hasRoomForBalance(sub) {
			return admin.AccountsFull
		}
		sub.prepaid = true
		s.newCredit(sub, sub.version+1, min(ch.Bytes+s.expiring(sub), math.MaxInt64))
	case admin.SetPostpaid:
		if !sub.prepaid {
			return admin.Unchanged
		}
		sub.prepaid = false
	default:
		return admin.Invalid
	}
	s.newProfile(sub)
	return admin.Updated
}

func (s *State) setBarred(sub *subscriber, barred bool) admin.Outcome {
	if sub.barred == barred {
		return admin.Unchanged
	}
	if sub.barred = barred; !barred {
		s.forgiveDenial(sub)
		s.mailboxes.Reachable(sub.imsi)
	}
	s.newProfile(sub)
	if l := s.sessions.Get(sub.latest); l != nil && !flaw.On(flaw.Revocation) {
		s.feedAnchors(l.address, &peer.Bar{ID: l.id, Barred: barred || l.doomed}, true)
	}
	return admin.Updated
}

// remove bars a subscriber at once, erases its keys and ends its session.
func (s *State) remove(sub *subscriber, unixMs int64) {
	s.setBarred(sub, true)
	s.setFixed(sub, 0)
	row, _ := s.subscribers.rowOf(sub.imsi)
	s.subscribers.renumbered(row, sub.msisdn, session.MSISDN{})
	sub.deleted, sub.k, sub.opc, sub.msisdn, sub.anchor = true, [16]byte{}, [16]byte{}, session.MSISDN{}, 0
	s.deleted++
	sub.month, sub.monthSize, sub.monthBytes = 0, 0, 0
	s.desk.bundles.draw(sub.imsi, math.MaxUint64)
	s.doom(sub, unixMs)
	s.mailboxes.Removed(sub.imsi)
}

// doom recalls a subscriber's session for good, and has its anchor bar it, in case the owner is out of reach.
// The session then stays parked, because the phone may not have heard and may keep its address.
func (s *State) doom(sub *subscriber, unixMs int64) {
	l := s.sessions.Get(sub.latest)
	if l == nil {
		return
	}
	if !sub.barred {
		s.feedAnchors(l.address, &peer.Bar{ID: l.id, Barred: true}, true)
	}
	l.doomed, l.waiter = true, nil
	s.withdraw(l, &l.spare)
	s.fenceIfDoomed(l)
	s.take(l, unixMs)
}

// fenceIfDoomed tells the anchor of a session that is parked for good, so that those who send to it hear that it has gone.
func (s *State) fenceIfDoomed(l *live) {
	if l.doomed && l.owner == 0 && !s.old {
		s.feedAnchors(l.address, &peer.Route{Ref: session.Ref{ID: l.id, Epoch: session.EveryEpoch}}, false)
	}
}

func (s *State) fixAddress(sub *subscriber, a session.Address) admin.Outcome {
	l := s.sessions.Get(sub.latest)
	switch {
	case sub.fixed != 0 && (a == 0 || a == sub.fixed):
		return admin.Unchanged
	case l != nil && (a == 0 || a == l.address):
		a = l.address
	case a == 0:
		p := s.poolFor(sub, s.self)
		if p == nil {
			return admin.AddressTaken
		}
		a = p.allocate()
	case s.poolOf(a) == nil:
		return admin.AddressForeign
	case !s.poolOf(a).reserve(a):
		return admin.AddressTaken
	}
	return s.setFixed(sub, a)
}

// setFixed replaces the fixed address with one that is already held, or with none.
func (s *State) setFixed(sub *subscriber, a session.Address) admin.Outcome {
	old := sub.fixed
	if old == a {
		return admin.Unchanged
	}
	sub.fixed = a
	if l := s.sessions.Get(sub.latest); old != 0 && (l == nil || l.address != old) {
		s.retire(old, sub.latest)
	}
	return admin.Updated
}
