package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

const (
	batchSize   = 2500 // small enough that a shard applies one between two voice frames
	maxInFlight = 24   // batches of one bulk call
	lanesPerPut = 4    // batches in flight to one shard
)

// PutSubscribers creates or updates any number of subscribers, and returns a
// result for each, in order; see model.Failure. It groups them by home shard
// and sends the batches in parallel, so an IMSI should appear once. For
// more than model.SmallBatch, it waits minutes for a shard that is slow.
func (c *Client) PutSubscribers(ctx context.Context, subscribers []model.Subscriber) ([]admin.Result, error) {
	var whole *headway
	if len(subscribers) > model.SmallBatch {
		whole = &headway{at: time.Now()}
	}
	return bulk(ctx, c, "/v1/compact/subscribers", subscribers, lanesPerPut, whole,
		func(s *model.Subscriber) (session.CoreID, session.IMSI) { return s.Home, s.IMSI },
		func(batch []model.Subscriber) wire.Coder { return (*model.Subscribers)(&batch) })
}

// ChangeSubscribers makes any number of changes, and returns a result for
// each, in order. The changes to one subscriber are made in order if they name the same home.
func (c *Client) ChangeSubscribers(ctx context.Context, changes []model.Change) ([]admin.Result, error) {
	return bulk(ctx, c, "/v1/compact/changes", changes, 1, nil,
		func(x *model.Change) (session.CoreID, session.IMSI) { return x.Home, x.IMSI },
		func(batch []model.Change) wire.Coder { return (*model.Changes)(&batch) })
}

// bulk sends items in batches, each to a node of the shard that most likely holds them.
func bulk[T any](ctx context.Context, c *Client, path string, items []T, lanes int, whole *headway,
	key func(*T) (session.CoreID, session.IMSI), body func([]T) wire.Coder,
) ([]admin.Result, error) {
	places := map[session.ShardID][]int{}
	for i := range items {
		home, imsi := key(&items[i])
		home = cmp.Or(home, c.Topology().DefaultHome(imsi))
		if !c.Topology().IsRealm(home) {
			return nil, fmt.Errorf("the home of %v, core %d, is not a ground core", imsi, home)
		}
		shard := c.Topology().HomeShard(home, imsi)
		places[shard] = append(places[shard], i)
	}
	results := make([]admin.Result, len(items))
	send := func(ctx context.Context, shard session.ShardID, indexes []int) error {
		batch := make([]T, len(indexes))
		for j, i := range indexes {
			batch[j] = items[i]
		}
		var got model.Results
		if err := c.doPart(ctx, request{http.MethodPost, path, shard, body(batch), &got}, whole); err != nil {
			return err
		}
		if len(got) != len(batch) {
			return fmt.Errorf("%d results came for %d items", len(got), len(batch))
		}
		for j, i := range indexes {
			results[i] = got[j]
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(maxInFlight, len(places)))
	for lane := range lanes {
		for shard, indexes := range places {
			group.Go(func() error {
				batches := slices.Collect(slices.Chunk(indexes, batchSize))
				for b := lane; b < len(batches); b += lanes {
					if err := send(ctx, shard, batches[b]); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return results, group.Wait()
}

// Subscriber returns what the home says of one subscriber.
func (c *Client) Subscriber(ctx context.Context, imsi session.IMSI) (view model.SubscriberView, err error) {
	err = c.do(ctx, request{method: http.MethodGet, path: "/v1/subscribers/" + imsi.String(), answer: &view})
	return view, err
}

// Session returns a subscriber's session, with the word of the cores that hold it.
func (c *Client) Session(ctx context.Context, imsi session.IMSI) (view model.SessionView, err error) {
	err = c.do(ctx, request{method: http.MethodGet, path: "/v1/subscribers/" + imsi.String() + "/session", answer: &view})
	return view, err
}

// Search returns a page of the subscribers whose IMSI or MSISDN begins with prefix.
func (c *Client) Search(ctx context.Context, prefix, cursor string, limit int) (list model.SubscriberList, err error) {
	query := url.Values{"prefix": {prefix}, "cursor": {cursor}, "limit": {fmt.Sprint(limit)}}
	err = c.do(ctx, request{method: http.MethodGet, path: "/v1/subscribers?" + query.Encode(), answer: &list})
	return list, err
}

// PutPlan creates or changes a plan at every home.
func (c *Client) PutPlan(ctx context.Context, plan admin.Plan) error {
	return c.do(ctx, request{method: http.MethodPut, path: "/v1/plans/" + url.PathEscape(plan.Name), body: model.PlanOf(plan).Terms})
}

// EditPlan creates a plan or changes what is given of one, at every home, and returns it as it then is.
func (c *Client) EditPlan(ctx context.Context, name string, edit model.ServiceEdit) (plan model.Plan, err error) {
	err = c.do(ctx, request{method: http.MethodPatch, path: "/v1/plans/" + url.PathEscape(name), body: edit, answer: &plan})
	return plan, err
}

// DeletePlan deletes a plan that has no subscribers.
func (c *Client) DeletePlan(ctx context.Context, name string) error {
	return c.do(ctx, request{method: http.MethodDelete, path: "/v1/plans/" + url.PathEscape(name)})
}

// Plans lists the plans, by name.
func (c *Client) Plans(ctx context.Context) ([]model.Plan, error) {
	var list model.Plans
	err := c.do(ctx, request{method: http.MethodGet, path: "/v1/plans", answer: &list})
	return list.Plans, err
}
