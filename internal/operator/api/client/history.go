package client

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// History returns one page of a subscriber's history.
func (c *Client) History(ctx context.Context, query url.Values) (history model.History, err error) {
	err = c.do(ctx, request{http.MethodGet, "/v1/history?" + query.Encode(), 0, nil, &history})
	return history, err
}

// CopiesHistories reports whether a node, which need have no API, is still copying histories from its peers.
func (c *Client) CopiesHistories(ctx context.Context, node session.NodeID) (bool, error) {
	var backfill event.Backfill
	err := c.do(ctx, request{http.MethodGet, "/v1/nodes/" + c.Topology().NodeName(node) + "/backfill", 0, nil, &backfill})
	return backfill.CopiesHistories, err
}

// SessionWithCell is Session for a token that may read places.
func (c *Client) SessionWithCell(ctx context.Context, imsi session.IMSI) (view model.SessionView, err error) {
	err = c.do(ctx, request{http.MethodGet, fmt.Sprintf("/v1/subscribers/%v/session?cell=true", imsi), 0, nil, &view})
	return view, err
}

// Drops returns all the dropped calls of a span.
func (c *Client) Drops(ctx context.Context, span url.Values) (model.Drops, error) {
	query := url.Values{"limit": {"1000"}, "until": {time.Now().Format(time.RFC3339Nano)}} // every page must be of the same span
	maps.Copy(query, span)
	all := model.Drops{Drops: []model.Drop{}}
	for {
		var page model.Drops
		err := c.do(ctx, request{http.MethodGet, "/v1/drops?" + query.Encode(), 0, nil, &page})
		all.Drops = append(all.Drops, page.Drops...)
		all.Add(&page.Coverage)
		if err != nil || page.Next == "" {
			return all, err
		}
		query.Set("cursor", page.Next)
	}
}

// Assignments returns who has had an address.
func (c *Client) Assignments(ctx context.Context, address string, query url.Values) (found model.Assignments, err error) {
	err = c.do(ctx, request{http.MethodGet, "/v1/addresses/" + url.PathEscape(address) + "?" + query.Encode(), 0, nil, &found})
	return found, err
}

// ScanAssignments calls each with every page of a home shard's register of addresses.
func (c *Client) ScanAssignments(ctx context.Context, shard session.ShardID, each func(records []byte) error) error {
	for next := new(admin.ReadAssignments); next != nil; {
		var page admin.AssignmentPage
		path := fmt.Sprintf("%s/assignments?lane=%d&page=%d", c.homePath(shard), next.Lane, next.Page)
		if err := c.do(ctx, request{http.MethodGet, path, shard, nil, &page}); err != nil {
			return err
		}
		if err := each(page.Records); err != nil {
			return err
		}
		next = page.Next
	}
	return nil
}

// LoadAssignments gives a closed home shard such a page.
func (c *Client) LoadAssignments(ctx context.Context, shard session.ShardID, records []byte) error {
	return c.do(ctx, request{http.MethodPost, c.homePath(shard) + "/assignments", shard, admin.LoadAssignments{Records: records}, nil})
}
