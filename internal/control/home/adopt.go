package home

import (
	"bytes"
	"math"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// maxParked bounds the reports of one core about one session that wait for its marker. An honest core sends a few different ones.
const maxParked = 256

// adopt takes a parcel.
func (rh *rehoming) adopt(giver session.ShardID, p *parcel) {
	rh.takeNextPrefix()
	rh.adoptedAt = math.MaxInt64 // the next request's time replaces that
	rh.forwarders = withMember(rh.forwarders, giver)
	for _, name := range p.consumers { // so that the ledger drops no record before they come
		_ = rh.consumers.CommitLedger(rh.ledger, &admin.CommitLedger{Consumer: name, Reserve: true}) // one that finds no room is told when it comes
	}
	plans := make([]int, len(p.plans))
	for i := range plans {
		plans[i] = rh.adoptPlan(&p.plans[i], p.planRevision)
	}
	var cores []session.ShardID
	for i := range p.subscribers {
		b := &p.subscribers[i]
		for _, id := range b.sessions() {
			rh.forwarders = withMember(rh.forwarders, id.Home())
		}
		for _, core := range b.live.holders() {
			if !slices.Contains(cores, core) {
				cores = append(cores, core)
				rh.feeds.holder(core).inherited = append(rh.feeds.holder(core).inherited, inheritance{giver: giver, from: rh.feeds.end(core)})
			}
			rh.feeds.feed(core, &peer.Adopted{ID: b.liveID(), Giver: giver}, true)
			rh.arrivals[b.liveID()] = append(rh.arrivals[b.liveID()], arrival{core: core})
		}
		plan := plans[b.sub.plan]
		row := rh.unpack(b, plan)
		if !b.sub.deleted && (b.owed || b.ofLevel4 && rh.AtLevel(level.V5) || rh.plans.list[plan] != p.plans[b.sub.plan].Plan) {
			rh.profiles.newProfile(rh.subscribers.at(row))
		}
		rh.allowances.renewIfDue(row)
	}
}

// adoptPlan returns a plan's number here. If the giver was ahead, in the plan or in its month, this home catches up, so that nothing goes back.
func (rh *rehoming) adoptPlan(p *parcelPlan, revision uint64) int {
	if !p.Tariff.Deleted && (revision > rh.plans.revision || rh.plans.named(p.Name) < 0) {
		rh.plans.store(p.Plan)
	}
	if p.month != 0 {
		rh.allowances.Renew(&Renew{p.Name, p.Tariff.RenewsOn, p.Tariff.Zone, p.month})
	}
	return max(rh.plans.named(p.Name), 0) // only deleted subscribers are on a deleted plan
}

// arrival is a core whose EndMarker has yet to come, and the reports that it has sent straight here meanwhile.
type arrival struct {
	core   session.ShardID
	parked [][]byte
}

func (a *arrival) code(c *wire.Codec) {
	wire.Int(c, &a.core)
	wire.List(c, &a.parked, codeCopy)
}

func (rh *rehoming) arrivalOf(id session.ID, core session.ShardID) int {
	return slices.IndexFunc(rh.arrivals[id], func(a arrival) bool { return a.core == core })
}

// park keeps a report that may have overtaken earlier ones, and reports whether it is such a one.
func (rh *rehoming) park(id session.ID, core session.ShardID, report wire.Coder) bool {
	i := rh.arrivalOf(id, core)
	if i < 0 {
		return false
	}
	a, encoded := &rh.arrivals[id][i], peer.Reports.Append(nil, report)
	repeat := len(a.parked) > 0 && bytes.Equal(a.parked[len(a.parked)-1], encoded)
	if !repeat && len(a.parked) < maxParked {
		a.parked = append(a.parked, encoded)
	}
	return true
}

// takeMarker applies what was parked behind a core's EndMarker, and reports whether this home was waiting for that.
func (rh *rehoming) takeMarker(id session.ID, core session.ShardID) bool {
	i := rh.arrivalOf(id, core)
	if i < 0 {
		return false
	}
	parked := rh.arrivals[id][i].parked
	rh.arrivals[id] = slices.Delete(rh.arrivals[id], i, i+1)
	if len(rh.arrivals[id]) == 0 {
		delete(rh.arrivals, id)
	}
	for _, report := range parked {
		rh.Report(core, peer.Reports.Decode(report), rh.unixMs)
	}
	return true
}

// isArriving reports whether a session's last change of homes has yet to end at some core.
func (rh *rehoming) isArriving(l *liveSession, gone []session.ShardID) bool {
	return slices.ContainsFunc(rh.arrivals[l.id], func(a arrival) bool { return !slices.Contains(gone, a.core) })
}

// AwaitedMarkers counts the EndMarkers that are still to come. Their givers must not be removed before they have.
func (rh *rehoming) AwaitedMarkers(gone func(session.ShardID) bool) (markers int) {
	for _, cores := range rh.arrivals {
		for _, a := range cores {
			if !gone(a.core) {
				markers++
			}
		}
	}
	return markers
}

// inheritance is what a giver has yet to say of one core, which holds sessions of one parcel.
type inheritance struct {
	giver   session.ShardID
	from    stream.Position // in this home's feed to the core, where it adopted them
	cleared bool
}

func (x *inheritance) code(c *wire.Codec) {
	wire.Int(c, &x.giver)
	wire.Int(c, &x.from)
	c.Bool(&x.cleared)
}

// cleared says that a core serves the sessions of the giver's next parcel by the giver's lease no more.
type cleared struct{ core session.ShardID }

func (m *cleared) Code(c *wire.Codec) { wire.Int(c, &m.core) }

// flushed follows a cleared, behind all the counts of those sessions that the core had saved for the giver.
type flushed struct{ cleared }

func (h *holder) clear(giver session.ShardID) {
	if i := slices.IndexFunc(h.inherited, func(x inheritance) bool { return x.giver == giver && !x.cleared }); i >= 0 {
		h.inherited[i].cleared = true
	}
}

func (h *holder) flush(giver session.ShardID) {
	if i := slices.IndexFunc(h.inherited, func(x inheritance) bool { return x.giver == giver }); i >= 0 {
		h.inherited = slices.Delete(h.inherited, i, i+1)
	}
}

// servesNothing reports whether a core has no lease for any of this home's sessions, and must apply its feeds before it gets one.
func (h *holder) servesNothing() bool {
	return h.expired && !slices.ContainsFunc(h.inherited, func(x inheritance) bool { return !x.cleared })
}

// hasReckoned reports whether all the counts that came before a core's answer to a request are here, those that went by a giver too.
func (h *holder) hasReckoned(number uint64) bool {
	return h.reckoned >= number && (len(h.inherited) == 0 || uint64(h.inherited[0].from) >= number)
}

// allGiven follows a giver's last parcel of a round. The taker may then create subscribers in its new slots.
type allGiven struct{ round uint64 }

func (m *allGiven) Code(c *wire.Codec) { wire.Int(c, &m.round) }

// takeAllGiven treats every ballot that the giver has seen as if it had claimed here too: see admin.Claim.
func (rh *rehoming) takeAllGiven(giver session.ShardID, m *allGiven) {
	rh.takeNextPrefix()
	rh.directory.noteFinished(giver)
	rh.claims.outbid(m.round)
}
