package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// askEvery is how often a home is asked whether a plan has reached it.
const askEvery = 10 * time.Millisecond

type planRequest[T any] struct {
	Name string `path:"name"`
	Body T
}

func (s *server) planRoutes() {
	route(s, looks, http.MethodGet, "/v1/plans", "list-plans", "List the plans", s.plans)
	route(s, changes, http.MethodPut, "/v1/plans/{name}", "put-plan", "Create or change a plan at every home",
		func(ctx context.Context, in *planRequest[model.Terms]) (*nothing, error) {
			audit(ctx, in.Body)
			if err := model.CheckThresholds(in.Body.NotifyAt); err != nil {
				return nil, invalid(err)
			}
			definition := admin.DefinePlan{Plan: in.Body.Plan(in.Name), Sets: admin.SetsAll}
			_, err := s.definePlan(ctx, definition)
			return nil, err
		})
	route(s, changes, http.MethodPatch, "/v1/plans/{name}", "patch-plan", "Create a plan, or change what is given of one, at every home",
		func(ctx context.Context, in *planRequest[model.ServiceEdit]) (*reply[model.Plan], error) {
			audit(ctx, in.Body)
			if err := model.CheckThresholds(in.Body.NotifyAt); err != nil {
				return nil, invalid(err)
			}
			plan, err := s.definePlan(ctx, in.Body.Definition(in.Name))
			return &reply[model.Plan]{model.PlanOf(plan)}, err
		})
	route(s, changes, http.MethodDelete, "/v1/plans/{name}", "delete-plan", "Delete a plan that has no subscribers", s.deletePlan)
}

type planPath struct {
	Name string `path:"name"`
}

// deletePlan looks for subscribers twice. The first look spares a plan in use from being closed, and the second is of a plan that nobody can join.
func (s *server) deletePlan(ctx context.Context, in *planPath) (*nothing, error) {
	step := func(sets admin.TariffParts, closedAt uint64) (admin.Plan, error) {
		definition := model.ServiceEdit{}.Definition(in.Name)
		definition.Sets, definition.Plan.Tariff.ClosedAt = sets, closedAt
		return s.definePlan(ctx, definition)
	}
	if err := s.checkUnused(ctx, in.Name); err != nil {
		return nil, err
	}
	closed, err := step(admin.Closes, 0)
	if err != nil {
		return nil, err
	}
	if err := s.checkUnused(ctx, in.Name); err != nil {
		_, reopening := step(admin.Reopens, 0)
		return nil, cmp.Or(reopening, err)
	}
	_, err = step(admin.Deletes, closed.Tariff.ClosedAt)
	return nil, err
}

func (s *server) checkUnused(ctx context.Context, plan string) error {
	for _, p := range s.node.Topology().Partners {
		if p.Plan == plan && p.AUSF != "" {
			return huma.Error409Conflict(fmt.Sprintf("the agreement with %s gives new roamers this plan; name another in the federation file first", p.Name))
		}
	}
	member, silent := s.anyOf(ctx, admin.ScanSubscribers{Plan: plan})
	if member != nil {
		return huma.Error409Conflict(fmt.Sprintf("the plan has subscribers, %v among them; give them another first", member.IMSI))
	}
	return unanswered(silent)
}

// definePlan has the first home shard make the change, and waits until its feeds have taken that to the others.
func (s *server) definePlan(ctx context.Context, definition admin.DefinePlan) (admin.Plan, error) {
	if err := cmp.Or(model.CheckPlanName(definition.Plan.Name), model.CheckZone(definition.Plan.Tariff.Zone), model.CheckVoiceRate(definition.Plan.Service.VoiceKbitPerS)); err != nil {
		return admin.Plan{}, invalid(err)
	}
	t := s.node.Topology()
	if err := s.refuseRepeatFromBeforeRestore(ctx, t.PlansKeeper()); err != nil {
		return admin.Plan{}, err
	}
	defined, err := ask(ctx, s, t.PlansKeeper(), definition)
	if err != nil {
		return admin.Plan{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var group errgroup.Group
	for _, home := range t.Homes[1:] {
		group.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(askEvery) {
				if info, err := admin.Do(ctx, s.node, home, admin.GetHome{}); err == nil && info.PlanRevision >= defined.Revision {
					return nil
				}
			}
			return huma.Error503ServiceUnavailable(fmt.Sprintf("the plan is set, but has yet to reach %s, which takes it as soon as it is back", t.ShardName(home)))
		})
	}
	return defined.Plan, group.Wait()
}

// plans lists the plans of this node's own shard, if that is a home. Every home shard has the same.
func (s *server) plans(ctx context.Context, _ *nothing) (*reply[model.Plans], error) {
	home := s.node.Status().Node.Shard()
	if t := s.node.Topology(); !t.IsHome(home) {
		home = t.PlansKeeper()
	}
	plans, err := ask(ctx, s, home, admin.ListPlans{})
	list := make([]model.Plan, len(plans))
	for i, p := range plans {
		list[i] = model.PlanOf(p)
	}
	slices.SortFunc(list, func(a, b model.Plan) int { return strings.Compare(a.Name, b.Name) })
	return &reply[model.Plans]{model.Plans{Plans: list}}, err
}

// warnOfOtherPlans adds a warning to each home whose plans are not the first home's. One that is ahead has only answered later.
func warnOfOtherPlans(t *federation.Topology, shards []model.ShardStatus) {
	name := t.ShardName(t.PlansKeeper())
	first := shards[slices.IndexFunc(shards, func(s model.ShardStatus) bool { return s.Name == name })].Leader
	homes := map[string]bool{}
	for _, home := range t.Homes {
		homes[t.ShardName(home)] = true
	}
	for _, shard := range shards {
		home := shard.Leader
		if first == nil || home == nil || !homes[shard.Name] || first.Closed || home.Closed {
			continue
		}
		if home.PlanDigest != first.PlanDigest && home.PlanRevision <= first.PlanRevision {
			text := fmt.Sprintf("its plans are not those of %s; if that lasts, set each again with `baton plan set NAME`", name)
			home.Warnings = append(home.Warnings, admin.Warning{Code: admin.PlansDiffer, Text: text})
		}
	}
}
