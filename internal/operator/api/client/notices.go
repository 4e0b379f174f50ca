package client

import (
	"context"
	"fmt"
	"net/http"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Notices returns a home shard's oldest.
func (c *Client) Notices(ctx context.Context, shard session.ShardID) (page model.Notices, err error) {
	err = c.do(ctx, request{http.MethodGet, "/v1/notices/" + c.Topology().ShardName(shard), shard, nil, &page})
	return page, err
}

// CommitNotices has a home shard drop those before a cursor.
func (c *Client) CommitNotices(ctx context.Context, shard session.ShardID, cursor model.NoticeCursor) error {
	return c.do(ctx, request{http.MethodPut, "/v1/notices/" + c.Topology().ShardName(shard) + "/cursor", shard, cursor, nil})
}

// ScanNotices calls each with every page of a home shard's unsent notices.
func (c *Client) ScanNotices(ctx context.Context, shard session.ShardID, each func([]admin.Notice) error) error {
	var page model.SavedNotices
	for {
		var some admin.LoadNotices
		path := fmt.Sprintf("%s/notices/backup?from=%d", c.homePath(shard), page.Next)
		if err := c.do(ctx, request{http.MethodGet, path, shard, nil, &page}); err != nil {
			return err
		}
		if err := wire.Decode(page.Coded, &some); err != nil || len(some.Notices) == 0 {
			return err
		}
		if err := each(some.Notices); err != nil || len(some.Notices) < admin.NoticesAtOnce {
			return err
		}
	}
}

// LoadNotices gives a closed home shard such a page.
func (c *Client) LoadNotices(ctx context.Context, shard session.ShardID, notices []admin.Notice) error {
	page := model.SavedNotices{Coded: wire.Append(nil, &admin.LoadNotices{Notices: notices})}
	return c.do(ctx, request{http.MethodPost, c.homePath(shard) + "/notices/backup", shard, page, nil})
}
