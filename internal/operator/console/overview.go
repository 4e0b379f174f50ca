package console

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Node knows the federation.
type Node interface{ Topology() *federation.Topology }

// overview is what the map is drawn from. It comes from the federation file
// and the clock alone, so it answers at once whatever is down.
type overview struct {
	Network     string          `json:"network"`
	LeaseNs     time.Duration   `json:"lease_ns"`
	GapBoundsNs []time.Duration `json:"gap_bounds_ns"`
	Cores       []core          `json:"cores"`
	Sky         *sky            `json:"sky,omitempty"`
}

type core struct {
	ID       session.CoreID  `json:"id"`
	Name     string          `json:"name"`
	Kind     federation.Kind `json:"kind"`
	Replicas []int           `json:"replicas"` // of each shard
}

// Overview serves the federation's cores, and where its satellites are now.
func Overview(node Node) http.Handler { return &overviewer{node: node} }

type overviewer struct {
	node Node

	mu       sync.Mutex
	topology *federation.Topology // that sky was laid out for
	sky      *orbit.Sky
}

func (o *overviewer) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	t := o.node.Topology()
	model, err := o.skyOf(t)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	view := overview{Network: t.MCC + "-" + t.MNC, LeaseNs: t.Lease, GapBoundsNs: admin.GapBounds}
	for _, c := range t.Cores {
		var replicas []int
		for _, shard := range c.Shards {
			replicas = append(replicas, len(shard.Nodes))
		}
		view.Cores = append(view.Cores, core{c.ID, c.Name, c.Kind, replicas})
	}
	if model != nil {
		view.Sky = skyAt(model, max(time.Since(model.Start()), 0))
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(view) // fails only when the browser has gone
}

func (o *overviewer) skyOf(t *federation.Topology) (*orbit.Sky, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.topology != t {
		model, err := t.Sky()
		if err != nil {
			return nil, err
		}
		o.topology, o.sky = t, model
	}
	return o.sky, nil
}
