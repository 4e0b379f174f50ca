package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/history/assignment"
	"baton/internal/history/timeline"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

type addressRequest struct {
	Address string    `path:"address" json:"address"`
	At      time.Time `query:"at" json:"at,omitzero" doc:"A time in whole seconds stands for that second. Default: any time"`
	AtUntil time.Time `query:"at_until" json:"at_until,omitzero" doc:"Makes at the start of a period that ends before this time"`
}

// period returns the first and the last millisecond that the request asks about, if it has a time.
func (in *addressRequest) period() (from, to int64, err error) {
	from = in.At.UnixMilli()
	switch {
	case in.AtUntil.IsZero() && in.At.Nanosecond() == 0:
		return from, from + 999, nil
	case in.AtUntil.IsZero():
		return from, from, nil
	case in.At.IsZero() || in.AtUntil.UnixMilli() <= from:
		return 0, 0, invalid(errors.New("at_until needs an earlier at"))
	}
	return from, in.AtUntil.UnixMilli() - 1, nil
}

type laneRequest struct {
	ShardPath
	Lane int    `query:"lane"`
	Page uint64 `query:"page"`
}

type assignmentsLoad struct {
	ShardPath
	Body admin.LoadAssignments
}

func (s *server) addressRoutes() {
	route(s, locates, http.MethodGet, "/v1/addresses/{address}", "get-address", "Show who has had an address in the last week",
		func(ctx context.Context, in *addressRequest) (*reply[model.Assignments], error) {
			audit(ctx, in)
			found, err := s.markedAssignments(ctx, in)
			return &reply[model.Assignments]{found}, err
		})
	const path = "/v1/compact/homes/{shard}/assignments"
	route(s, changes, http.MethodGet, path, "back-up-assignments", "Page through a home shard's address assignments, for the CLI",
		func(ctx context.Context, in *laneRequest) (*reply[admin.AssignmentPage], error) {
			page, err := askHome(ctx, s, in.ShardPath, admin.ReadAssignments{Lane: in.Lane, Page: in.Page})
			return &reply[admin.AssignmentPage]{page}, err
		})
	route(s, changes, http.MethodPost, path, "load-assignments", "Give a closed home shard address assignments from a backup, for the CLI",
		func(ctx context.Context, in *assignmentsLoad) (*nothing, error) {
			_, err := askHome(ctx, s, in.ShardPath, in.Body)
			return nil, err
		})
}

// askHomes asks every home shard at once. It returns what they have found, and the names of those that did not answer.
func askHomes[T any](ctx context.Context, s *server, ask func(context.Context, session.ShardID) ([]T, error)) (found []T, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	t := s.node.Topology()
	answers, failures := fanout.Try(t.Homes, func(home session.ShardID) ([]T, error) { return ask(ctx, home) })
	for i, home := range t.Homes {
		found = append(found, answers[i]...)
		if failures[i] != nil {
			silent = append(silent, t.ShardName(home))
		}
	}
	return found, silent
}

// assignments asks every home, since a restore may have left an address's records at any. It also names those that did not answer.
func (s *server) assignments(ctx context.Context, in *addressRequest) (found []assignment.Assignment, silent []string, err error) {
	address, err := netip.ParseAddr(in.Address)
	if err != nil || !address.Is4() {
		return nil, nil, invalid(fmt.Errorf("%.50q is not an IPv4 address", in.Address))
	}
	from, to, err := in.period()
	if err != nil {
		return nil, nil, err
	}
	if in.At.IsZero() {
		from, to = 0, math.MaxInt64
	}
	asked := session.AddressOf(address)
	sources := append(s.node.Topology().SourcesOf(asked), federation.Source{Allocated: asked})
	records, silent := askHomes(ctx, s, func(ctx context.Context, home session.ShardID) (records []assignment.Record, err error) {
		for i, source := range sources {
			if slices.ContainsFunc(sources[:i], func(s federation.Source) bool { return s.Allocated == source.Allocated }) {
				continue
			}
			more, err := recordsIn(admin.Do(ctx, s.node, home, admin.FindAssignments{Address: source.Allocated}))
			if records = append(records, more...); err != nil {
				return records, err
			}
		}
		return records, nil
	})
	found = assignmentsFrom(sources, records, from, to)
	if len(found) == 0 {
		return nil, silent, notFoundUnless(silent, "no session is known to have had that address then; records are kept for eight days")
	}
	return found, silent, nil
}

