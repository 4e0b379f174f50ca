package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/verify/audit/record"
)

const (
	clerks       = 6
	accountsEach = 200
	firstAccount = 1_000_000 // in the numbering of IMSIs
	firstCredit  = 1000
	// A clerk makes a few requests about one account, and goes on to its next.
	visitLength = 6
	clerkPause  = 100 * time.Millisecond
)

// office is the clerks, and their accounts: subscribers with no phone, which only one clerk each ever changes.
// So the judge knows what each account must be after every request.
type office struct {
	*run
	accounts []account // by number, from one
}

// account is what a clerk believes.
type account struct {
	home    session.CoreID // zero while it is deleted
	inDoubt bool           // some request got no answer, so it is left alone
	made    []errand
}

// errand is a request, and how it is recorded.
type errand struct {
	call
	record.Event
}

func (o *office) imsiOf(n int) session.IMSI { return o.imsi(firstAccount + n) }

func (r *run) newOffice(ctx context.Context) (*office, error) {
	o := &office{run: r, accounts: make([]account, 1+clerks*accountsEach)}
	var all []model.Subscriber
	for n := 1; n < len(o.accounts); n++ {
		home := r.topology.DefaultHome(o.imsiOf(n))
		o.accounts[n].home = home
		all = append(all, model.Subscriber{Subscriber: admin.Subscriber{
			IMSI: o.imsiOf(n), K: [16]byte{1}, OPc: [16]byte{1}, Plan: plans[0].Name, Prepaid: true, BalanceBytes: firstCredit,
		}})
		r.log.Add(record.Event{Kind: record.Request, Account: n, Text: record.Create, Units: http.StatusOK, Core: home, Bytes: firstCredit, Plan: plans[0].Name})
	}
	return o, create(ctx, r.api, all)
}

func (o *office) play(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { o.racePlans(ctx) })
	for clerk := range clerks {
		all.Go(func() {
			random := rand.New(rand.NewPCG(o.Seed, uint64(1000+clerk)))
			for visit := 0; o.working() && ctx.Err() == nil; visit++ {
				o.visit(ctx, random, 1+clerk*accountsEach+visit%accountsEach)
			}
		})
	}
}

// visit changes an account, and sends some of its earlier requests again. It reads the account after each.
func (o *office) visit(ctx context.Context, random *rand.Rand, n int) {
	a := &o.accounts[n]
	for step := 0; pause(ctx, clerkPause) && !a.inDoubt && (step < visitLength || a.home == 0); step++ {
		node := random.IntN(len(o.web.nodes))
		if len(a.made) > 0 && random.IntN(3) == 0 {
			repeat := a.made[len(a.made)-1-random.IntN(min(len(a.made), visitLength))]
			o.note(repeat.Event, o.web.send(ctx, node, &repeat.call))
		} else {
			o.request(ctx, node, o.draw(random, n))
		}
		o.read(ctx, node+1, n, record.Shown)
	}
}

func (o *office) note(e record.Event, status int) {
	e.At, e.Units = o.clock(), uint32(status)
	o.log.Add(e)
}

// request makes a new one, and repeats it until it is answered.
func (o *office) request(ctx context.Context, node int, e errand) {
	a := &o.accounts[e.Account]
	e.Kind, e.Since, e.Position = record.Request, o.clock(), uint64(len(a.made)+1)
	e.key = fmt.Sprintf("errand-%d-%d", e.Account, e.Position)
	status := o.web.insist(ctx, node, &e.call)
	o.note(e.Event, status)
	a.made, a.inDoubt = append(a.made, e), status == 0
	if status == http.StatusOK && (e.Text == record.Create || e.Text == record.Delete) {
		a.home = e.Core
	}
}

// draw chooses an account's next change. One that was deleted is created again, at any home, which is how a subscriber moves.
func (o *office) draw(random *rand.Rand, n int) errand {
	e := record.Event{Account: n, Bytes: 1 + random.Int64N(1_000_000), Plan: plans[random.IntN(len(plans))].Name}
	actions := []string{record.Bar, record.Unbar, record.SetPlan, record.SetBalance, record.TopUp, record.Delete, record.Delete}
	if e.Text = actions[random.IntN(len(actions))]; o.accounts[n].home == 0 {
		e.Text, e.Core = record.Create, o.topology.Realms[random.IntN(len(o.topology.Realms))]
	}
	return o.errandFor(e)
}

