package metrics

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Gateway is a running gateway node.
type Gateway interface {
	Counting
	// Ready returns why it cannot carry its phones' packets, or nil.
	Ready() error
}

// GatewayHandler serves a gateway node's /healthz, /readyz and /metrics.
func GatewayHandler(t *federation.Topology, node session.NodeID, g Gateway) http.Handler {
	return probedHandler(g.Ready, gatewayCollector{t, node, g})
}

// probedHandler serves a process that has no API.
func probedHandler(ready func() error, c prometheus.Collector) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	})
	mux.Handle("GET /metrics", handlerOf(c))
	return mux
}

type gatewayCollector struct {
	topology *federation.Topology
	node     session.NodeID
	gateway  Gateway
}

func (gatewayCollector) Describe(chan<- *prometheus.Desc) {}

func (c gatewayCollector) Collect(out chan<- prometheus.Metric) {
	s, ready, counters := newScrape(out, c.topology, c.node), 0, map[string]uint64{}
	if c.gateway.Ready() == nil {
		ready = 1
	}
	s.gauge("gateway_ready", "1 if the gateway's interface is up, a ground node answers it, and its machine has a way to the data network.", ready)
	c.gateway.Counters(counters)
	s.counters(counters)
}