// assignmentsFrom returns those that had one of the sources within a period, while it stood for the address.
func assignmentsFrom(sources []federation.Source, records []assignment.Record, fromUnixMs, toUnixMs int64) (found []assignment.Assignment) {
	for _, source := range sources {
		from, to := max(fromUnixMs, source.From.UnixMilli()), toUnixMs
		if !source.Until.IsZero() {
			to = min(to, source.Until.UnixMilli())
		}
		own := slices.DeleteFunc(slices.Clone(records), func(r assignment.Record) bool { return r.Address != source.Allocated })
		for _, a := range assignment.Assignments(own) {
			if from <= to && a.Overlaps(from, to, time.Now().UnixMilli()) && !slices.Contains(found, a) {
				found = append(found, a)
			}
		}
	}
	return found
}

// markedAssignments describes them, and marks those of an IMSI's earlier holders.
func (s *server) markedAssignments(ctx context.Context, in *addressRequest) (list model.Assignments, err error) {
	found, silent, err := s.assignments(ctx, in)
	if err != nil {
		return list, err
	}
	list.Assignments = make([]model.Assignment, len(found))
	mentions := make([]mention, len(found))
	for i, a := range found {
		list.Assignments[i] = assignmentView(s.node.Topology(), &a)
		mentions[i] = mention{assignment.Record{IMSI: a.Latest().IMSI, Session: a.Latest().Session, Epoch: a.Epoch(), UnixMs: a.From()}, &list.Assignments[i].Holder}
	}
	list.Unreachable = s.markEarlierHolders(ctx, mentions, silent)
	return list, nil
}

func assignmentView(t *federation.Topology, a *assignment.Assignment) model.Assignment {
	view := model.Assignment{IMSI: a.Latest().IMSI.String(), Session: fmt.Sprintf("%016x", uint64(a.Latest().Session)), BackedUp: a.Ended.Kind == assignment.BackedUp}
	if a.Began.Kind == assignment.Assigned {
		view.From, view.Core, view.Cell = timeline.Time(a.Began.UnixMs), coreName(t, a.Began.Core), new(uint32(a.Began.Cell))
	}
	if a.Ended.Kind != 0 {
		view.Until = timeline.Time(a.Ended.UnixMs)
	}
	return view
}

// holderOfAddress refuses to guess between two subscribers who had it within the time given, or while a home that may know of another is silent.
func (s *server) holderOfAddress(ctx context.Context, in *addressRequest) (imsi session.IMSI, earlierHolder bool, err error) {
	found, err := s.markedAssignments(ctx, in)
	if err := cmp.Or(err, unanswered(found.Unreachable)); err != nil {
		return imsi, false, err
	}
	latest := found.Assignments[0]
	for _, earlier := range found.Assignments {
		switch {
		case in.At.IsZero():
		case earlier.IMSI != latest.IMSI:
			return imsi, false, invalid(fmt.Errorf("both %s and %s had that address then; give a more exact time, or ask by IMSI", earlier.IMSI, latest.IMSI))
		case earlier.EarlierHolder != latest.EarlierHolder:
			return imsi, false, invalid(fmt.Errorf("two holders of %s had that address then; give a more exact time, or ask by IMSI", latest.IMSI))
		}
	}
	if latest.HolderUnknown {
		return imsi, false, invalid(fmt.Errorf("%s had that address then, but may have been given out again since; ask by IMSI", latest.IMSI))
	}
	imsi, err = session.ParseIMSI(latest.IMSI)
	return imsi, latest.EarlierHolder, err
}
