package home

import (
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// While a range moves, it has a second anchor, which is fed all that the first is. model/federation/reanchoring.go lists the steps.
// The home walks its sessions twice: to open their routes at the anchor that joins, and to close them at the one that parts.
// An anchor ignores what it is fed of a session that it lacks, so the walk's entries need only say how things stand.

// A step of the walk feeds up to one part in routesOneIn of a quota's rows, so that no attach waits long behind it.
const routesOneIn = 4

// reanchoring is a home's replicated part of that.
type reanchoring struct {
	walking bool
	next    Row // the first that the walk has not visited
	// asked follows the walk in each second anchor's feed. The answer comes behind the gateways' counts that it had kept.
	asked []reckoning
	// closingTwice has the retired addresses that neither of their two anchors has dropped yet.
	closingTwice map[session.Address]struct{}
}

func (r *reanchoring) code(c *wire.Codec) {
	c.Bool(&r.walking)
	wire.Int(c, &r.next)
	wire.List(c, &r.asked, (*reckoning).code)
	wire.Map(c, &r.closingTwice, func(*struct{}, *wire.Codec) {})
}

// beginReanchoringStep follows a layout that is at another step than the last.
func (s *State) beginReanchoringStep() {
	r, step := &s.reanchoring, s.layout.Reanchoring
	r.next, r.asked = 0, nil
	r.walking = (step == federation.Joining || step == federation.Parting) && slices.Contains(s.layout.Homes, s.self)
}

// secondAnchorOf returns zero unless the address's range is moving.
func (s *State) secondAnchorOf(a session.Address) session.ShardID {
	if s.layout.Reanchoring == federation.Anchored {
		return 0
	}
	if block := s.blockOf(a); block != nil && block.Range < len(s.layout.Anchorages) {
		return s.layout.Anchorages[block.Range].Second
	}
	return 0
}

// anchorsOf lists the one or two anchors of an address.
func (s *State) anchorsOf(a session.Address) []session.ShardID {
	if second := s.secondAnchorOf(a); second != 0 {
		return []session.ShardID{s.anchorOf(a), second}
	}
	return []session.ShardID{s.anchorOf(a)}
}

// feedAnchors feeds an entry to each anchor of an address. One that parts is told of no new session, since the walk may have passed it.
func (s *State) feedAnchors(a session.Address, e wire.Coder, urgent bool) {
	s.feed(s.anchorOf(a), e, urgent)
	_, opens := e.(*peer.Open)
	if second := s.secondAnchorOf(a); second != 0 && (!opens || s.layout.Reanchoring != federation.Parting) {
		s.feed(second, e, urgent)
	}
}

// mayWalkRoutes reports whether the walk has rows left, and no second anchor's feed is among some that are full.
func (s *State) mayWalkRoutes(full []session.ShardID) bool {
	return s.reanchoring.walking && !slices.ContainsFunc(s.layout.Anchorages, func(a federation.Anchorage) bool { return slices.Contains(full, a.Second) })
}

// walkRoutes takes the walk one quota further.
func (s *State) walkRoutes() {
	r := &s.reanchoring
	for left := quota.Part(routesOneIn); left.Any() && int(r.next) < s.subscribers.rows; r.next++ {
		l := s.sessions.Get(s.subscribers.at(r.next).latest)
		if l == nil || s.secondAnchorOf(l.address) == 0 {
			left.Look()
			continue
		}
		left.Change()
		s.visitRoute(l, s.secondAnchorOf(l.address))
	}
	if int(r.next) < s.subscribers.rows {
		return
	}
	r.walking = false
	for _, a := range s.layout.Anchorages {
		if a.Second != 0 && !slices.ContainsFunc(r.asked, func(asked reckoning) bool { return asked.shard == a.Second }) {
			r.asked = append(r.asked, s.reckon(a.Second, true))
		}
	}
}

// visitRoute closes a session's route at a second anchor that parts, and gives it whole to one that joins.
func (s *State) visitRoute(l *live, second session.ShardID) {
	if s.layout.Reanchoring == federation.Parting {
		s.feed(second, &peer.Close{ID: l.id}, false)
		return
	}
	route := peer.Route{Ref: l.ref(), Owner: l.owner}
	if l.doomed && l.owner == 0 {
		route.Epoch = session.EveryEpoch
	}
	s.feed(second, &peer.Open{ID: l.id, Address: l.address, TicketKey: l.ticketKey, Barred: s.subscribers.at(l.row).barred || l.doomed}, false)
	s.feed(second, &route, false)
}

func (s *State) describeReanchoring() admin.Reanchoring {
	r := &s.reanchoring
	st := admin.Reanchoring{Busy: r.walking}
	if r.walking {
		st.Unvisited = s.subscribers.rows - int(r.next)
	}
	for _, asked := range r.asked {
		if s.unanswered(asked) || uint64(s.dropped(s.holderOf[asked.shard])) < asked.number {
			st.Busy, st.Awaits = true, asked.shard
		}
	}
	return st
}
