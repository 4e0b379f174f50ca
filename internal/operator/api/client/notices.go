package client

import (
	"context"
	"net/http"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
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
