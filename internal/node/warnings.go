package node

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"baton/internal/protocol/admin"
)

// warnings holds what is wrong with the process's own files and machine, by code.
type warnings struct {
	log      *slog.Logger
	mu       sync.Mutex
	texts    map[string]string
	gateways gateways
}

// Warn raises a warning in the node's status, or lowers it if cause is nil. It logs each new cause once.
func (n *Node) Warn(code string, cause error) {
	w := &n.warnings
	w.mu.Lock()
	had := w.texts[code]
	if cause == nil {
		delete(w.texts, code)
	} else {
		w.texts[code] = cause.Error()
	}
	w.mu.Unlock()
	if cause != nil && cause.Error() != had {
		w.log.Warn(cause.Error(), "code", code)
	}
}

// describe adds those warnings to a status, and any about gateways.
func (n *Node) describe(st *admin.NodeStatus) {
	w := &n.warnings
	w.mu.Lock()
	defer w.mu.Unlock()
	st.Revision = n.Topology().Revision
	n.tokens.describe(st)
	if n.history != nil {
		st.Counters["history_events_shed"] = n.history.Shed()
	}
	w.gateways.describe(n.Topology(), st)
	for _, code := range slices.Sorted(maps.Keys(w.texts)) {
		st.Warnings = append(st.Warnings, admin.Warning{Code: code, Text: w.texts[code]})
	}
	st.CopiesHistories = n.copiesHistories(st)
}
