package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"baton/internal/base/wire"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

type noticeCursorRequest struct {
	ShardPath
	Body model.NoticeCursor
}

type noticeScan struct {
	ShardPath
	From uint64 `query:"from"`
}

type noticesLoad struct {
	ShardPath
	Body model.SavedNotices
}

func (s *server) noticeBackupRoutes() {
	const path = "/v1/compact/homes/{shard}/notices/backup"
	route(s, changes, http.MethodGet, path, "back-up-notices", "Page through a home shard's unsent notices, for the CLI",
		func(ctx context.Context, in *noticeScan) (*reply[model.SavedNotices], error) {
			page, err := askHome(ctx, s, in.ShardPath, admin.ReadNotices{From: in.From})
			coded := wire.Append(nil, &admin.LoadNotices{Notices: page.Notices})
			return &reply[model.SavedNotices]{model.SavedNotices{Coded: coded, Next: page.First + uint64(len(page.Notices))}}, err
		})
	route(s, changes, http.MethodPost, path, "load-notices", "Give a closed home shard notices from a backup, for the CLI",
		func(ctx context.Context, in *noticesLoad) (*nothing, error) {
			var load admin.LoadNotices
			if err := wire.Decode(in.Body.Coded, &load); err != nil {
				return nil, invalid(err)
			}
			_, err := askHome(ctx, s, in.ShardPath, load)
			return nil, err
		})
}

func (s *server) noticeRoutes() {
	s.noticeBackupRoutes()
	route(s, looks, http.MethodGet, "/v1/notices/{shard}", "read-notices", "Read the thresholds that a home shard's subscribers have crossed", s.notices)
	route(s, rule{role: access.Billing, audited: true}, http.MethodPut, "/v1/notices/{shard}/cursor", "commit-notices", "Drop the notices that have been sent",
		func(ctx context.Context, in *noticeCursorRequest) (*nothing, error) {
			audit(ctx, in.Body)
			shard, err := in.ledger(s.node.Topology(), in.Body.Ledger)
			if err == nil {
				_, err = ask(ctx, s, shard, admin.CommitNotices{Position: in.Body.Position, Again: in.Body.Again})
			}
			return nil, err
		})
}

func (s *server) notices(ctx context.Context, in *ShardPath) (*reply[model.Notices], error) {
	shard, err := in.ledger(s.node.Topology(), "")
	if err != nil {
		return nil, err
	}
	page, err := ask(ctx, s, shard, admin.ReadNotices{})
	list := model.Notices{Notices: []model.Notice{}, Next: model.NoticeCursor{Ledger: s.node.Topology().LedgerName(shard), Position: page.First}}
	for _, n := range page.Notices {
		notice := model.Notice{
			ID:   fmt.Sprintf("%d_%d_%d", uint32(n.MadeBy), n.MadeAt, n.UnixMs), // positions begin again after a restore or a loss
			Type: "allowance.used", Timestamp: time.UnixMilli(n.UnixMs).UTC(),
			Data: model.NoticeData{IMSI: n.IMSI.String(), MSISDN: n.MSISDN.String(), Percent: n.Percent, LeftBytes: n.LeftBytes},
		}
		if n.Percent == 0 {
			notice.Type = "balance.low"
		}
		list.Notices = append(list.Notices, notice)
		list.Next.Position++
	}
	return &reply[model.Notices]{list}, err
}
