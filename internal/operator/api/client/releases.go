package client

import (
	"context"
	"net/http"
	"slices"
	"sync"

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
	own := make([]admin.NodeStatus, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { own[i], _ = c.NodeStatus(ctx, node) }) // one that does not answer has no say
	}
	asking.Wait()
	return model.ReleasesOf(status, slices.DeleteFunc(own, func(s admin.NodeStatus) bool { return s.Node == 0 })), nil
}

// PredatesLevels reports whether a node answers, and runs a release that this one cannot run beside. It needs no token.
// Those releases are known by a header that they lack.
func (c *Client) PredatesLevels(ctx context.Context, node session.NodeID) bool {
	var header http.Header
	err := c.send(ctx, node, request{method: http.MethodGet, path: "/healthz", answer: &header}, oneNodeLimit)
	return err == nil && header.Get(model.FileHeader) == ""
}
