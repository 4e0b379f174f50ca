package drive

import (
	"context"
	"net/http"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/verify/audit/record"
)

const (
	contestEvery = 100 * time.Millisecond
	// busyEvery takes its place beside a bulk change, so that a request is in flight whenever a node loses its leader.
	busyEvery = 8 * time.Millisecond
	lookEvery = 100 * time.Millisecond
	bulkLanes = 48
	// contestLimit is how long the second desk looks for the first one's change.
	contestLimit = 3 * time.Second
)

// contest is two desks that change one subscriber. The first unbars it, with a single request to one node.
// The second bars it as soon as it reads that, whether or not the first has its answer. That bar must stand.
// Each round has a subscriber of its own, at the first home and with no phone.
type contest struct {
	*run
	every       time.Duration
	subscribers []session.IMSI // the first is for the bulk change

	mu     sync.Mutex
	barred map[session.IMSI]time.Duration // when each bar was answered
}

func (r *run) newContest(ctx context.Context) (*contest, error) {
	c := &contest{run: r, every: contestEvery, barred: map[session.IMSI]time.Duration{}}
	if r.Bulk {
		c.every = busyEvery
	}
	var all []model.Subscriber
	for i := r.Phones; len(all) <= int(r.For/c.every); i++ {
		if imsi := r.imsi(i); r.topology.DefaultHome(imsi) == r.topology.Realms[0] {
			all = append(all, model.Subscriber{Subscriber: admin.Subscriber{IMSI: imsi, K: [16]byte{1}, OPc: [16]byte{1}, Barred: true}})
			c.subscribers = append(c.subscribers, imsi)
		}
	}
	return c, create(ctx, r.api, all)
}

func (c *contest) play(ctx context.Context) {
	var desks sync.WaitGroup
	defer desks.Wait()
	for lane := 0; c.Bulk && lane < bulkLanes; lane++ {
		desks.Go(func() { c.changeInBulk(ctx) })
	}
	for n, imsi := range c.subscribers[1:] {
		if !pause(ctx, c.every) || !c.working() {
			return
		}
		// Only what the second desk reads shows whether the unbar took effect.
		desks.Go(func() { c.web.send(ctx, n, &call{method: http.MethodPost, path: subscriberPath(imsi) + "/unbar"}) })
		desks.Go(func() { c.barAgain(ctx, imsi) })
	}
}

func (c *contest) barAgain(ctx context.Context, imsi session.IMSI) {
	for end := c.clock() + contestLimit; c.clock() < end && pause(ctx, lookEvery); {
		view, err := c.api.Subscriber(ctx, imsi)
		if err != nil || view.Barred {
			continue
		}
		results, err := c.api.ChangeSubscribers(ctx, []model.Change{{Change: admin.Change{IMSI: imsi, Action: admin.Bar}}})
		if err == nil && model.Failure(results[0].Outcome) == nil {
			c.mu.Lock()
			c.barred[imsi] = c.clock()
			c.mu.Unlock()
		}
		return
	}
}

// changeInBulk has the home answer many requests, so that it must forget its answers to earlier ones.
func (c *contest) changeInBulk(ctx context.Context) {
	changes := []model.Change{{Change: admin.Change{IMSI: c.subscribers[0], Action: admin.Bar}}}
	for pause(ctx, busyEvery) && c.working() {
		_, _ = c.api.ChangeSubscribers(ctx, changes) // it is only load
	}
}

func (c *contest) noteView(imsi session.IMSI, view model.SubscriberView) {
	if at, barred := c.barred[imsi]; barred {
		c.log.Add(record.Event{Kind: record.Rebarred, Since: at, At: c.clock(), Barred: view.Barred, Text: imsi.String()})
	}
}
