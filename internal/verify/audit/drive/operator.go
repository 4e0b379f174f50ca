package drive

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/verify/audit/record"
)

// desks is how many of the operator's clerks work at once. No two share a subscriber.
const desks = 12

// A subscriber's number modulo fates says what the operator does to it. The rest are left alone.
const (
	barring = iota
	replanning
	toppingUp
	deleting
	emptying
	fates = 11
)

var plans = []admin.Plan{
	{Name: "both", Service: session.Service{Voice: true, Data: true}},
	{Name: "voice", Service: session.Service{Voice: true}},
	{Name: "data", Service: session.Service{Data: true}},
	{Name: "neither"},
}

var slowPlan = admin.Plan{Name: "slow", Service: session.Service{Voice: true, Data: true, RateBitsPerS: 256_000}}

func firstBalance(i int) int64 {
	switch {
	case i%fates != toppingUp:
		return 0
	case floods(i): // it lasts about a minute at the plan's rate
		return 2_500_000
	case inCall(i) && i%3 != 0: // it lasts for between 10 s and a minute, so a stale count of its spending would be far behind
		return 100_000 + int64(i%13)*35_000
	}
	return 8000 + int64(i%9)*4000
}

func (r *run) subscriber(i int) model.Subscriber {
	sim, balance := r.sims[i], uint64(firstBalance(i))
	s := admin.Subscriber{IMSI: sim.IMSI, K: sim.K, OPc: sim.OPc, Prepaid: balance > 0, BalanceBytes: balance}
	if r.TextEvery > 0 {
		s.MSISDN = numberOf(i).MSISDN()
	}
	if floods(i) {
		s.Plan = slowPlan.Name
	}
	return model.Subscriber{Home: sim.Home, Subscriber: s}
}

func (r *run) provision(ctx context.Context) (err error) {
	for _, plan := range append([]admin.Plan{slowPlan}, plans...) {
		if err := r.api.PutPlan(ctx, plan); err != nil {
			return err
		}
	}
	t, all := r.topology, make([]model.Subscriber, r.Phones)
	for i := range all {
		imsi := r.imsi(i)
		sim := phone.SIM{IMSI: imsi, Home: t.DefaultHome(imsi), OPc: [16]byte{1}}
		binary.BigEndian.PutUint64(sim.K[:], uint64(i)+1)
		r.sims, r.numbers[imsi] = append(r.sims, sim), i
		all[i] = r.subscriber(i)
	}
	if err := create(ctx, r.api, all); err != nil {
		return err
	}
	if r.contest, err = r.newContest(ctx); err != nil {
		return err
	}
	if r.office, err = r.newOffice(ctx); err != nil {
		return err
	}
	return r.addBystanders(ctx)
}

func (r *run) imsi(i int) session.IMSI {
	t := r.topology
	imsi, _ := session.ParseIMSI(fmt.Sprintf("%s%s%0*d", t.MCC, t.MNC, 12-len(t.MNC), i)) // it has 15 digits
	return imsi
}

func create(ctx context.Context, api *client.Client, all []model.Subscriber) error {
	results, err := api.PutSubscribers(ctx, all)
	for i := 0; err == nil && i < len(results); i++ {
		if results[i].Outcome != admin.Created {
			err = fmt.Errorf("%v is not new; the audit needs a federation of its own", all[i].IMSI)
		}
	}
	return err
}

// operate changes one desk's subscribers in turn. Each keeps a change for longer than the 5 s in which it must bite.
func (r *run) operate(ctx context.Context, desk int) {
	const round = 9 * time.Second
	var mine []int
	for i := range r.Phones {
		if i%fates <= emptying && i/fates%desks == desk {
			mine = append(mine, i)
		}
	}
	random := rand.New(rand.NewPCG(r.Seed, uint64(desk)+1))
	denied, moves := map[int]bool{}, map[int]int{}
	for n := 0; len(mine) > 0 && pause(ctx, round/time.Duration(len(mine))) && r.working(); n++ {
		i := mine[n%len(mine)]
		if random.IntN(4) == 0 {
			continue
		}
		deny := !denied[i]
		denied[i] = deny
		change, e := admin.Change{IMSI: r.sims[i].IMSI}, record.Event{NoVoice: deny, NoData: deny}
		switch i % fates {
		case barring:
			change.Action, e.Barred = either(deny, admin.Bar, admin.Unbar), deny
		case emptying:
			change.Action = either(deny, admin.SetBalance, admin.SetPostpaid)
		case deleting:
			change.Action = either(deny, admin.Delete, 0)
			if movesHome(i) && !deny {
				moves[i]++
			}
			grounds := r.topology.Realms
			e.Core = grounds[(slices.Index(grounds, r.sims[i].Home)+moves[i])%len(grounds)]
		case replanning:
			plan := plans[random.IntN(len(plans))]
			change.Action, change.Plan = admin.SetPlan, plan.Name
			e.NoVoice, e.NoData = plan.Service == session.Service{}, !plan.Service.Data // voice that a plan lacks passes as data
		case toppingUp:
			e = record.Event{Bytes: 1 + random.Int64N(12000)}
			change.Action, change.Bytes, change.Key = admin.TopUp, uint64(e.Bytes), fmt.Sprintf("payment-%d-%d", desk, n)
		}
		r.change(ctx, i, change, e)
	}
}

// movesHome reports whether a subscriber that is deleted comes back at the next home. Its SIM goes on naming the first.
func movesHome(i int) bool { return i/fates%3 == 0 }

// rebalance sets some callers' balances again and again, to more than they can spend.
func (r *run) rebalance(ctx context.Context) {
	const callers, every, ample = 4, time.Second / 80, 1 << 40
	var desks sync.WaitGroup
	defer desks.Wait()
	for i, found := 0, 0; r.Rebalance && i < r.Phones && found < callers; i++ {
		if i%fates <= emptying || !inCall(i) || restless(i) {
			continue
		}
		found++
		desks.Go(func() {
			for pause(ctx, every) && r.working() {
				r.change(ctx, i, admin.Change{IMSI: r.sims[i].IMSI, Action: admin.SetBalance, Bytes: ample}, record.Event{})
			}
		})
		i += r.Phones / (callers + 1)
	}
}

func either(first bool, a, b admin.Action) admin.Action {
	if first {
		return a
	}
	return b
}

// change makes a change, or with no action creates the subscriber again at the home in e. It sends a top-up twice.
func (r *run) change(ctx context.Context, i int, change admin.Change, e record.Event) {
	e.Kind, e.Phone, e.Since, e.Text = record.Change, i, r.clock(), model.ActionName(change.Action)
	var results []admin.Result
	var err error
	if change.Action == 0 {
		again := r.subscriber(i)
		e.Text, again.Home = record.Create, e.Core
		results, err = r.api.PutSubscribers(ctx, []model.Subscriber{again})
	} else {
		changes := []model.Change{{Change: change, Home: cmp.Or(e.Core, r.sims[i].Home)}}
		if results, err = r.api.ChangeSubscribers(ctx, changes); err == nil && change.Action == admin.TopUp {
			results, err = r.api.ChangeSubscribers(ctx, changes)
		}
	}
	// The client repeats a request whose answer was lost, and the repeat of a delete finds nobody.
	if err == nil && (change.Action != admin.Delete || results[0].Outcome != admin.NoSubscriber) {
		e.Version, err = results[0].Version, model.Failure(results[0].Outcome)
	}
	if e.At = r.clock(); err != nil {
		e.Kind, e.Text = record.Failed, e.Text+": "+err.Error()
	}
	r.log.Add(e)
}
