package home

import "baton/internal/model/session"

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
