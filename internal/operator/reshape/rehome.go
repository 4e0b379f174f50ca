package reshape

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file moves subscribers between homes, in the rounds that model/federation/rehoming.go describes.

// progressEvery is how often the operator is told how far a round has come.
const progressEvery = 2 * time.Second

func (p *Plan) describeRehoming() {
	t := p.wish
	for _, r := range t.UnfinishedRehomings() {
		p.Lines = append(p.Lines, fmt.Sprintf("Move %.3g%% of the subscribers of %s from %s to %s, with their sessions and their share of the addresses.",
			100*t.ShareOf(r), t.Core(r.Realm).Name, t.ShardName(r.From.ID()), t.ShardName(r.To.ID())))
	}
}

// checkRehoming refuses to move subscribers where they would be less safe, or while the homes are in no state to.
func (r *Reshaper) checkRehoming(ctx context.Context, p *Plan) error {
	t, wanted := p.wish, p.wish.WantedRehomings()
	if len(wanted) == 0 || r.LeaveRetiring {
		return nil
	}
	if r.WithoutMajority {
		return errors.New("subscribers cannot change homes without a majority, since two operators could then give one slot to two shards")
	}
	for _, move := range wanted {
		if err := checkAsSafe(t, "subscribers", move.From.ID(), move.To.ID()); err != nil {
			return err
		}
	}
	status, err := r.Client.Status(ctx)
	leaders := status.Leaders()
	for _, home := range p.from.Homes {
		switch leader := leaders[home]; {
		case leader == nil: // each step waits for it
		case leader.Closed:
			return fmt.Errorf("%s is closed, so no subscriber can change homes until `baton restore` has finished", t.ShardName(home))
		case leader.MaybeDoubled > 0:
			return fmt.Errorf("%s has %d subscribers that another home may have too, and no shard can hold both copies; see docs/guides/upgrade.md", t.ShardName(home), leader.MaybeDoubled)
		}
	}
	return err
}

// checkAsSafe refuses to move something to a shard that survives less than the one that has it.
func checkAsSafe(t *federation.Topology, what string, from, to session.ShardID) error {
	if site := t.CriticalSite(to); site != 0 && t.CriticalSite(from) == 0 {
		return fmt.Errorf("the %s at %s survive the loss of any site, and at %s would not survive that of %s", what, t.ShardName(from), t.ShardName(to), t.SiteName(site))
	}
	if t.Replicas(to) < min(t.Replicas(from), 3) {
		return fmt.Errorf("%s has fewer than three nodes, so the %s at %s would be less safe there", t.ShardName(to), what, t.ShardName(from))
	}
	return nil
}

// move takes every step that is left, for subscribers and for ranges.
func (r *Reshaper) move(ctx context.Context) error {
	for {
		next, more := r.topology().NextMoveStep()
		if !more {
			return nil
		}
		if err := r.awaitMoveStep(ctx); err != nil {
			return err
		}
		if err := r.placeCessions(ctx, &next); err != nil {
			return err
		}
		if err := r.Publish(ctx, next); err != nil {
			return err
		}
		if err := r.awaitHomes(ctx); err != nil {
			return err
		}
	}
}

// placeCessions has the givers of a round that a step announces keep their shares of their free addresses.
func (r *Reshaper) placeCessions(ctx context.Context, next *federation.File) error {
	status, err := r.Client.Status(ctx)
	leaders := status.Leaders()
	next.PlaceCessions(r.topology(), func(giver session.ShardID) (free []session.Address) {
		if leaders[giver] == nil {
			return nil
		}
		for _, a := range leaders[giver].Rehoming.FreeSample {
			free = append(free, session.AddressOf(a))
		}
		return free
	})
	return err
}

