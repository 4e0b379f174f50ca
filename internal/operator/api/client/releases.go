package client

import (
	"context"
	"net/http"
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

// PredatesLevels reports whether a node answers, and runs a release that this one cannot run beside. It needs no token.
// Those releases are known by a header that they lack.
func (c *Client) PredatesLevels(ctx context.Context, node session.NodeID) bool {
	var header http.Header
	err := c.send(ctx, node, request{method: http.MethodGet, path: "/healthz", answer: &header}, oneNodeLimit)
	return err == nil && header.Get(model.FileHeader) == ""
}
