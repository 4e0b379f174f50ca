package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Every request about a ledger names the one that the client's file means, and a node that has another refuses it.

// Follow makes the client go by the file in force, unless its own is a later revision of that.
// A node is given as long to answer as for any other request.
func (c *Client) Follow(ctx context.Context) error {
	var file model.NodeFile
	if err := c.do(ctx, request{method: http.MethodGet, path: "/v1/node/file", answer: &file}); err != nil {
		return err
	}
	t, err := federation.Parse("the file in force", []byte(file.YAML))
	if err == nil {
		c.goBy(t)
	}
	return err
}

// Learn is Follow for a file from earlier or from another node. It ignores one of another federation.
func (c *Client) Learn(t *federation.Topology) {
	if t.Fingerprint() == c.Topology().Fingerprint() {
		c.goBy(t)
	}
}

// goBy loses the revocations of neither file.
func (c *Client) goBy(t *federation.Topology) {
	later, other := t, c.Topology()
	if other.IsLaterThan(later) {
		later, other = other, later
	}
	c.SetTopology(later.WithRevokedIn(other))
}

// ReadLedger returns up to limit records of a home shard's ledger, from a position on or from the consumer's
// cursor if that is later. The limit is at most admin.MaxBatch. Afterwards Topology has every core that served one of them.
func (c *Client) ReadLedger(ctx context.Context, shard session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	return c.readLedger(ctx, shard, from, limit, false)
}

// RereadLedger is ReadLedger for records that the cursor may have passed.
func (c *Client) RereadLedger(ctx context.Context, shard session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	return c.readLedger(ctx, shard, from, limit, true)
}

func (c *Client) readLedger(ctx context.Context, shard session.ShardID, from uint64, limit int, again bool) (admin.LedgerPage, error) {
	var page model.LedgerPage
	t := c.Topology()
	path := fmt.Sprintf("/v1/compact/ledgers/%s/records?from=%d&limit=%d&consumer=%s&ledger=%s&again=%t",
		t.ShardName(shard), from, limit, url.QueryEscape(c.Consumer), url.QueryEscape(t.LedgerName(shard)), again)
	err := c.do(ctx, request{http.MethodGet, path, shard, nil, &page})
	if err == nil && page.CheckServed(t) != nil {
		err = c.followWithin(ctx)
	}
	if err != nil {
		return admin.LedgerPage{}, err
	}
	return admin.LedgerPage(page), page.CheckServed(c.Topology())
}

// followWithin takes up the file in force only if it is of the client's federation, since the caller holds positions in that one's ledgers.
func (c *Client) followWithin(ctx context.Context) error {
	inForce, err := c.FileInForce(ctx)
	if err == nil {
		c.Learn(inForce)
	}
	return err
}

// CommitLedger moves the consumer's durable cursor at a home shard forward.
func (c *Client) CommitLedger(ctx context.Context, shard session.ShardID, position uint64) error {
	return c.putCursor(ctx, shard, model.Cursor{Position: position, Consumer: c.Consumer})
}

// ReserveLedger has a home shard keep its records for a consumer, if it does not yet.
func (c *Client) ReserveLedger(ctx context.Context, shard session.ShardID, consumer string) error {
	return c.putCursor(ctx, shard, model.Cursor{Consumer: consumer, Reserve: true})
}

// RestoreConsumer is ReserveLedger, and has the home refuse that consumer's stores of lower tenures.
func (c *Client) RestoreConsumer(ctx context.Context, shard session.ShardID, consumer string, tenure uint64) error {
	return c.putCursor(ctx, shard, model.Cursor{Consumer: consumer, Reserve: true, Tenure: tenure})
}

// MoveCursor is CommitLedger for a store that another may take over from.
func (c *Client) MoveCursor(ctx context.Context, shard session.ShardID, position, tenure uint64) error {
	return c.putCursor(ctx, shard, model.Cursor{Consumer: c.Consumer, Position: position, Tenure: tenure})
}

// BeginRound tells a home shard that the store of a tenure is about to have the records up to a position.
func (c *Client) BeginRound(ctx context.Context, shard session.ShardID, to, tenure uint64) error {
	return c.putCursor(ctx, shard, model.Cursor{Consumer: c.Consumer, Position: to, Tenure: tenure, Storing: true})
}

// ReviveConsumer has a home shard take the consumer's cursors again, after ForgetConsumer.
func (c *Client) ReviveConsumer(ctx context.Context, shard session.ShardID) error {
	return c.putCursor(ctx, shard, model.Cursor{Consumer: c.Consumer, Revive: true})
}

func (c *Client) putCursor(ctx context.Context, shard session.ShardID, cursor model.Cursor) error {
	t := c.Topology()
	cursor.Ledger = t.LedgerName(shard)
	return c.do(ctx, request{http.MethodPut, "/v1/ledgers/" + t.ShardName(shard) + "/cursor", shard, cursor, nil})
}

// ForgetConsumer has a home shard keep no more records for a consumer.
func (c *Client) ForgetConsumer(ctx context.Context, shard session.ShardID, consumer string) error {
	return c.do(ctx, request{http.MethodDelete, "/v1/ledgers/" + c.Topology().ShardName(shard) + "/consumers/" + url.PathEscape(consumer), shard, nil, nil})
}
