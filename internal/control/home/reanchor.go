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

// reanchoring is a home's walk of its sessions while a range of addresses changes anchors.
//
// Invariant: it is busy until each second anchor has applied the whole walk and has answered, and the next step waits for that.
type reanchoring struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	feeds       *feeds
	addresses   *addresses

	walking bool
	next    Row // the first that the walk has not visited
	// asked follows the walk in each second anchor's feed. The answer comes behind the gateways' counts that it had kept.
	asked []reckoning
}

func (r *reanchoring) code(c *wire.Codec) {
	c.Bool(&r.walking)
	wire.Int(c, &r.next)
	wire.List(c, &r.asked, (*reckoning).code)
	wire.Map(c, &r.addresses.closingTwice, func(*struct{}, *wire.Codec) {})
}

// beginStep follows a layout that is at another step than the last.
func (r *reanchoring) beginStep() {
	step := r.layout.Reanchoring
	r.next, r.asked = 0, nil
	r.walking = (step == federation.Joining || step == federation.Parting) && slices.Contains(r.layout.Homes, r.self)
}

// secondAnchorOf returns zero unless the address's range is moving.
func (as *addresses) secondAnchorOf(a session.Address) session.ShardID {
	if as.layout.Reanchoring == federation.Anchored {
		return 0
	}
	if block := as.blockOf(a); block != nil && block.Range < len(as.layout.Anchorages) {
		return as.layout.Anchorages[block.Range].Second
	}
	return 0
}

// anchorsOf lists the one or two anchors of an address.
func (as *addresses) anchorsOf(a session.Address) []session.ShardID {
	if second := as.secondAnchorOf(a); second != 0 {
		return []session.ShardID{as.anchorOf(a), second}
	}
	return []session.ShardID{as.anchorOf(a)}
}

// feedAnchors feeds an entry to each anchor of an address. One that parts is told of no new session, since the walk may have passed it.
func (as *addresses) feedAnchors(a session.Address, e wire.Coder, urgent bool) {
	as.feeds.feed(as.anchorOf(a), e, urgent)
	_, opens := e.(*peer.Open)
	if second := as.secondAnchorOf(a); second != 0 && (!opens || as.layout.Reanchoring != federation.Parting) {
		as.feeds.feed(second, e, urgent)
	}
}

// mayWalkRoutes reports whether the walk has rows left, and no second anchor's feed is among some that are full.
func (r *reanchoring) mayWalkRoutes(full []session.ShardID) bool {
	return r.walking && !slices.ContainsFunc(r.layout.Anchorages, func(a federation.Anchorage) bool { return slices.Contains(full, a.Second) })
}

// walkRoutes takes the walk one quota further.
func (r *reanchoring) walkRoutes() {
	for left := quota.Part(routesOneIn); left.Any() && int(r.next) < r.subscribers.rows; r.next++ {
		l := r.sessions.Get(r.subscribers.at(r.next).latest)
		if l == nil || r.addresses.secondAnchorOf(l.address) == 0 {
			left.Look()
			continue
		}
		left.Change()
		r.visitRoute(l, r.addresses.secondAnchorOf(l.address))
	}
	if int(r.next) < r.subscribers.rows {
		return
	}
	r.walking = false
	for _, a := range r.layout.Anchorages {
		if a.Second != 0 && !slices.ContainsFunc(r.asked, func(asked reckoning) bool { return asked.shard == a.Second }) {
			r.asked = append(r.asked, r.feeds.reckon(a.Second, true))
		}
	}
}

// visitRoute closes a session's route at a second anchor that parts, and gives it whole to one that joins.
func (r *reanchoring) visitRoute(l *liveSession, second session.ShardID) {
	if r.layout.Reanchoring == federation.Parting {
		r.feeds.feed(second, &peer.Close{ID: l.id}, false)
		return
	}
	route := peer.Route{Ref: l.ref(), Owner: l.owner}
	if l.terminated && l.owner == 0 {
		route.Epoch = session.EveryEpoch
	}
	r.feeds.feed(second, &peer.Open{ID: l.id, Address: l.address, TicketKey: l.ticketKey, Barred: r.subscribers.at(l.row).barred || l.terminated}, false)
	r.feeds.feed(second, &route, false)
}

func (r *reanchoring) describe() admin.Reanchoring {
	st := admin.Reanchoring{Busy: r.walking}
	if r.walking {
		st.Unvisited = r.subscribers.rows - int(r.next)
	}
	for _, asked := range r.asked {
		if r.feeds.unanswered(asked) || uint64(r.feeds.dropped(r.feeds.holderOf[asked.shard])) < asked.number {
			st.Busy, st.Awaits = true, asked.shard
		}
	}
	return st
}
