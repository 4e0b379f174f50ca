package federation

import (
	"slices"

	"baton/internal/model/session"
)

// HasMachine reports whether a node has a machine to itself, as far as the file shows: no other has its IP address, which is not a loopback one.
func (t *Topology) HasMachine(n session.NodeID) bool {
	own := t.Node(n).Address.Addr()
	return !own.IsLoopback() && !slices.ContainsFunc(t.Nodes(), func(other session.NodeID) bool {
		return other != n && t.Node(other).Address.Addr() == own
	})
}
