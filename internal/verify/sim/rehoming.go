package sim

import (
	"fmt"
	"io"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file plays the part of `baton apply` that moves subscribers between homes, and has the operator follow them.

// RunRehoming is Run in a federation whose subscribers keep changing homes, while it grows, amid the faults.
func RunRehoming(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace), growing: true, rehoming: true}).result()
}

// rehomeAtRandom gives some realms to some ground shards, which may be new.
func (c *chaos) rehomeAtRandom(f *federation.File) {
	if len(c.topology.GroundShards) == 1 || len(c.topology.GroundShards) < 4 && c.chance(0.2) {
		federationtest.AddShard(f, oneOf(c.world, c.topology.Grounds...), oneOf(c.world, 1, 3))
	}
	for _, home := range c.topology.Homes {
		if home.Index() > 0 && len(c.topology.PoolsOf(home)) == 0 && c.chance(0.5) {
			f.Cores[home.Core()-1].Shards[home.Index()].Retire = true
		}
	}
	for _, realm := range c.topology.Realms {
		f.Cores[realm-1].SubscribersAt = c.someGroundShards(f)
	}
}

// someGroundShards names about half of those that stay.
func (c *chaos) someGroundShards(f *federation.File) (names []string) {
	for _, core := range f.Cores {
		for s := range core.Shards {
			if core.Kind == federation.Ground && !core.Retire && !core.Shards[s].Retire && c.chance(0.5) {
				names = append(names, fmt.Sprintf("%s.%d", core.Name, s))
			}
		}
	}
	return names
}

// rehome takes each step of moving subscribers and ranges as soon as it may be taken.
func (w *world) rehome(then func()) { w.whenAnchorsMayStep(func() { w.stepWhenHomesMay(then) }) }

func (w *world) stepWhenHomesMay(then func()) {
	next, more := w.topology.NextMoveStep()
	round, open := w.topology.PendingRehomings()
	step := func() {
		for i := next.Layout.OpenRehomings; i < len(next.Layout.Rehomings) && len(round) == 0; i++ {
			next.Layout.Rehomings[i].Unused = uint16(w.topology.Revision%3) * (federation.WholeShare / 3)
		}
		w.publish(next)
		w.rehome(then)
	}
	switch {
	case !more:
		w.removeHomes(then)
	case len(round) == 0:
		step()
	case !open:
		w.whenInForce(w.allShards(), func() {
			w.needed = w.topology.LayoutVersion()
			step()
		})
	default:
		w.whenInForce(w.allShards(), func() { w.whenGiven(round, step) })
	}
}

func (w *world) whenGiven(round []federation.Rehoming, then func()) {
	w.every(applyPollsEvery, func() bool {
		for _, r := range round {
			leader := w.statusOfLeader(r.From.ID())
			if leader == nil || leader.LayoutLogged < w.topology.LayoutVersion() || leader.Rehoming.Giving {
				return true
			}
		}
		w.mark("a round of rehoming is finished")
		then()
		return false
	})
}

// removeHomes removes the ground shards that are being retired, once nothing is on its way through them and billing has their records.
func (w *world) removeHomes(then func()) {
	t, senders := w.topology, w.allShards()
	going := slices.DeleteFunc(slices.Clone(t.GroundShards), func(s session.ShardID) bool { return !t.Leaving(s) || s == t.PlansKeeper() })
	if len(going) == 0 {
		then()
		return
	}
	busy := func(shard session.ShardID) bool {
		w.export(shard)
		leader := w.statusOfLeader(shard)
		return leader == nil || leader.FeedBacklog+leader.OutboxRecords+leader.UnrecordedAccounts+int(leader.LedgerRecords) > 0
	}
	w.whenInForce(w.allShards(), func() {
		w.every(applyPollsEvery, func() bool {
			senders = slices.DeleteFunc(senders, func(s session.ShardID) bool {
				leader := w.statusOfLeader(s)
				return leader != nil && leader.Rehoming.ForLeaving == 0
			})
			if len(senders) > 0 || slices.ContainsFunc(going, busy) {
				return true
			}
			w.mark("a home is removed")
			w.removeShards(going)
			then()
			return false
		})
	})
}

// findHome follows the homes' referrals to the shard that answers for a subscriber now.
func (w *world) findHome(s *subscriber, then func()) {
	if len(w.topology.Issuers()) == 0 {
		then()
		return
	}
	if w.topology.Gone(s.home) {
		s.home = w.topology.HomeShard(s.realm, s.sim.IMSI)
	}
	asked := s.home
	callOr(w, asked, admin.Survey{Get: admin.GetSubscribers{IMSIs: []session.IMSI{s.sim.IMSI}}}, func() { w.findHome(s, then) }, func(found admin.Surveyed) {
		s.home = found.Referral(w.topology, 0, s.realm, asked)
		if s.home == asked {
			then()
			return
		}
		w.mark("the operator is referred to another home")
		w.findHome(s, then)
	})
}

// callHome is call for a change of one subscriber, wherever that is.
func (w *world) callHome(s *subscriber, request admin.Request[[]admin.Result], then func([]admin.Result)) {
	w.findHome(s, func() {
		call(w, s.home, request, func(r []admin.Result) {
			if r[0].Outcome == admin.Rehomed {
				w.callHome(s, request, then)
			} else {
				then(r)
			}
		})
	})
}

// noteLessor follows whose lease a replica goes by for a session. That must be the shard that its id names, or one that has held its subscriber's slot.
func (w *world) noteLessor(l *life, h *session.Held) {
	if h.Lessor() != h.ID.Home() && !w.mayHaveBeenHome(h.Lessor(), h.IMSI) {
		w.fail("cut_off", "%v goes by the lease of %v, which has never been the home of %v", l.id, h.Lessor(), h.IMSI)
	}
	if was := l.lessors[h.ID]; was != 0 && was != h.Lessor() && l.epochs[h.ID] == h.Epoch {
		w.mark("a session changes homes while " + h.Phase.String())
		if h.Profile.Prepaid {
			w.mark("a prepaid session changes homes")
		}
	}
	l.lessors[h.ID] = h.Lessor()
}

func (w *world) mayHaveBeenHome(shard session.ShardID, imsi session.IMSI) bool {
	t := w.topology
	return len(t.Issuers()) > 0 && (t.Gone(shard) || slices.Contains(t.HomesEver(imsi), shard))
}

// callOr is call for a shard that may be removed before it has answered.
func callOr[A any](w *world, to session.ShardID, request admin.Request[A], removed func(), then func(A)) {
	over := false
	call(w, to, request, func(a A) {
		if !over {
			over = true
			then(a)
		}
	})
	w.every(callRetry/2, func() bool {
		if !over && w.topology.Gone(to) {
			over = true
			removed()
		}
		return !over
	})
}
