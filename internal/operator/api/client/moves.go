package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Moves returns the part of a core's coverage plan that a filter picks.
func (c *Client) Moves(ctx context.Context, core session.CoreID, filter admin.MoveFilter) (plan model.CoveragePlan, err error) {
	err = c.do(ctx, request{http.MethodGet, c.movesPath(core, filter), c.Topology().FirstShard(core), nil, &plan})
	return plan, err
}

// Withdraw takes what a filter picks out of the coverage plan of every shard of a core.
func (c *Client) Withdraw(ctx context.Context, core session.CoreID, filter admin.MoveFilter) error {
	return c.do(ctx, request{http.MethodDelete, c.movesPath(core, filter), c.Topology().FirstShard(core), nil, nil})
}

func (c *Client) movesPath(core session.CoreID, filter admin.MoveFilter) string {
	query := url.Values{}
	if filter.To != 0 {
		query.Set("to", c.Topology().Core(filter.To).Name)
	}
	if filter.OpensUnixMs != 0 {
		query.Set("opens", time.UnixMilli(filter.OpensUnixMs).UTC().Format(time.RFC3339Nano))
	}
	var cells []string
	for _, cell := range filter.Cells {
		cells = append(cells, strconv.FormatUint(uint64(cell), 10))
	}
	if cells != nil {
		query.Set("cells", strings.Join(cells, ","))
	}
	return "/v1/cores/" + c.Topology().Core(core).Name + "/moves?" + query.Encode()
}
