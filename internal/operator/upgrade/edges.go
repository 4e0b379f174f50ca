package upgrade

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// edgeKeepsCalls fails if an edge's restart would drop a call. That is one at a gNB which does not retain its UEs.
func (u *Upgrader) edgeKeepsCalls(ctx context.Context, id session.NodeID) error {
	t := u.Machine.Topology
	name := t.NodeName(id)
	releasing := slices.DeleteFunc(slices.Clone(t.EdgeOf(id).GNBs), func(g federation.GNB) bool { return g.Retains })
	if len(releasing) == 0 {
		return nil
	}
	status, err := u.Client.Status(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Edges, func(e model.EdgeStatus) bool { return e.Name == name && e.Report != nil })
	if i < 0 {
		return fmt.Errorf("the core of %s does not say whether it has calls. Try again later, or add --even-if-calls-drop", name)
	}
	for _, g := range status.Edges[i].Report.GNBs {
		if g.Calls > 0 && slices.ContainsFunc(releasing, func(listed federation.GNB) bool { return listed.ID == g.ID }) {
			return fmt.Errorf("%d calls at gNB %d would drop while %s restarts. If that gNB retains its UEs, list it with `retains: true`. "+
				"Otherwise try again when it has no call, or add --even-if-calls-drop", g.Calls, g.ID, name)
		}
	}
	return nil
}