// awaitMoveStep waits for both kinds of move. The last thing before a switch of anchors is the check that they are reached.
func (r *Reshaper) awaitMoveStep(ctx context.Context) error {
	if r.topology().CallsOffAnchorMoves() {
		return nil
	}
	if err := r.awaitReanchoringStep(ctx); err != nil {
		return err
	}
	if err := r.awaitRehomingStep(ctx); err != nil || r.topology().Reanchoring() != federation.Joining {
		return err
	}
	return r.awaitReached(ctx)
}

// awaitRehomingStep waits until the next step may be taken.
func (r *Reshaper) awaitRehomingStep(ctx context.Context) error {
	round, open := r.topology().PendingRehomings()
	if len(round) == 0 {
		return nil
	}
	if open {
		if err := r.awaitGivers(ctx, round); err != nil {
			return err
		}
	}
	if err := r.awaitLayout(ctx, shardsOf(r.topology())); err != nil {
		return err
	}
	if err := r.awaitGateways(ctx); err != nil || open {
		return err
	}
	return r.awaitLeases(ctx, round)
}

// awaitLeases waits until every shard has had a lease from each taker. A session that moved to a home without one would fall silent.
func (r *Reshaper) awaitLeases(ctx context.Context, round []federation.Rehoming) error {
	t := r.topology()
	lapsed := func(l admin.Lease) bool {
		return !l.Recent && slices.ContainsFunc(round, func(move federation.Rehoming) bool { return move.To.ID() == l.Home })
	}
	return r.awaitLeaders(ctx, shardsOf(t), func(shard session.ShardID, leader *admin.NodeStatus) error {
		if leader == nil || slices.ContainsFunc(leader.Leases, lapsed) {
			return fmt.Errorf("%s does not hear a home that is to take subscribers", t.ShardName(shard))
		}
		return nil
	})
}

// awaitGivers waits until no giver has anything left to send. Its patience begins again whenever they have sent more.
func (r *Reshaper) awaitGivers(ctx context.Context, round []federation.Rehoming) error {
	var given, said int
	for giving, saidAt := true, time.Now(); giving; {
		err := await(ctx, r.Machine.Patience, r.Say, func() error {
			status, err := r.Client.Status(ctx)
			if err != nil {
				return err
			}
			given, err = progressOf(r.topology(), round, status.Leaders())
			giving = err != nil
			if given > said && time.Since(saidAt) >= progressEvery {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		r.Say("%d subscribers have moved.", given)
		said, saidAt = given, time.Now()
	}
	return nil
}

// progressOf counts the subscribers that have moved in a round, and says what the first giver that has not finished waits for.
func progressOf(t *federation.Topology, round []federation.Rehoming, leaders map[session.ShardID]*admin.NodeStatus) (given int, err error) {
	for _, giver := range t.Homes {
		if !slices.ContainsFunc(round, func(r federation.Rehoming) bool { return r.From.ID() == giver }) {
			continue
		}
		name, leader := t.ShardName(giver), leaders[giver]
		if leader == nil {
			err = cmp.Or(err, fmt.Errorf("%s does not answer, and may have subscribers left to move", name))
			continue
		}
		given += leader.Rehoming.Given
		switch awaited := leader.Rehoming.Awaits; {
		case !leader.Rehoming.Giving && leader.LayoutLogged >= t.LayoutVersion():
		case awaited != 0 && leaders[awaited] == nil:
			err = cmp.Or(err, fmt.Errorf("%s does not answer, and %s cannot finish moving subscribers until it does", t.ShardName(awaited), name))
		case slices.ContainsFunc(leader.Warnings, func(w admin.Warning) bool { return w.Code == "ledger_full" }):
			err = cmp.Or(err, fmt.Errorf("%s moves no subscriber while its ledger is full; export it", name))
		case leader.Rehoming.Busy != "":
			err = cmp.Or(err, fmt.Errorf("%s moves %s once it has gone two seconds with no attach or handover; bar it if it never does", name, leader.Rehoming.Busy))
		default:
			err = cmp.Or(err, fmt.Errorf("%s is moving subscribers", name))
		}
	}
	return given, err
}
