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
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

// ShardPath is the part of a request that names a home shard.
type ShardPath struct {
	Shard string `path:"shard" doc:"A home shard's name, such as ground-1.0"`
}

func (p ShardPath) home(t *federation.Topology) (session.ShardID, error) {
	for _, shard := range t.Homes {
		if t.ShardName(shard) == p.Shard {
			return shard, nil
		}
	}
	return 0, huma.Error404NotFound(fmt.Sprintf("%.70q is not a home shard, such as %s", p.Shard, t.ShardName(t.Homes[0])))
}

// ledger is home for a request that may say which ledger it means.
func (p ShardPath) ledger(t *federation.Topology, name string) (session.ShardID, error) {
	shard, err := p.home(t)
	if err == nil && name != "" && name != t.LedgerName(shard) {
		return 0, huma.Error409Conflict(fmt.Sprintf("the ledger of %s is %s; %q is another federation's, such as the one before a restore", p.Shard, t.LedgerName(shard), name))
	}
	return shard, err
}

type ledgerRequest struct {
	ShardPath
	From     uint64 `query:"from" doc:"The first position wanted. Default: the durable cursor"`
	Limit    int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
	Consumer string `query:"consumer" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$" patternDescription:"up to 64 letters, digits, points and hyphens" doc:"Whose cursor counts. Default: the one named default"`
	Ledger   string `query:"ledger" maxLength:"200" doc:"Refuse unless the shard's ledger has this name"`
	Again    bool   `query:"again" doc:"Start behind the cursor if from says so, as far as those records are still kept"`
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
	Holes     admin.Holes       `json:"holes,omitempty" doc:"The positions that were skipped when the home accepted a loss"`
}

func (s *server) ledgerRoutes() {
	route(s, looks, http.MethodGet, "/v1/ledgers/{shard}/records", "read-ledger", "Read a home shard's charging records",
		func(ctx context.Context, in *ledgerRequest) (*reply[recordPage], error) {
			in.Consumer = cmp.Or(in.Consumer, admin.DefaultConsumer)
			shard, page, err := s.readLedger(ctx, in)
			if err != nil {
				return nil, err
			}
			t := s.node.Topology()
			return &reply[recordPage]{recordPage{
				t.LedgerName(shard), page.First, page.First + uint64(len(page.Records)), page.Committed, page.End, charging.Records(t, shard, page), page.Holes,
			}}, nil
		})
	route(s, looks, http.MethodGet, "/v1/compact/ledgers/{shard}/records", "read-ledger-compact", "Read a ledger, for the CLI; with no consumer, all that it keeps",
		func(ctx context.Context, in *ledgerRequest) (*compactReply, error) {
			_, page, err := s.readLedger(ctx, in)
			return compact((*model.LedgerPage)(&page)), err
		})
	route(s, rule{role: access.Billing, audited: true}, http.MethodPut, "/v1/ledgers/{shard}/cursor", "commit-ledger", "Move a consumer's cursor forward; records that every consumer has passed are dropped",
		func(ctx context.Context, in *cursorRequest) (*nothing, error) {
			audit(ctx, in.Body)
			if (in.Body.Reserve || in.Body.Revive) && in.Body.Position != 0 || in.Body.Reserve && in.Body.Revive {
				return nil, huma.Error422UnprocessableEntity("reserve and revive move no cursor, so give one of them, with the position 0")
			}
			if in.Body.Storing && (in.Body.Tenure == 0 || in.Body.Reserve || in.Body.Revive) {
				return nil, huma.Error422UnprocessableEntity("storing needs a tenure, and goes with neither reserve nor revive")
			}
			t := s.node.Topology()
			shard, err := in.ledger(t, in.Body.Ledger)
			if err != nil {
				return nil, err
			}
			if in.Body.Ledger == "" && t.Restore.Backup != "" { // the position may be one of its forerunner's ledger
				return nil, huma.Error409Conflict(`this federation was restored, and its ledgers began anew; add the "ledger" of the page that the position is from`)
			}
			_, err = ask(ctx, s, shard, admin.CommitLedger{
				Position: in.Body.Position, Consumer: in.Body.Consumer, Reserve: in.Body.Reserve, Revive: in.Body.Revive, Tenure: in.Body.Tenure, Storing: in.Body.Storing,
			})
			return nil, err
		})
	route(s, changes, http.MethodDelete, "/v1/ledgers/{shard}/consumers/{consumer}", "forget-consumer", "Keep no more records for a consumer",
		func(ctx context.Context, in *consumerRequest) (*nothing, error) {
			_, err := askHome(ctx, s, in.ShardPath, admin.CommitLedger{Consumer: in.Consumer, Forget: true})
			return nil, err
		})
}

func (s *server) readLedger(ctx context.Context, in *ledgerRequest) (session.ShardID, admin.LedgerPage, error) {
	shard, err := in.ledger(s.node.Topology(), in.Ledger)
	if err != nil {
		return 0, admin.LedgerPage{}, err
	}
	page, err := ask(ctx, s, shard, admin.ReadLedger{From: in.From, Limit: in.Limit, Consumer: in.Consumer, Again: in.Again})
	if err != nil {
		return 0, admin.LedgerPage{}, err
	}
	if err := (*model.LedgerPage)(&page).CheckServed(s.node.Topology()); err != nil {
		return 0, admin.LedgerPage{}, huma.Error503ServiceUnavailable("this node's file is out of date: " + err.Error())
	}
	return shard, page, nil
}
