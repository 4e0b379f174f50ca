package client

import (
	"context"
	"slices"

	"baton/internal/base/fanout"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Releases asks the federation, and every node whose API is within reach, which releases run.
func (c *Client) Releases(ctx context.Context) (model.Releases, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(c.Topology().Nodes(), c.Topology().Stateless)
	// One that does not answer has no say.
	own, _ := fanout.Try(nodes, func(node session.NodeID) (admin.NodeStatus, error) { return c.NodeStatus(ctx, node) })
	return model.ReleasesOf(status, slices.DeleteFunc(own, func(s admin.NodeStatus) bool { return s.Node == 0 })), nil
}
