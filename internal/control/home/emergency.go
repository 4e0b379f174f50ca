package home

import (
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A stand-in is attached with no proof of its keys: see federation.Access.UnauthenticatedIMSIs. That is safe only while it is barred,
// so that it reaches nothing but the emergency destinations, and while nobody is being served under it.

// vetStandIn says why a stand-in cannot be lent for the session to be, which is zero until it has been issued.
func (au *authentication) vetStandIn(sub *subscriber, toBe session.ID) session.Cause {
	l := au.sessions.Get(sub.latest)
	switch {
	case !sub.barred:
		return session.CauseAuthentication
	case l != nil && l.id != toBe && l.owner != 0:
		return session.CausePoolExhausted
	}
	return session.CauseNone
}

// lendStandIn is vetStandIn for the answer to a challenge. A session that this leader has proposed counts as one that has begun.
func (l *Leader) lendStandIn(c *challenge, sub *subscriber) session.Cause {
	if other := l.challenges.borrowers[c.row]; other != nil && other != c && other.Session > sub.latest {
		return session.CausePoolExhausted
	}
	cause := l.state.Authentication.vetStandIn(sub, c.Session)
	if cause == session.CauseNone {
		l.challenges.borrowers[c.row] = c
	}
	return cause
}

// An attach waits until no core can be serving the subscriber's last session, which for a silent core is the rest of its lease.
// A caller that has asked for emergency service alone overtakes that wait. Its session is a new one, on an address that no such core has, and its edge
// or phone lets it reach only the emergency destinations. The last session's address and credit are kept from every other, as after a renunciation,
// until its cores have dropped it or lost their leases. spec/overtaking.pml is the model.

// mayOvertake reports whether an attach that would wait need not. A native phone says Emergency in every attach, so it must also say Dialling.
func (l *Leader) mayOvertake(by *Caller, sub *subscriber, at session.ShardID) bool {
	return by.Emergency && (by.Edge != 0 || by.Dialling) && l.state.AtLevel(level.V5) && l.state.Addresses.poolFor(sub, at) != nil
}

// overtake begins a session in place of one that any core may still be serving.
func (mb *mobility) overtake(old *liveSession, k *SessionRequest, unixMs int64) {
	if owner, epoch := old.owner, old.epoch; owner != 0 {
		mb.dismissOwner(old)
		mb.park(old, unixMs)
		mb.holds.noteUnheard(old, &old.unheard.owners, owner, epoch)
	}
	old.waiter = nil
	mb.begin(k, old, unixMs)
}
