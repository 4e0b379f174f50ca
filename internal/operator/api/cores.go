package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/coverage"
	"baton/internal/protocol/admin"
)

const doubtPoll = 100 * time.Millisecond

type coreBody[T any] struct {
	Core string `path:"core" doc:"A core's name, such as plane-1"`
	Body T
}

type statusQuery struct {
	Brief bool `query:"brief" doc:"Leave out the counters, and the leases, links and gateway nodes that are as they should be"`
}

// nothing is a request with no parameters, or an answer with no body.
type nothing = struct{}

func (s *server) nodeRoutes() {
	route(s, public, http.MethodGet, "/healthz", "health", "Succeed while the process runs",
		func(context.Context, *nothing) (*reply[health], error) {
			return &reply[health]{health{Status: "ok"}}, nil
		})
	route(s, public, http.MethodGet, "/readyz", "readiness", "Succeed once the node has recovered, knows its leader and may forward", s.ready)
	route(s, monitors, http.MethodGet, "/v1/node", "get-node", "Show this node's own status",
		func(_ context.Context, in *statusQuery) (*reply[admin.NodeStatus], error) {
			status := s.node.Status()
			if in.Brief {
				status.Abridge(s.node.Topology())
				status.AbridgeGateways()
			}
			status.Tokens = s.guard.tokens.inForce.Load().Edition()
			return &reply[admin.NodeStatus]{status}, nil
		})
	route(s, looks.evenCutOff(), http.MethodGet, "/v1/whoami", "whoami", "Show the token's name and role",
		func(ctx context.Context, _ *nothing) (*reply[access.Token], error) {
			return &reply[access.Token]{tokenOf(ctx)}, nil
		})
}

type health struct {
	Status          string `json:"status"`
	CopiesHistories bool   `json:"copies_histories,omitempty" doc:"It is still copying subscribers' histories from its peers, so their disks are needed"`
}

func (s *server) ready(context.Context, *nothing) (*reply[health], error) {
	// Anybody may ask, so all who do at once cost the node one question.
	copies, err, _ := s.readiness.Do("", func() (any, error) {
		status := s.node.Status()
		return status.CopiesHistories, status.Unsound(status.Node.Replica())
	})
	if err != nil {
		return nil, huma.Error503ServiceUnavailable("it " + err.Error())
	}
	return &reply[health]{health{Status: "ready", CopiesHistories: copies.(bool)}}, nil
}

func (s *server) coreRoutes() {
	route(s, looks.evenCutOff(), http.MethodGet, "/v1/status", "get-status", "Show the status of every shard's leader", s.status)
	route(s, changes, http.MethodPost, "/v1/cores/{core}/moves", "announce-moves", "Add to a core's coverage plan", s.announce)
	route(s, changes, http.MethodPut, "/v1/cores/{core}/drain", "drain", "Make a core send its phones away and take no more, or end that",
		func(ctx context.Context, in *coreBody[model.Drain]) (*nothing, error) {
			audit(ctx, in.Body)
			return nil, s.tellCore(ctx, in.Core, admin.Drain{On: in.Body.On, Last: in.Body.Last})
		})
}

func (s *server) status(ctx context.Context, in *statusQuery) (*reply[model.Status], error) {
	t := s.node.Topology()
	var shards []session.ShardID
	for i := range t.Cores {
		if c := &t.Cores[i]; !c.Kind.Stateless() {
			shards = append(shards, c.ShardIDs()...)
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
			if status, err := s.settledStatus(ctx, shard, admin.GetStatus{Brief: in.Brief}); err != nil {
				all[i].Error = err.Error()
			} else {
				status.Links = coverage.Of(t).Marked(status.Node.Core(), status.Links)
				all[i].Leader = &status
			}
		})
	}
	group.Wait()
	warnOfOtherPlans(t, all)
	status := model.StatusOf(t, all)
	warnOfUnfinishedMoves(t, status.Leaders())
	if in.Brief {
		for _, leader := range status.Leaders() {
			leader.AbridgeGateways()
		}
	}
	return &reply[model.Status]{status}, nil
}

// settledStatus is a shard's status once its leader knows whether a node that has just fallen silent is down.
// People and the guards of commands act on that word. If time runs out first, it is the last that the leader gave.
func (s *server) settledStatus(ctx context.Context, shard session.ShardID, request admin.GetStatus) (admin.NodeStatus, error) {
	status, err := admin.Do(ctx, s.node, shard, request)
	for err == nil && status.Doubtful {
		select {
		case <-ctx.Done():
			return status, nil
		case <-time.After(doubtPoll):
		}
		if later, err := admin.Do(ctx, s.node, shard, request); err == nil {
			status = later
		}
	}
	return status, err
}

func (s *server) announce(ctx context.Context, in *coreBody[model.Moves]) (*nothing, error) {
	moves := make([]session.Move, len(in.Body.Moves))
	for i, m := range in.Body.Moves {
		to := s.node.Topology().ServingCoreNamed(m.To)
		if to == nil || m.To == in.Core {
			return nil, invalidItem(i, fmt.Errorf("%.70q is not another core that serves phones", m.To))
		}
		if m.Closes.Before(m.Opens) {
			return nil, invalidItem(i, fmt.Errorf("the window closes at %v, before it opens", m.Closes))
		}
		if m.Opens.Unix() < 0 || m.Closes.After(lastTime) {
			return nil, invalidItem(i, errors.New("the window must lie in the years 1970 to 9999, in UTC"))
		}
		moves[i] = session.Move{Cells: m.Cells, To: to.ID, OpensUnixMs: m.Opens.UnixMilli(), ClosesUnixMs: m.Closes.UnixMilli()}
	}
	audit(ctx, map[string]int{"moves": len(moves)})
	return nil, s.announceAll(ctx, in.Core, moves)
}

func (s *server) tellCore(ctx context.Context, name string, request admin.Request[admin.Done]) error {
	c := s.node.Topology().ServingCoreNamed(name)
	if c == nil {
		return huma.Error404NotFound(fmt.Sprintf("no core that serves phones is named %.70q", name))
	}
	return s.tell(ctx, c.ShardIDs(), request)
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
