package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// located is where a subscriber lives, and its number. Its home is zero if it does not exist.
type located struct {
	home   session.CoreID
	number session.MSISDN
	// doubled says that another home has it too, which is looked for only if the row needsOneCopy.
	doubled bool
	// left has the homes at which it was deleted, and what each remembers.
	left map[session.ShardID]*admin.SubscriberInfo
}

// locate looks for the items' subscribers at every home. Once it has found them all, the other homes no longer matter.
func (r *round) locate(ctx context.Context, items []int) error {
	candidates, found := places{}, r.found
	for _, i := range items {
		found[i] = located{}
		for _, ground := range r.realms() {
			candidates.add(r.shardOf(ground, i), i)
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var mu sync.Mutex
	missing := len(items)
	err := candidates.each(func(shard session.ShardID, items []int) error {
		held, err := r.survey(ctx, shard, items, true)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range held {
			switch at := &found[h.item]; {
			case h.Deleted:
				at.noteLeft(shard, h.SubscriberInfo)
			case at.home == 0:
				at.home, at.number = h.HomeAt(shard), h.MSISDN
				if !h.elsewhere && (!h.MaybeDoubled || !r.needsOneCopy(h.item)) {
					missing--
				}
			case h.MaybeDoubled:
				at.doubled = r.needsOneCopy(h.item)
			}
		}
		if missing == 0 {
			stop(errFound)
		}
		return err
	})
	if missing == 0 {
		return nil
	}
	return err
}

// needsOneCopy reports whether a row may bar its subscriber, set its balance or end its SIM. It is written at one home, so a second copy would go on.
func (r *round) needsOneCopy(i int) bool {
	terms := r.subscribers[i].Terms
	return terms.Has(admin.GivesBar) || terms.Has(admin.GivesPayment) || terms.Has(admin.ReplaceKeys)
}

// put creates or updates each subscriber at the one home where it lives, or is to live. That takes a further round
// if a rival has come between, or if rows compete. The request's deadline bounds the rounds.
func (s *server) put(ctx context.Context, subscribers model.Subscribers) ([]admin.Result, error) {
	return s.putBy(ctx, round{subscribers: subscribers})
}

// putBy is put by rounds that each begin as a copy of one.
func (s *server) putBy(ctx context.Context, each round) ([]admin.Result, error) {
	subscribers := each.subscribers
	named := slices.Clone(subscribers)
	for i := range named {
		named[i].Terms &^= admin.WholeBalance // the level sets that, and a repeat must be known across an upgrade
	}
	ctx = forBody(ctx, &named)
	b := s.newBatch(ctx, len(subscribers), func(i int) session.IMSI { return subscribers[i].IMSI })
	floors := model.MarginsFor(s.node.Topology().Restore.LostSeconds)
	unkeyed := repeatOf(ctx).key == ""
	for i := range subscribers {
		floors.Lift(&subscribers[i].Subscriber)
		subscribers[i].Terms &^= admin.Unkeyed // the compact form could state it
		if unkeyed && subscribers[i].Terms.Has(admin.ReplaceStanding) {
			subscribers[i].Terms |= admin.Unkeyed
		}
	}
	for !b.finished() {
		if err := b.nextRound(); err != nil {
			return b.results, err
		}
		began := time.Now()
		r := each
		r.batch, r.found = b, make([]located, len(subscribers))
		if err := r.run(ctx); errors.Is(err, errUnclaimed) {
			time.Sleep(rand.N(time.Since(began) + 1)) // or two rivals might outbid each other in step
		} else if err != nil {
			return b.results, err
		}
	}
	return b.results, nil
}

// round is one try at the rows of a put that are still undone. admin.Claim has its steps.
type round struct {
	*batch
	subscribers model.Subscribers
	found       []located
	taken       map[int]bool // the rows whose number another subscriber has
	ballot      admin.Ballot
	// enrolsAt is set for a roamer's registration. Only that home is asked, and the row's plan is only for a new subscriber.
	enrolsAt session.CoreID
}

// realms returns those at which the round's subscribers may live.
func (r *round) realms() []session.CoreID {
	if r.enrolsAt != 0 {
		return []session.CoreID{r.enrolsAt}
	}
	return r.topology.Realms
}

// row returns what is written for an item.
func (r *round) row(i int) admin.Subscriber {
	row := r.subscribers[i].Subscriber
	if r.enrolsAt != 0 && r.found[i].home != 0 {
		row.Plan = ""
	}
	return row
}

func (r *round) run(ctx context.Context) error {
	if err := r.locate(ctx, r.undone(r.all())); err != nil {
		return err
	}
	if err := r.claimAndLook(ctx, r.undone(r.all())); err != nil {
		return err
	}
	targets, refused, outcomes := r.place(r.undone(r.all()))
	if err := r.refuse(ctx, refused, func(i int) admin.Outcome { return outcomes[i] }); err != nil {
		return err
	}
	if err := r.inherit(ctx, targets); err != nil {
		return err
	}
	brings := func(_ session.ShardID, i int) int { return len(r.subscribers[i].TopUps) }
	return targets.eachWith(brings, func(shard session.ShardID, items []int) error {
		return r.write(forFormerPart(ctx, items[0]), shard, r.undone(items), func(items []int) admin.Part {
			rows := pick(items, r.row)
			return admin.Part{Put: admin.PutSubscribers{Subscribers: rows}, Ballot: r.ballot}
		})
	})
}

// claimAndLook claims the IMSIs that were not found and the numbers that are new, and then sees who has them.
func (r *round) claimAndLook(ctx context.Context, items []int) error {
	t, wanted := r.topology, claims{}
	var absent, numbered []int
	for _, i := range items {
		if r.found[i].home == 0 {
			absent = append(absent, i)
			for _, ground := range r.realms() {
				wanted.add(r.shardOf(ground, i), admin.ClaimedIMSI(r.imsi(i)))
			}
		}
		if r.renumbers(i) {
			numbered = append(numbered, i)
			for _, shard := range t.Homes {
				wanted.add(shard, admin.ClaimedNumber(r.subscribers[i].MSISDN))
			}
		}
	}
	r.ballot = admin.Ballot{Round: r.batch.round + 1, Draw: rand.Uint64()}
	if err := r.claim(ctx, r.ballot, wanted); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return r.locate(ctx, absent) })
	group.Go(func() error { return r.findTakenNumbers(ctx, numbered) })
	return group.Wait()
}