func (o *office) errandFor(e record.Event) errand {
	type body = map[string]any
	c := call{method: http.MethodPut, path: subscriberPath(o.imsiOf(e.Account))}
	switch e.Text {
	case record.Create:
		key := strings.Repeat("01", 16)
		c.body = body{"k": key, "opc": key, "home": o.topology.Core(e.Core).Name, "plan": e.Plan, "balance_bytes": e.Bytes}
	case record.Delete:
		c.method = http.MethodDelete
	case record.Bar, record.Unbar:
		c.method, c.path = http.MethodPost, c.path+"/"+e.Text
	case record.SetPlan:
		c.path, c.body = c.path+"/plan", body{"plan": e.Plan}
	case record.SetBalance:
		c.path, c.body = c.path+"/balance", body{"bytes": e.Bytes}
	case record.TopUp:
		payment := fmt.Sprintf("account-%d-%d", e.Account, len(o.accounts[e.Account].made))
		c.method, c.path, c.body = http.MethodPost, c.path+"/top-ups", body{"bytes": e.Bytes, "key": payment}
	}
	return errand{c, e}
}

// read records an account, unless nobody says how it is.
func (o *office) read(ctx context.Context, node, n int, kind record.Kind) {
	var view model.SubscriberView
	status := o.web.insist(ctx, node, &call{method: http.MethodGet, path: subscriberPath(o.imsiOf(n)), answer: &view})
	if status != http.StatusOK && status != http.StatusNotFound {
		return
	}
	e := record.Event{Kind: kind, At: o.clock(), Account: n, Barred: view.Barred, Prepaid: view.Prepaid, Balance: view.BalanceBytes, Plan: view.Plan}
	if home := o.topology.CoreNamed(view.Home); home != nil {
		e.Core = home.ID
	}
	if o.log.Add(e); kind == record.Restored {
		o.accounts[n].home = e.Core
	}
}

func (o *office) readAll(ctx context.Context, kind record.Kind) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for reader := range readsAtOnce {
		readers.Go(func() {
			for n := 1 + reader; n < len(o.accounts); n += readsAtOnce {
				o.read(ctx, n, n, kind)
			}
		})
	}
}

// racePlans has two desks set one plan at once, through different ground cores, and then asks each home what it is.
func (o *office) racePlans(ctx context.Context) {
	for round := 0; pause(ctx, time.Second) && o.working(); round++ {
		e := record.Event{Kind: record.Plan, Plan: fmt.Sprintf("contested-%d", round), Up: 1_000_000, Down: 2_000_000}
		var desks sync.WaitGroup
		var statuses [2]int
		for desk, rate := range []int64{e.Up, e.Down} {
			c := call{method: http.MethodPut, path: "/v1/plans/" + e.Plan, key: fmt.Sprint(e.Plan, "-", desk)}
			c.body = map[string]any{"voice": true, "data": true, "rate_bits_per_s": rate}
			desks.Go(func() { statuses[desk] = o.web.insist(ctx, o.web.nodeOf(round+desk), &c) })
		}
		if desks.Wait(); statuses[0] == 0 || statuses[1] == 0 {
			continue
		}
		if rates := o.ratesOf(ctx, e.Plan); len(rates) > 1 {
			e.At, e.Balance, e.Bytes = o.clock(), slices.Min(rates), slices.Max(rates)
			o.log.Add(e)
		}
	}
}

// ratesOf returns a plan's rate at each home that answers, which is zero if the plan is not there.
func (o *office) ratesOf(ctx context.Context, plan string) (rates []int64) {
	for core := range o.web.cores {
		var list model.Plans
		if o.web.send(ctx, o.web.nodeOf(core), &call{method: http.MethodGet, path: "/v1/plans", answer: &list}) != http.StatusOK {
			continue
		}
		rates = append(rates, 0)
		if i := slices.IndexFunc(list.Plans, func(p model.Plan) bool { return p.Name == plan }); i >= 0 {
			rates[len(rates)-1] = int64(list.Plans[i].RateBitsPerS)
		}
	}
	return rates
}
