package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/charging"
	"baton/internal/protocol/admin"
)

// ShardPath is the part of a request that names a home shard.
type ShardPath struct {
	Shard string `path:"shard" doc:"A home shard's name, such as ground-1.0"`
}

func (p ShardPath) home(t *federation.Topology) (session.ShardID, error) {
	for _, shard := range t.GroundShards {
		if t.ShardName(shard) == p.Shard {
			return shard, nil
		}
	}
	return 0, huma.Error404NotFound(fmt.Sprintf("%.70q is not a home shard, such as %s", p.Shard, t.ShardName(t.GroundShards[0])))
}

type ledgerRequest struct {
	ShardPath
	From     uint64 `query:"from" doc:"The first position wanted. Default: the durable cursor"`
	Limit    int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
	Consumer string `query:"consumer" doc:"Whose cursor counts. Default: the one named default"`
}

type cursorRequest struct {
	ShardPath
	Body model.Cursor
}

type consumerRequest struct {
	ShardPath
	Consumer string `path:"consumer"`
}

type recordPage struct {
	Ledger    string            `json:"ledger" doc:"Keep your own cursor under this name"`
	First     uint64            `json:"first" doc:"The position of the first record here"`
	Next      uint64            `json:"next" doc:"The position after the last record here"`
	Committed uint64            `json:"committed" doc:"The consumer's durable cursor"`
	End       uint64            `json:"end" doc:"The position that the ledger's next record will get"`
	Records   []charging.Record `json:"records"`
}

func (s *server) ledgerRoutes() {
	route(s, looks, http.MethodGet, "/v1/ledgers/{shard}/records", "read-ledger", "Read a home shard's charging records",
		func(ctx context.Context, in *ledgerRequest) (*reply[recordPage], error) {
			in.Consumer = cmp.Or(in.Consumer, admin.DefaultConsumer)
			shard, page, err := s.readLedger(ctx, in)
			t := s.node.Topology()
			return &reply[recordPage]{recordPage{
				charging.LedgerName(t, shard), page.First, page.First + uint64(len(page.Records)), page.Committed, page.End, charging.Records(t, shard, page),
			}}, err
		})
	route(s, looks, http.MethodGet, "/v1/compact/ledgers/{shard}/records", "read-ledger-compact", "Read a ledger, for the CLI; with no consumer, all that it keeps",
		func(ctx context.Context, in *ledgerRequest) (*compactReply, error) {
			_, page, err := s.readLedger(ctx, in)
			return compact((*model.LedgerPage)(&page)), err
		})
	route(s, rule{role: access.Billing, audited: true}, http.MethodPut, "/v1/ledgers/{shard}/cursor", "commit-ledger", "Move a consumer's cursor forward; records that every consumer has passed are dropped",
		func(ctx context.Context, in *cursorRequest) (*nothing, error) {
			audit(ctx, in.Body)
			_, err := askHome(ctx, s, in.ShardPath, admin.CommitLedger{Position: in.Body.Position, Consumer: in.Body.Consumer})
			return nil, err
		})
	route(s, changes, http.MethodDelete, "/v1/ledgers/{shard}/consumers/{consumer}", "forget-consumer", "Keep no more records for a consumer",
		func(ctx context.Context, in *consumerRequest) (*nothing, error) {
			_, err := askHome(ctx, s, in.ShardPath, admin.CommitLedger{Consumer: in.Consumer, Forget: true})
			return nil, err
		})
}

func (s *server) readLedger(ctx context.Context, in *ledgerRequest) (session.ShardID, admin.LedgerPage, error) {
	shard, err := in.home(s.node.Topology())
	if err != nil {
		return 0, admin.LedgerPage{}, err
	}
	page, err := ask(ctx, s, shard, admin.ReadLedger{From: in.From, Limit: in.Limit, Consumer: in.Consumer})
	return shard, page, err
}
