package upgrade

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// edgeKeepsCalls fails if an edge's restart would drop a call. Only its replacement does: see deploy.Machine.ReplacesEdge.
func (u *Upgrader) edgeKeepsCalls(ctx context.Context, id session.NodeID) error {
	t := u.Machine.Topology
	name := t.NodeName(id)
	if replaced, err := u.Machine.ReplacesEdge(ctx, id); err != nil || !replaced {
		return err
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
		if g.Calls > 0 {
			return fmt.Errorf("%d calls at gNB %d would drop while %s is replaced. Try again when it has no call, or add --even-if-calls-drop", g.Calls, g.ID, name)
		}
	}
	return nil
}
