package drive

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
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
	http        *http.Client
	token       string
	every       time.Duration
	subscribers []session.IMSI // the first is for the bulk change

	mu     sync.Mutex
	barred map[session.IMSI]time.Duration // when each bar was answered
}

func (r *run) newContest(ctx context.Context) (*contest, error) {
	token, err := access.Secret(r.Dir, access.Admin)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(r.Dir, access.AuthorityFile))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	c := &contest{run: r, token: token, every: contestEvery, barred: map[session.IMSI]time.Duration{}}
	if r.Bulk {
		c.every = busyEvery
	}
	c.http = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}

	var all []model.Subscriber
	for i := r.Phones; len(all) <= int(r.For/c.every); i++ {
		imsi, err := r.imsi(i)
		if err != nil {
			return nil, err
		}
		if r.topology.DefaultHome(imsi) == r.topology.Grounds[0] {
			all = append(all, model.Subscriber{Subscriber: admin.Subscriber{IMSI: imsi, K: [16]byte{1}, OPc: [16]byte{1}, Barred: true}})
			c.subscribers = append(c.subscribers, imsi)
		}
	}
	return c, r.create(ctx, all)
}

func (c *contest) play(ctx context.Context) {
	var desks sync.WaitGroup
	defer desks.Wait()
	for lane := 0; c.Bulk && lane < bulkLanes; lane++ {
		desks.Go(func() { c.changeInBulk(ctx) })
	}
	var nodes []session.NodeID
	for _, home := range c.topology.GroundShards {
		for replica := range c.topology.Replicas(home) {
			nodes = append(nodes, home.Node(replica))
		}
	}
	for n, imsi := range c.subscribers[1:] {
		if !pause(ctx, c.every) || c.clock() > c.For-calmEnd {
			return
		}
		desks.Go(func() { c.unbar(ctx, nodes[n%len(nodes)], imsi) })
		desks.Go(func() { c.barAgain(ctx, imsi) })
	}
}

// unbar ignores its answer: only what the second desk reads shows whether it took effect.
func (c *contest) unbar(ctx context.Context, node session.NodeID, imsi session.IMSI) {
	base, err := c.api.URL(node)
	if err != nil {
		return
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+"/v1/subscribers/"+imsi.String()+"/unbar", nil)
	if err != nil {
		return
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err == nil {
		_ = response.Body.Close()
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
	for pause(ctx, busyEvery) && c.clock() < c.For-calmEnd {
		_, _ = c.api.ChangeSubscribers(ctx, changes) // it is only load
	}
}

func (c *contest) noteView(imsi session.IMSI, view model.SubscriberView) {
	if at, barred := c.barred[imsi]; barred {
		c.log.Add(record.Event{Kind: record.Rebarred, Since: at, At: c.clock(), Barred: view.Barred, Text: imsi.String()})
	}
}