// place gives each row its shard, or a refusal and the shard that is to remember it. A shard takes its rows in order, but
// knows nothing of another's. So an IMSI or a number goes to one shard in a round, and rows that want it at another wait.
func (r *round) place(items []int) (targets, refused places, outcomes map[int]admin.Outcome) {
	t := r.topology
	targets, refused, outcomes = places{}, places{}, map[int]admin.Outcome{}
	homes, numbers := make(map[session.IMSI]session.CoreID, len(items)), map[uint64]session.ShardID{}
	waiting := map[session.IMSI]bool{}
	for _, i := range items {
		sub := &r.subscribers[i]
		home := cmp.Or(r.found[i].home, sub.Home, homes[sub.IMSI], t.DefaultHome(sub.IMSI))
		shard := r.shardOf(home, i)
		switch {
		case sub.Home != 0 && sub.Home != home, r.found[i].doubled, r.misplacesRoamer(i, home):
			refused[shard], outcomes[i] = append(refused[shard], i), admin.OtherHome
		case r.taken[i]:
			refused[shard], outcomes[i] = append(refused[shard], i), admin.NumberTaken
		case waiting[sub.IMSI], cmp.Or(homes[sub.IMSI], home) != home, cmp.Or(numbers[sub.MSISDN.Key()], shard) != shard:
			waiting[sub.IMSI] = true
		default:
			sub.Realm = admin.RealmAt(shard, home)
			homes[sub.IMSI], targets[shard] = home, append(targets[shard], i)
			if sub.MSISDN.Key() != 0 {
				numbers[sub.MSISDN.Key()] = shard
			}
		}
	}
	return targets, refused, outcomes
}
