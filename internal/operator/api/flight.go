package api

import (
	"context"
	"net/http"
	"time"

	"baton/internal/base/mono"
	"baton/internal/network/flight"
)

func (s *server) flightRoute(recorder *flight.Recorder) {
	route(s, monitors, http.MethodGet, "/v1/node/flight", "get-node-flight", "Show this node's flight recorder: its decisions about packets, and the stalls and gaps that it has seen",
		func(context.Context, *nothing) (*reply[flight.Log], error) {
			return &reply[flight.Log]{recorder.Read(0).Log(mono.Now(), time.Now(), s.node.Topology().NodeName)}, nil
		})
}
