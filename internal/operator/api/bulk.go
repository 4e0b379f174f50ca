package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// compactRequest and compactReply carry the compact bodies of package model.
type compactRequest struct {
	RawBody []byte `contentType:"application/octet-stream"`
}

type compactReply struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func compact(v wire.Coder) *compactReply { return &compactReply{model.CompactType, model.Encode(v)} }

type subscriberBatch struct {
	Subscribers []model.NamedSIM `json:"subscribers" maxItems:"10000"`
}

type changeBatch struct {
	Changes []model.Edit `json:"changes" maxItems:"10000"`
}

type resultList struct {
	Results []model.Result `json:"results" doc:"One for each item, in order"`
}

func (s *server) bulkRoutes() {
	route(s, changes, http.MethodPost, "/v1/subscribers", "put-subscribers", "Create or update subscribers",
		func(ctx context.Context, in *reply[subscriberBatch]) (*reply[resultList], error) {
			return jsonBatch(ctx, s, in.Body.Subscribers, model.NamedSIM.Parse, s.auditedPut)
		})
	route(s, changes, http.MethodPost, "/v1/changes", "change-subscribers", "Make changes to subscribers, in order",
		func(ctx context.Context, in *reply[changeBatch]) (*reply[resultList], error) {
			return jsonBatch(ctx, s, in.Body.Changes, model.Edit.Parse, s.auditedChange)
		})
	route(s, changes, http.MethodPost, "/v1/compact/subscribers", "put-subscribers-compact", "Create or update subscribers, for the CLI",
		func(ctx context.Context, in *compactRequest) (*compactReply, error) {
			var batch model.Subscribers
			return compactBatch(ctx, s, in, &batch, (*[]model.Subscriber)(&batch), (*model.Subscriber).Check, s.auditedPut)
		})
	route(s, changes, http.MethodPost, "/v1/compact/changes", "change-subscribers-compact", "Make changes to subscribers, for the CLI",
		func(ctx context.Context, in *compactRequest) (*compactReply, error) {
			var batch model.Changes
			return compactBatch(ctx, s, in, &batch, (*[]model.Change)(&batch), (*model.Change).Check, s.auditedChange)
		})
}

// applier carries out a checked batch.
type applier[T any] func(context.Context, []T) ([]admin.Result, error)

func jsonBatch[J, T any](ctx context.Context, s *server, items []J, parse func(J, *federation.Topology) (T, error), apply applier[T]) (*reply[resultList], error) {
	t := s.node.Topology()
	batch := make([]T, len(items))
	for i, item := range items {
		var err error
		batch[i], err = parse(item, t)
		if err != nil {
			return nil, invalidItem(i, err)
		}
	}
	results, err := apply(ctx, batch)
	list := make([]model.Result, len(results))
	for i, r := range results {
		list[i] = model.ResultOf(r)
	}
	return &reply[resultList]{resultList{list}}, err
}

func compactBatch[T any](ctx context.Context, s *server, in *compactRequest, body wire.Coder, batch *[]T, check func(*T, *federation.Topology) error, apply applier[T]) (*compactReply, error) {
	if err := model.Decode(in.RawBody, body); err != nil {
		return nil, invalid(err)
	}
	t := s.node.Topology()
	for i := range *batch {
		if err := check(&(*batch)[i], t); err != nil {
			return nil, invalidItem(i, err)
		}
	}
	results, err := apply(ctx, *batch)
	return compact((*model.Results)(&results)), err
}

func invalidItem(i int, err error) error {
	return invalid(fmt.Errorf("item %d: %w; nothing of this batch was written", i, err))
}

// auditedPut names every subscriber that was created or updated, and counts the rest.
func (s *server) auditedPut(ctx context.Context, subscribers []model.Subscriber) ([]admin.Result, error) {
	leave, err := s.imports.enter(ctx, len(subscribers))
	if err != nil {
		return nil, err
	}
	defer leave()
	results, err := s.put(ctx, subscribers)
	var detail struct {
		Asked   int      `json:"asked"`
		Created []string `json:"created,omitempty"`
		Updated []string `json:"updated,omitempty"`
		InDoubt []string `json:"in_doubt,omitempty"`

		Standings []standing `json:"standings,omitempty"`
	}
	detail.Asked = len(subscribers)
	lists := [...]*[]string{0: &detail.InDoubt, admin.Created: &detail.Created, admin.Updated: &detail.Updated}
	for i, r := range results {
		if int(r.Outcome) < len(lists) && lists[r.Outcome] != nil {
			*lists[r.Outcome] = append(*lists[r.Outcome], subscribers[i].IMSI.String())
			detail.Standings = appendStanding(detail.Standings, &subscribers[i].Subscriber, r.Outcome)
		}
	}
	audit(ctx, detail)
	return results, err
}

// standing is a bar or a balance that a put has set. An operator repeats those from the audit log after a restore.
type standing struct {
	IMSI         string  `json:"imsi"`
	Barred       *bool   `json:"barred,omitempty"`
	Prepaid      *bool   `json:"prepaid,omitempty"`
	BalanceBytes *uint64 `json:"balance_bytes,omitempty"`
}

// appendStanding leaves out what only a plain import gives a new subscriber, but for a bar. Millions of those would push the rest out of the log.
func appendStanding(list []standing, in *admin.Subscriber, outcome admin.Outcome) []standing {
	beginsBarred := in.Barred && outcome != admin.Updated
	if !in.Terms.Has(admin.ReplaceStanding) && !beginsBarred {
		return list
	}
	s := standing{IMSI: in.IMSI.String()}
	if in.Terms.Has(admin.GivesBar) || in.Barred {
		s.Barred = new(in.Barred)
	}
	if in.Terms.Has(admin.GivesPayment) {
		s.Prepaid = new(in.Prepaid)
	}
	if in.Terms.Has(admin.GivesBalance) {
		s.BalanceBytes = new(in.BalanceBytes)
	}
	return append(list, s)
}

func (s *server) auditedChange(ctx context.Context, changes []model.Change) ([]admin.Result, error) {
	others := slices.DeleteFunc(slices.Clone(changes), func(c model.Change) bool { return c.Action == admin.Bar })
	leave, err := s.imports.enter(ctx, len(others)) // a bar waits for no batch
	if err != nil {
		return nil, err
	}
	defer leave()
	results, err := s.change(ctx, changes)
	type line struct {
		model.Edit
		Outcome string `json:"outcome"`
	}
	detail := make([]line, len(changes))
	for i := range changes {
		detail[i] = line{changes[i].Edit(), model.OutcomeName(results[i].Outcome)}
		if err != nil && results[i].Outcome == admin.NoSubscriber {
			detail[i].Outcome = "in_doubt"
		}
	}
	audit(ctx, detail)
	return results, err
}
