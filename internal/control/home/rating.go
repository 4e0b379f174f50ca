package home

import (
	"math"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/balance"
	"baton/internal/usage/billing"
)

// A count may reach the home long after its bytes were carried, and by way of a core that never saw them. So its date cannot say
// which month or bundle pays. Instead each beginning or end of one starts a rating version, which goes to the phone in its profile.
// The phone, its gateways and the phones that it calls keep a separate count under each, and the home charges that count to the
// parts which were in force under its version. spec/ratings.pml is the model.
//
// The allowance and the spend belong to the credit version, and run on. So the phone is never allowed a byte that no part will pay for.
//
// A phone of release 0.7.0 does not know rating versions, and is told of none. Its counts go by their dates: see old_dates.go.

func (sub *subscriber) ratingVersion() session.Version { return max(sub.rating, sub.creditVersion) }

// terms returns those under which the subscriber's latest session counts.
func (sub *subscriber) terms() billing.Terms {
	terms := billing.Terms{Version: sub.creditVersion, Balance: sub.creditVersion, Rated: sub.rated}
	if sub.rated {
		terms.Version = sub.ratingVersion()
	}
	return terms
}

// toldRating returns the RatingVersion of the subscriber's profile.
func (sub *subscriber) toldRating() session.Version {
	if sub.rated && sub.rating > sub.creditVersion {
		return sub.rating
	}
	return 0
}

// remainder returns that of a subscriber's profile. It leaves out what earlier sessions may need. There is none once the other
// credit is used up, so that the bill stops a phone that lies.
func (hs *holds) remainder(sub *subscriber) session.Remainder {
	if !sub.prepaid || sub.toldRating() == 0 || !sub.inSession || sub.own >= sub.allowed() {
		return session.Remainder{}
	}
	version, billed := hs.tabs.Get(sub.latest).LastRating()
	if version == 0 {
		return session.Remainder{}
	}
	parts := hs.bundles.partsOf(sub)
	after, bytes := parts.EndedFor(version)
	for _, h := range hs.of(sub) {
		bytes -= min(bytes, h.covered)
	}
	if bytes == 0 {
		return session.Remainder{}
	}
	return session.Remainder{Rating: version, Bytes: uint32(min(bytes, math.MaxUint32)), From: billed + after}
}

// beginCounting precedes a session, whose phone may know rating versions.
func (sub *subscriber) beginCounting(rated bool) {
	told := sub.toldRating()
	sub.rated = rated
	if sub.toldRating() != told || sub.rating > sub.version {
		sub.version++
	}
}

// momentOf returns that of bytes with a date, which were counted under some terms.
func momentOf(terms billing.Terms, unixMs int64) balance.Moment {
	if !terms.Rated {
		return balance.Moment{UnixMs: unixMs}
	}
	return balance.Moment{UnixMs: unixMs, Version: terms.Version}
}

// beginRating precedes the beginning or the end of a part of a subscriber's credit, and returns the moment of that.
// The subscriber's next profile has the new version.
func (al *allowances) beginRating(sub *subscriber) balance.Moment {
	now := balance.Moment{UnixMs: al.agreedUnixMs}
	if !al.AtLevel(level.V6) {
		return now
	}
	if sub.hasAttached() { // or nothing has been counted yet
		al.newRating(sub)
	}
	now.Version = sub.ratingVersion()
	return now
}

// hasAttached reports whether the IMSI's present holder has had a session.
func (sub *subscriber) hasAttached() bool {
	return sub.latest != 0 && sub.epoch >= sub.holder.FirstEpoch
}

// newRating starts a rating version. The session's counts under the last one may still be on their way.
func (bk *books) newRating(sub *subscriber) {
	l, t := bk.sessions.Get(sub.latest), (*billing.Tab)(nil)
	if l != nil {
		t = bk.tab(l.id)
		sub.rated = sub.rated || l.secrets != nil // an edge's session from below level 6
	}
	sub.rating = sub.version + 1
	if t != nil && sub.rated {
		t.OpenAccount(sub.terms(), l.epoch, bk.minute, bk.barriers.safeMinute())
	}
}
