package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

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
		if name != "" && t.ServingCoreNamed(name) == nil {
			return nil, filter, huma.Error404NotFound(fmt.Sprintf("no core that serves phones is named %.70q", name))
		}
	}
	if in.To != "" {
		filter.To = t.CoreNamed(in.To).ID
	}
	if in.Opens != "" {
		opens, err := time.Parse(time.RFC3339, in.Opens)
		filter.OpensUnixMs = opens.UnixMilli()
		if err != nil || filter.OpensUnixMs <= 0 {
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
	var group errgroup.Group
	for _, shard := range core.ShardIDs() {
		group.Go(func() error { return s.withdrawAt(ctx, shard, filter) })
	}
	return nil, group.Wait()
}

func (s *server) withdrawAt(ctx context.Context, shard session.ShardID, filter admin.MoveFilter) error {
	for part := (admin.WithdrawPart{Filter: filter}); ; ctx = begun(ctx) {
		done, err := ask(ctx, s, shard, part)
		if err != nil || !done.More {
			return err
		}
		part.Follow(&done)
	}
}

// announceCells is how many cells of an announcement go in one log entry.
const announceCells = 16384

// announceAll tells a core its moves, a log entry at a time.
func (s *server) announceAll(ctx context.Context, core string, moves []session.Move) error {
	var part []session.Move
	room := announceCells
	for _, m := range moves {
		for len(m.Cells) > room {
			head := m
			head.Cells, m.Cells = m.Cells[:room], m.Cells[room:]
			if err := s.tellCore(ctx, core, admin.Announce{Moves: append(part, head)}); err != nil {
				return err
			}
			ctx, part, room = begun(ctx), nil, announceCells
		}
		part, room = append(part, m), room-len(m.Cells)
	}
	return s.tellCore(ctx, core, admin.Announce{Moves: part})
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
	for _, shard := range core.ShardIDs() {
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
		plan.Moves = append(plan.Moves, model.PlannedMove{Move: move, Partial: m.shards < len(core.ShardIDs())})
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
		if n := len(moves); n > 0 && len(page.Moves) > 0 && admin.CellMoveOf(&moves[n-1], 0) == admin.CellMoveOf(&page.Moves[0], 0) {
			moves[n-1].Cells, page.Moves = append(moves[n-1].Cells, page.Moves[0].Cells...), page.Moves[1:]
		}
		moves, request.After, request.FromNow = append(moves, page.Moves...), page.Next, false
	}
	return session.SortMoves(moves), nil
}
