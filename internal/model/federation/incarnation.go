package federation

import "fmt"

// RaiseIncarnations gives each node of f at least the incarnation that it has in old, and a higher one if it has moved.
// The process at its old place may still run, and its shard must be able to tell the two apart.
func (f *File) RaiseIncarnations(old *Topology) {
	for _, c := range f.Cores {
		for s, shard := range c.Shards {
			for r := range shard.Nodes {
				is, was := &shard.Nodes[r], old.Node(c.ID.Shard(s).Node(r))
				if was == nil || c.Kind == Gateway {
					continue
				}
				is.Incarnation = max(is.Incarnation, was.Incarnation)
				if is.Incarnation == was.Incarnation && is.Reached() != was.Reached() {
					is.Incarnation++
				}
			}
		}
	}
}

// keepsIncarnations fails if t would bring back a process that old has shut out.
func (t *Topology) keepsIncarnations(old *Topology) error {
	for _, id := range t.Nodes() {
		if was := old.Node(id); was != nil && t.Node(id).Incarnation < was.Incarnation {
			return fmt.Errorf("the incarnation of %s cannot fall from %d to %d", t.NodeName(id), was.Incarnation, t.Node(id).Incarnation)
		}
	}
	return nil
}
