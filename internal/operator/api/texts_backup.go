package api

import (
	"context"
	"encoding/binary"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

type saveTextsRequest struct {
	ShardPath
	Body admin.SaveTexts
}

type loadTextsRequest struct{ Body model.TextPage }

func (s *server) textBackupRoutes() {
	route(s, changes, http.MethodPost, "/v1/compact/homes/{shard}/texts", "back-up-texts", "Page through a home shard's texts, sealed, for the CLI",
		func(ctx context.Context, in *saveTextsRequest) (*reply[model.TextPage], error) {
			saved, err := askHome(ctx, s, in.ShardPath, in.Body)
			return &reply[model.TextPage]{model.TextPage{Sealed: s.sealer.SealTexts(&saved.Page), Next: saved.Next}}, err
		})
	route(s, changes, http.MethodPost, "/v1/compact/texts", "load-texts", "Give the closed homes a page of texts from a backup, for the CLI", s.loadTexts)
}

// loadTexts gives each of a page's texts to the home that has its owner, and tells it the sender's realm. Shards and cores' numbers may have changed since the backup.
func (s *server) loadTexts(ctx context.Context, in *loadTextsRequest) (*nothing, error) {
	var page admin.LoadTexts
	if err := s.sealer.OpenTexts(&page, in.Body.Sealed); err != nil {
		return nil, invalid(err)
	}
	t := s.node.Topology()
	if page.Serial == 0 { // its home has never had a text
		return nil, nil
	}
	homeOf, err := s.findParties(ctx, &page)
	if err != nil {
		return nil, err
	}
	shares, passed := map[session.ShardID][]admin.KeptTexts{}, map[session.ShardID][]text.Text{}
	for _, kept := range page.Kept {
		for i := range kept.Texts {
			waiting := &kept.Texts[i]
			sender := homeOf[waiting.Sender]
			waiting.Realm = sender.realm
			waiting.Expires -= time.Duration(t.Restore.RanSeconds) * time.Second
			if kept.Stage == admin.InMailboxes || waiting.Origin != (text.Origin{}) { // only an Origin tells which parts a text was made of
				name := *waiting
				name.Body = ""
				passed[sender.shard] = append(passed[sender.shard], name)
			}
		}
		home := homeOf[kept.Owner].shard
		shares[home] = append(shares[home], kept)
	}
	var loads errgroup.Group
	for _, home := range t.Homes {
		// The page's nonce names it.
		share := admin.LoadTexts{ID: binary.BigEndian.Uint64(in.Body.Sealed), Serial: page.Serial + in.Body.LostSeconds*admin.LettersPerSecond, Kept: shares[home]}
		share.Level, share.Passed = t.LevelInForce(), passed[home]
		if home == t.Homes[0] {
			share.Applications = page.Applications
		}
		loads.Go(func() error {
			_, err := ask(ctx, s, home, share)
			return err
		})
	}
	return nil, loads.Wait()
}

type partyHome struct {
	realm session.CoreID
	shard session.ShardID
}

// findParties returns the home of each party that a page names, or zero for a subscriber that none has.
func (s *server) findParties(ctx context.Context, page *admin.LoadTexts) (map[text.Party]partyHome, error) {
	t, homeOf := s.node.Topology(), map[text.Party]partyHome{}
	for _, kept := range page.Kept {
		homeOf[kept.Owner] = partyHome{}
		for i := range kept.Texts {
			homeOf[kept.Texts[i].Sender] = partyHome{}
		}
	}
	candidates := map[partyHome][]text.Party{}
	for _, p := range slices.Collect(maps.Keys(homeOf)) {
		if p.IsApplication() {
			homeOf[p] = partyHome{shard: t.Homes[0]}
			continue
		}
		for _, realm := range t.Realms {
			home := partyHome{realm, t.HomeShard(realm, p.IMSI())}
			candidates[home] = append(candidates[home], p)
		}
	}
	var questions errgroup.Group
	var mu sync.Mutex
	for home, parties := range candidates {
		questions.Go(func() error {
			found, err := ask(ctx, s, home.shard, admin.FindParties{Parties: parties, Realm: home.realm})
			mu.Lock()
			defer mu.Unlock()
			for _, p := range found.Parties {
				homeOf[p] = home
			}
			return err
		})
	}
	return homeOf, questions.Wait()
}
