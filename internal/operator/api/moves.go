package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// someMoves names part of a core's coverage plan.
type someMoves struct {
	Core  string   `path:"core" doc:"A core's name, such as plane-1"`
	To    string   `query:"to" doc:"Only the moves to this core"`
	Opens string   `query:"opens" format:"date-time" doc:"Only the moves that open at this time"`
	Cells []uint32 `query:"cells" maxItems:"100" doc:"Only these cells of each move"`
}

func (s *server) moveRoutes() {
	route(s, looks, http.MethodGet, "/v1/cores/{core}/moves", "list-moves", "Show a core's coverage plan", s.listMoves)
	route(s, changes, http.MethodDelete, "/v1/cores/{core}/moves", "withdraw-moves", "Take moves out of a core's coverage plan", s.withdraw)
}

func (in *someMoves) resolve(t *federation.Topology) (*federation.Core, admin.MoveFilter, error) {
	var filter admin.MoveFilter
	for _, name := range []string{in.Core, in.To} {
		c := t.CoreNamed(name)
		if name != "" && (c == nil || c.Kind.Stateless()) {
			return nil, filter, huma.Error404NotFound(fmt.Sprintf("no core that serves phones is named %.70q", name))
		}
	}
	if in.To != "" {
		filter.To = t.CoreNamed(in.To).ID
	}
	if in.Opens != "" {
		opens, err := time.Parse(time.RFC3339, in.Opens)
		if filter.OpensUnixMs = opens.UnixMilli(); err != nil || filter.OpensUnixMs <= 0 {
			return nil, filter, huma.Error422UnprocessableEntity("opens must be a time in RFC 3339, after the start of 1970")
		}
	}
	for _, cell := range in.Cells {
		filter.Cells = append(filter.Cells, session.Cell(cell))
	}
	return t.CoreNamed(in.Core), filter, nil
}

func (s *server) withdraw(ctx context.Context, in *someMoves) (*nothing, error) {
	core, filter, err := in.resolve(s.node.Topology())
	if err != nil {
		return nil, err
	}
	audit(ctx, map[string]any{"to": in.To, "opens": in.Opens, "cells": in.Cells})
	return nil, s.tell(ctx, shardsOf(core), admin.Withdraw{Filter: filter})
}

// listMoves joins the plans of a core's shards, which differ only after a request that reached some of them.
func (s *server) listMoves(ctx context.Context, in *someMoves) (*reply[model.CoveragePlan], error) {
	t := s.node.Topology()
	core, filter, err := in.resolve(t)
	if err != nil {
		return nil, err
	}
	type held struct {
		session.Move
		shards int
	}
	var all []held
	for _, shard := range shardsOf(core) {
		moves, err := s.movesOf(ctx, shard, filter)
		if err != nil {
			return nil, err
		}
		known := all
		for _, m := range moves {
			i, found := slices.BinarySearchFunc(known, m, func(h held, m session.Move) int { return session.CompareMoves(h.Move, m) })
			if found {
				all[i].shards++
			} else {
				all = append(all, held{m, 1})
			}
		}
		slices.SortFunc(all, func(a, b held) int { return session.CompareMoves(a.Move, b.Move) })
	}
	plan := model.CoveragePlan{Moves: []model.PlannedMove{}}
	for _, m := range all {
		move := model.Move{Cells: m.Cells, To: t.Core(m.To).Name, Opens: shownTime(m.OpensUnixMs), Closes: shownTime(m.ClosesUnixMs)}
		plan.Moves = append(plan.Moves, model.PlannedMove{Move: move, Partial: m.shards < len(core.Shards)})
	}
	return &reply[model.CoveragePlan]{plan}, nil
}

// lastTime is the latest that JSON can hold.
var lastTime = time.Date(9999, 12, 31, 23, 59, 59, 999e6, time.UTC)

// shownTime keeps a plan readable that an earlier release let reach further.
func shownTime(unixMs int64) time.Time {
	return time.UnixMilli(min(max(unixMs, 0), lastTime.UnixMilli())).UTC()
}

// movesOf returns a shard's moves that have not closed, in order and each once.
func (s *server) movesOf(ctx context.Context, shard session.ShardID, filter admin.MoveFilter) ([]session.Move, error) {
	var moves []session.Move
	request := admin.ListMoves{Filter: filter, After: &session.Move{ClosesUnixMs: time.Now().UnixMilli()}, FromNow: true}
	for request.After != nil {
		page, err := ask(ctx, s, shard, request)
		if err != nil {
			return nil, err
		}
		moves, request.After, request.FromNow = append(moves, page.Moves...), page.Next, false
	}
	return session.SortMoves(moves), nil
}
