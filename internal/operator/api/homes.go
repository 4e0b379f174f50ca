package api

import (
	"context"
	"net/http"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

type scanRequest struct {
	ShardPath
	Cursor uint32 `query:"cursor"`
}

type backupRequest struct {
	ShardPath
	Cursor     uint32 `query:"cursor"`
	EditedFrom uint64 `query:"edited_from" doc:"Leave out subscribers that no operation from this one on has edited"`
}

type loadRequest struct {
	ShardPath
	RawBody []byte `contentType:"application/octet-stream"`
}

type openRequest struct {
	ShardPath
	Body model.Opening
}

// homeRoutes copy a whole home shard out, and in.
func (s *server) homeRoutes() {
	const home = "/v1/compact/homes/{shard}"
	route(s, looks, http.MethodGet, home+"/subscribers", "scan-subscribers-compact", "Page through a home shard, for the CLI",
		func(ctx context.Context, in *scanRequest) (*compactReply, error) {
			return s.scan(ctx, in.ShardPath, admin.ScanSubscribers{Cursor: in.Cursor})
		})
	route(s, changes, http.MethodGet, home+"/backup", "back-up-compact", "Page through a home shard with sealed keys, for the CLI",
		func(ctx context.Context, in *backupRequest) (*compactReply, error) {
			return s.scan(ctx, in.ShardPath, admin.ScanSubscribers{Cursor: in.Cursor, WithKeys: true, EditedFrom: in.EditedFrom})
		})
	route(s, looks, http.MethodGet, home, "get-home", "Show whether a home shard waits for a restore, for the CLI",
		func(ctx context.Context, in *ShardPath) (*reply[admin.HomeInfo], error) {
			info, err := askHome(ctx, s, *in, admin.GetHome{})
			return &reply[admin.HomeInfo]{info}, err
		})
	route(s, looks, http.MethodGet, home+"/parcels", "get-parcels", "List a home shard's parcels of subscribers that are on their way, for the CLI",
		func(ctx context.Context, in *ShardPath) (*reply[admin.Parcels], error) {
			parcels, err := askHome(ctx, s, *in, admin.GetParcels{})
			return &reply[admin.Parcels]{parcels}, err
		})
	route(s, changes, http.MethodPost, home+"/load", "load-compact", "Give a closed home shard a part of a backup, for the CLI", s.load)
	route(s, changes, http.MethodPost, home+"/open", "open-home", "End the restore of a home shard, for the CLI",
		func(ctx context.Context, in *openRequest) (*nothing, error) {
			audit(ctx, in.Body)
			_, err := askHome(ctx, s, in.ShardPath, admin.Open(in.Body))
			return nil, err
		})
}

// askHome is ask for the shard that a path names.
func askHome[A any](ctx context.Context, s *server, path ShardPath, request admin.Request[A]) (answer A, err error) {
	shard, err := path.home(s.node.Topology())
	if err != nil {
		return answer, err
	}
	return ask(ctx, s, shard, request)
}

func (s *server) scan(ctx context.Context, path ShardPath, scan admin.ScanSubscribers) (*compactReply, error) {
	shard, err := path.home(s.node.Topology())
	if err != nil {
		return nil, err
	}
	scan.Limit = maxPerCall
	got, err := ask(ctx, s, shard, scan)
	if err != nil {
		return nil, err
	}
	if got.Rehoming && !scan.WithKeys { // only a backup follows the subscribers that move
		return nil, errRehoming
	}
	page := model.SubscriberPage{
		Subscribers: make([]model.Provisioned, len(got.Subscribers)), Next: got.Next, End: got.End,
		Operations: got.Operations, Serial: got.Serial, Plans: got.Plans, Departed: got.Departed, Rehomings: got.Rehomings,
	}
	for i := range got.Subscribers {
		info, saved := &got.Subscribers[i], &page.Subscribers[i]
		*saved = provisioned(info, info.HomeAt(shard))
		err := s.eachTopUps(ctx, shard, info, admin.TopUpsAtOnce, func(topUps []admin.PastTopUp) error {
			saved.MoreTopUps = append(saved.MoreTopUps, s.sealer.SealKeys(&admin.Subscriber{IMSI: info.IMSI, TopUps: topUps}))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return compact(&page), nil
}

func provisioned(info *admin.SubscriberInfo, home session.CoreID) model.Provisioned {
	return model.Provisioned{Home: home, SealedKeys: info.SealedKeys, JustDeleted: info.JustDeleted, Saved: admin.Saved{
		FixedAddress: info.FixedAddress, DebtBytes: uint64(-min(info.BalanceBytes, 0)), Deleted: info.Deleted, Allowances: info.Allowances,
		Holder: info.Holder, IMS: info.IMS,
		Subscriber: admin.Subscriber{
			IMSI: info.IMSI, MSISDN: info.MSISDN, KeepKeys: len(info.SealedKeys) == 0, Plan: info.Plan, Anchor: info.Anchor,
			Prepaid: info.Profile.Prepaid, BalanceBytes: uint64(max(info.BalanceBytes, 0)), Barred: info.Profile.Barred,
			SQN: info.SQN, Epoch: info.Epoch, Version: info.Profile.Version,
		},
	}}
}

func (s *server) load(ctx context.Context, in *loadRequest) (*compactReply, error) {
	var page model.SubscriberPage
	if err := model.Decode(in.RawBody, &page); err != nil {
		return nil, invalid(err)
	}
	audit(ctx, map[string]int{"plans": len(page.Plans), "subscribers": len(page.Subscribers)})
	leave, err := s.imports.enter(ctx, len(page.Subscribers))
	if err != nil {
		return nil, err
	}
	defer leave()
	shard, err := in.home(s.node.Topology())
	if err != nil {
		return nil, err
	}
	load := admin.Load{Plans: page.Plans, Subscribers: make([]admin.Saved, len(page.Subscribers))}
	for i := range page.Subscribers {
		saved := &page.Subscribers[i]
		if len(saved.SealedKeys) > 0 {
			if err := s.sealer.OpenKeys(&saved.Subscriber, saved.SealedKeys); err != nil {
				return nil, invalidItem(i, err)
			}
		}
		saved.Realm = admin.RealmAt(shard, saved.Home)
		load.Subscribers[i] = saved.Saved
	}
	results, err := ask(ctx, s, shard, load)
	return compact((*model.Results)(&results)), err
}
