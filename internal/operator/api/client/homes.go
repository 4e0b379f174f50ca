package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func (c *Client) homePath(shard session.ShardID) string {
	return "/v1/compact/homes/" + c.Topology().ShardName(shard)
}

// homesAtOnce is how many homes Scan reads side by side. Each page waits for a round trip among its shard's sites.
const homesAtOnce = 16

// Scan calls each with every page of the subscribers. It takes a page from each of several homes in turn, so the order is the same every time.
func (c *Client) Scan(ctx context.Context, each func(*model.SubscriberPage) error) error {
	cursors := map[session.ShardID]uint32{}
	for left := slices.Clone(c.Topology().Homes); len(left) > 0; {
		asked := slices.Clone(left[:min(len(left), homesAtOnce)])
		pages, failures := fanout.Try(asked, func(home session.ShardID) (*model.SubscriberPage, error) {
			return c.page(ctx, home, "/subscribers?", cursors[home])
		})
		if err := cmp.Or(failures...); err != nil {
			return err
		}
		for i, page := range pages {
			cursors[asked[i]] = page.Next
			if page.End {
				left = slices.DeleteFunc(left, func(home session.ShardID) bool { return home == asked[i] })
			}
			if err := each(page); err != nil {
				return err
			}
		}
	}
	return nil
}

// ScanForBackup is Scan for one home, with sealed keys, which only the homes can open, and with the subscribers that were deleted.
// It may leave out those that no operation has edited, from the one with that number on.
func (c *Client) ScanForBackup(ctx context.Context, shard session.ShardID, editedFrom uint64, each func(*model.SubscriberPage) error) error {
	query := fmt.Sprintf("/backup?edited_from=%d&", editedFrom)
	read := func(cursor uint64) (*model.SubscriberPage, error) { return c.page(ctx, shard, query, uint32(cursor)) }
	var cursor uint64
	return fanout.Pages(0, math.MaxUint32, read, func(page *model.SubscriberPage) (next uint64, err error) {
		if page.End && cursor > 0 { // its plans must cover the subscribers of every other page, so it must be read after them
			page, err = read(cursor)
		}
		switch {
		case err != nil:
			return 0, err
		case page.End:
			return 0, each(page)
		}
		cursor = uint64(page.Next)
		return cursor, each(page)
	})
}

func (c *Client) page(ctx context.Context, shard session.ShardID, query string, cursor uint32) (*model.SubscriberPage, error) {
	var page model.SubscriberPage
	path := fmt.Sprintf("%s%scursor=%d", c.homePath(shard), query, cursor)
	return &page, c.do(ctx, request{http.MethodGet, path, shard, nil, &page})
}

// Home says whether a home shard waits for a restore.
func (c *Client) Home(ctx context.Context, shard session.ShardID) (info admin.HomeInfo, err error) {
	err = c.do(ctx, request{http.MethodGet, c.homePath(shard), shard, nil, &info})
	return info, err
}

// Load gives a closed home shard the plans and subscribers of a page, and returns a result for each subscriber.
// Like an import, it waits minutes for a shard that is slow.
func (c *Client) Load(ctx context.Context, shard session.ShardID, page *model.SubscriberPage) (results model.Results, err error) {
	err = c.doPart(ctx, request{http.MethodPost, c.homePath(shard) + "/load", shard, page, &results}, &headway{at: time.Now()})
	if err == nil && len(results) != len(page.Subscribers) {
		err = fmt.Errorf("%d results came for %d subscribers", len(results), len(page.Subscribers))
	}
	return results, err
}

// OpenHome ends the restore of a home shard.
func (c *Client) OpenHome(ctx context.Context, shard session.ShardID, opening model.Opening) error {
	return c.do(ctx, request{http.MethodPost, c.homePath(shard) + "/open", shard, opening, nil})
}

// SignBackup has a ground node sign the digest of a backup's manifest.
func (c *Client) SignBackup(ctx context.Context, digest []byte) ([]byte, error) {
	var answer model.BackupSignature
	err := c.do(ctx, request{http.MethodPost, "/v1/backup-signatures", 0, model.BackupDigest{SHA256: digest}, &answer})
	return answer.Signature, err
}

// Parcels lists those that a home has on their way to others.
func (c *Client) Parcels(ctx context.Context, shard session.ShardID) (parcels admin.Parcels, err error) {
	err = c.do(ctx, request{http.MethodGet, c.homePath(shard) + "/parcels", shard, nil, &parcels})
	return parcels, err
}
