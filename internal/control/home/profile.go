package home

import (
	"baton/internal/base/flaw"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"slices"
)

// profiles derives from a subscriber's row what a core needs to serve it, and feeds that to the cores that have its session.
//
// Invariant: a profile's version only rises, so a core or a phone can tell which of two is the later.
type profiles struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	feeds       *feeds
	plans       *plans
	bundles     *bundles
	anyPending  func(*subscriber) bool // of its holds
	tellSpend   func(*subscriber) session.Spend
	remainder   func(*subscriber) session.Remainder
	withdrawn   func(*liveSession) []session.Grant

	refresh refresh
}

// maxFeedEntries bounds what edits can add to the feed of a core that is away. Bars always pass.
const maxFeedEntries = 1 << 22

// of returns a subscriber's profile.
func (pr *profiles) of(sub *subscriber) session.Profile {
	return session.Profile{
		Version: sub.version, Barred: sub.barred, Service: pr.service(sub),
		Prepaid: sub.prepaid, AllowanceBytes: pr.plans.toldAllowance(sub), CreditVersion: sub.creditVersion, RatingVersion: sub.toldRating(),
		Grace: pr.AtLevel(level.V5) && pr.plans.mayOverdraw(sub) && !pr.plans.overdrawn(sub),
		Held:  pr.anyPending(sub), Remainder: pr.remainder(sub),
	}
}

// service returns what the subscriber's plan allows, less what it has forfeited.
func (pr *profiles) service(sub *subscriber) session.Service {
	service := pr.plans.list[sub.plan].Service
	if sub.slowed {
		service.SlowTo(SlowedBitsPerS)
	}
	if pr.pastAllowance(sub) {
		service.SlowTo(pr.plans.list[sub.plan].Tariff.SlowedBitsPerS)
	}
	switch {
	case !pr.plans.overdrawn(sub):
	case service.Voice && !service.Data && pr.AtLevel(level.V5): // its calls cannot pass as data
		service.SlowVoiceTo(pr.plans.list[sub.plan].Tariff.SlowedBitsPerS)
	default: // or marked packets would be free, and fast
		service.Voice, service.VoiceKbitPerS = false, 0
	}
	return service
}

// pastAllowance reports whether a subscriber's plan slows it now. One that has yet to get its first month is not.
func (pr *profiles) pastAllowance(sub *subscriber) bool {
	tariff := &pr.plans.list[sub.plan].Tariff
	if sub.prepaid {
		return pr.plans.overdrawn(sub)
	}
	return tariff.SlowedBitsPerS != 0 && (sub.month != 0 || tariff.AllowanceBytes == 0) && pr.bundles.expiring(sub) == 0
}

// newProfile raises the version and tells every core that may be serving the session.
func (pr *profiles) newProfile(sub *subscriber) {
	sub.version++
	pr.feedProfile(sub)
	l, told := pr.sessions.Get(sub.latest), pr.coresWithProfile(sub)
	if l == nil || l.terminated {
		return
	}
	for _, g := range pr.withdrawn(l) {
		if !slices.Contains(told[:], g.Target) {
			pr.feedProfileTo(g.Target, sub)
		}
	}
}

// reprofile follows a change that the calendar or the bill has made. If the profile differs, chores feed it to the cores, as fast as each takes them.
func (pr *profiles) reprofile(row Row, before session.Profile) {
	sub := pr.subscribers.at(row)
	if pr.of(sub) == before {
		return
	}
	sub.version++
	pr.oweProfile(row)
	pr.noteSlowed(sub)
}

func (pr *profiles) feedProfile(sub *subscriber) {
	for _, core := range pr.coresWithProfile(sub) {
		if core != 0 {
			pr.feedProfileTo(core, sub)
		}
	}
}

func (pr *profiles) feedProfileTo(core session.ShardID, sub *subscriber) {
	pr.feeds.feed(core, &peer.Update{ID: sub.latest, Profile: pr.of(sub), Spent: pr.tellSpend(sub)}, true)
}

// coresWithProfile returns the owner and the grantees of a subscriber's session, with a zero for each that it lacks.
func (pr *profiles) coresWithProfile(sub *subscriber) (cores [3]session.ShardID) {
	l := pr.sessions.Get(sub.latest)
	if l == nil || l.terminated || flaw.On(flaw.Revocation) {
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

// feedFull reports whether any core that has a subscriber's session has no room for another profile.
func (pr *profiles) feedFull(sub *subscriber) bool {
	l := pr.sessions.Get(sub.latest)
	full := func(to session.ShardID) bool { return to != 0 && pr.feeds.backlog(to) >= maxFeedEntries }
	return l != nil && (full(l.owner) || full(l.grant.Target) || full(l.spare.Target))
}

// feedPlan has every session on a plan fed its new profile.
func (pr *profiles) feedPlan(plan int) {
	if pr.AtLevel(level.V4) {
		pr.refresh.planChanged(plan)
		return
	}
	for row := range Row(pr.subscribers.rows) {
		if sub := pr.subscribers.at(row); int(sub.plan) == plan {
			pr.feedProfile(sub)
		}
	}
}
