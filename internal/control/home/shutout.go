package home

import (
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// The radio knows no certificates, so an edge whose credentials are revoked could go on using the epochs whose secrets it has.
// The home therefore ends those sessions. Their UEs register again, at another edge.
// A renewal takes no secret from a thief, so this goes on after it, for the secrets that were given before the revocation.

// ShutOut ends a relayed session, if it is still under that epoch.
type ShutOut struct{ session.Ref }

// ShutOutRevokedEdges takes one step of a round of all sessions, if any edge has been revoked.
func (l *Leader) ShutOutRevokedEdges(t *federation.Topology) {
	stolen := func(g given) bool { return t.Revoked(g.edge) || g.serial < t.RevokedAt(g.edge) }
	if !slices.ContainsFunc(t.Edges(), func(edge session.NodeID) bool { return stolen(given{edge: edge}) }) {
		return
	}
	st := l.state
	for range min(reclaimRows, st.subscribers.rows) {
		l.shutOutRow = (l.shutOutRow + 1) % Row(st.subscribers.rows)
		s := st.sessions.Get(st.subscribers.at(l.shutOutRow).latest)
		if s == nil || s.secrets == nil || s.isOver() {
			continue
		}
		if slices.ContainsFunc(s.secrets.givenTo[:], func(g given) bool { return g.epoch == s.epoch && stolen(g) }) {
			l.post.Propose(&ShutOut{s.ref()}, false)
		}
	}
}

// ShutOut applies the command.
func (mb *mobility) ShutOut(c *ShutOut, unixMs int64) {
	l := mb.sessions.Get(c.ID)
	if l == nil || l.secrets == nil || l.epoch != c.Epoch {
		return
	}
	l.secrets.superseded = true
	mb.withdraw(l, &l.spare)
	mb.take(l, unixMs)
}
