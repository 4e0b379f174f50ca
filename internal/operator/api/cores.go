package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/coverage"
	"baton/internal/protocol/admin"
)

type coreBody[T any] struct {
	Core string `path:"core" doc:"A core's name, such as plane-1"`
	Body T
}

type planRequest struct {
	Name string `path:"name"`
	Body model.Service
}

// nothing is a request with no parameters, or an answer with no body.
type nothing = struct{}

func (s *server) nodeRoutes() {
	route(s, public, http.MethodGet, "/healthz", "health", "Succeed while the process runs",
		func(context.Context, *nothing) (*reply[health], error) { return &reply[health]{health{"ok"}}, nil })
	route(s, public, http.MethodGet, "/readyz", "readiness", "Succeed once the node has recovered, knows its leader and may forward", s.ready)
	route(s, looks, http.MethodGet, "/v1/node", "get-node", "Show this node's own status",
		func(context.Context, *nothing) (*reply[admin.NodeStatus], error) {
			return &reply[admin.NodeStatus]{s.node.Status()}, nil
		})
	route(s, looks, http.MethodGet, "/v1/whoami", "whoami", "Show the token's name and role",
		func(ctx context.Context, _ *nothing) (*reply[access.Token], error) {
			return &reply[access.Token]{ctx.Value(tokenKey{}).(access.Token)}, nil
		})
}

type health struct {
	Status string `json:"status"`
}

func (s *server) ready(context.Context, *nothing) (*reply[health], error) {
	switch status := s.node.Status(); {
	case status.Suspect:
		return nil, huma.Error503ServiceUnavailable("it is recovering, and must hear from its shard's leader or from every other replica")
	case status.Leader < 0:
		return nil, huma.Error503ServiceUnavailable("its shard has no leader")
	case 2*model.ReplicasUp(&status) <= len(status.ReplicasUp):
		return nil, huma.Error503ServiceUnavailable("it does not hear a majority of its shard")
	case !status.Forwarding:
		return nil, huma.Error503ServiceUnavailable("it holds no forwarding lease")
	}
	return &reply[health]{health{"ready"}}, nil
}

func (s *server) coreRoutes() {
	route(s, looks, http.MethodGet, "/v1/status", "get-status", "Show the status of every shard's leader", s.status)
	route(s, changes, http.MethodPost, "/v1/cores/{core}/moves", "announce-moves", "Add to a core's coverage plan", s.announce)
	route(s, changes, http.MethodPut, "/v1/cores/{core}/drain", "drain", "Make a core send its phones away and take no more, or end that",
		func(ctx context.Context, in *coreBody[model.Drain]) (*nothing, error) {
			audit(ctx, in.Body)
			return nil, s.tellCore(ctx, in.Core, admin.Drain{On: in.Body.On})
		})
}

func (s *server) status(ctx context.Context, _ *nothing) (*reply[model.Status], error) {
	t := s.node.Topology()
	var shards []session.ShardID
	for i := range t.Cores {
		if c := &t.Cores[i]; c.Kind != federation.Gateway {
			shards = append(shards, shardsOf(c)...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	all := make([]model.ShardStatus, len(shards))
	var group sync.WaitGroup
	for i, shard := range shards {
		c := t.Core(shard.Core())
		all[i] = model.ShardStatus{Name: t.ShardName(shard), Core: c.Name, Kind: string(c.Kind)}
		group.Go(func() {
			if status, err := admin.Do(ctx, s.node, shard, admin.GetStatus{}); err != nil {
				all[i].Error = err.Error()
			} else {
				status.Links = coverage.Of(t).Marked(status.Node.Core(), status.Links)
				all[i].Leader = &status
			}
		})
	}
	group.Wait()
	return &reply[model.Status]{model.StatusOf(t, all)}, nil
}

func (s *server) announce(ctx context.Context, in *coreBody[model.Moves]) (*nothing, error) {
	moves := make([]session.Move, len(in.Body.Moves))
	for i, m := range in.Body.Moves {
		to := s.node.Topology().CoreNamed(m.To)
		if to == nil || to.Kind == federation.Gateway || m.To == in.Core {
			return nil, invalidItem(i, fmt.Errorf("%.70q is not another core that serves phones", m.To))
		}
		if m.Closes.Before(m.Opens) {
			return nil, invalidItem(i, fmt.Errorf("the window closes at %v, before it opens", m.Closes))
		}
		moves[i] = session.Move{Cells: m.Cells, To: to.ID, OpensUnixMs: m.Opens.UnixMilli(), ClosesUnixMs: m.Closes.UnixMilli()}
	}
	audit(ctx, map[string]int{"moves": len(moves)})
	return nil, s.tellCore(ctx, in.Core, admin.Announce{Moves: moves})
}

func (s *server) tellCore(ctx context.Context, name string, request admin.Request[admin.Done]) error {
	c := s.node.Topology().CoreNamed(name)
	if c == nil || c.Kind == federation.Gateway {
		return huma.Error404NotFound(fmt.Sprintf("no core that serves phones is named %.70q", name))
	}
	return s.tell(ctx, shardsOf(c), request)
}

// tell makes the same request of several shards at once.
func (s *server) tell(ctx context.Context, shards []session.ShardID, request admin.Request[admin.Done]) error {
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error {
			_, err := ask(ctx, s, shard, request)
			return err
		})
	}
	return group.Wait()
}

func shardsOf(c *federation.Core) []session.ShardID {
	shards := make([]session.ShardID, len(c.Shards))
	for i := range shards {
		shards[i] = c.ID.Shard(i)
	}
	return shards
}

func (s *server) planRoutes() {
	route(s, looks, http.MethodGet, "/v1/plans", "list-plans", "List the plans", s.plans)
	route(s, changes, http.MethodPut, "/v1/plans/{name}", "put-plan", "Create or change a plan at every home",
		func(ctx context.Context, in *planRequest) (*nothing, error) {
			if err := model.CheckPlanName(in.Name); err != nil {
				return nil, invalid(err)
			}
			audit(ctx, in.Body)
			return nil, s.tell(ctx, s.node.Topology().GroundShards, admin.PutPlan{Plan: admin.Plan{Name: in.Name, Service: session.Service(in.Body)}})
		})
}

// plans lists the plans of this node's own shard. Every home shard has the same.
func (s *server) plans(ctx context.Context, _ *nothing) (*reply[model.Plans], error) {
	plans, err := ask(ctx, s, s.node.Status().Node.Shard(), admin.ListPlans{})
	list := make([]model.Plan, len(plans))
	for i, p := range plans {
		list[i] = model.Plan{Name: p.Name, Service: model.Service(p.Service)}
	}
	slices.SortFunc(list, func(a, b model.Plan) int { return strings.Compare(a.Name, b.Name) })
	return &reply[model.Plans]{model.Plans{Plans: list}}, err
}
