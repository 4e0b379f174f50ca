package client

import (
	"context"
	"net/http"

	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// NodeFlight asks one node, once, for its flight recorder.
func (c *Client) NodeFlight(ctx context.Context, node session.NodeID) (log flight.Log, err error) {
	err = c.send(ctx, node, request{method: http.MethodGet, path: "/v1/node/flight", answer: &log}, oneNodeLimit)
	return log, err
}
