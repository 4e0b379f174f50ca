package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// FindCaller says which edges may have a session's UE, or else which home to ask.
func (s *State) FindCaller(id session.ID) admin.CallerFound {
	l, dir := s.sessions.Get(id), s.Directory
	switch {
	case l == nil && dir.Elsewhere(id) != 0:
		return admin.CallerFound{Session: id, Referral: dir.Elsewhere(id)}
	case l == nil && id != 0 && dir.isForeign(id):
		return admin.CallerFound{Session: id, Referral: dir.Issuer(id)}
	case l == nil || l.secrets == nil || l.isOver():
		return admin.CallerFound{}
	}
	found := admin.CallerFound{Session: id}
	for _, held := range [...]session.Grant{{Target: l.owner, Epoch: l.epoch}, l.grant, l.spare} {
		for _, g := range l.secrets.givenTo {
			if held.Target != 0 && g.epoch == held.Epoch {
				found.At = append(found.At, admin.EdgeOfCore{Shard: held.Target, Edge: g.edge})
			}
		}
	}
	return found
}
