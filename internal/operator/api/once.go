package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// countLifetime is how long a shard's count of operations is used. An old count is as safe
// as a new one, but leaves less time before a change that is not getting through is in doubt.
const countLifetime = 250 * time.Millisecond

// onceOnly is a Node whose changes are made at most once, however often they are repeated. See admin.Once.
type onceOnly struct {
	Node
	counts sync.Map // session.ShardID to operationCount
}

type operationCount struct {
	count uint64
	at    time.Time
}

func newOnceOnly(n Node) *onceOnly { return &onceOnly{Node: n} }

// Call implements admin.Caller.
func (o *onceOnly) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	if admin.AsChange(request) == nil {
		return o.Node.Call(ctx, shard, request)
	}
	after, err := o.count(ctx, shard)
	if err != nil {
		return nil, err
	}
	key, _ := ctx.Value(repeatKey{}).(string)
	answer, err := o.Node.Call(ctx, shard, admin.Once{Key: key, After: after, Request: request})
	if answer == (admin.InDoubt{}) {
		return nil, fmt.Errorf("%w before it had forgotten whether it made the change", admin.ErrUnavailable)
	}
	return answer, err
}

func (o *onceOnly) count(ctx context.Context, shard session.ShardID) (uint64, error) {
	cached, _ := o.counts.Load(shard)
	known, _ := cached.(operationCount)
	if time.Since(known.at) < countLifetime {
		return known.count, nil
	}
	got, err := admin.Do(ctx, o.Node, shard, admin.CountOperations{})
	if err == nil {
		o.counts.Store(shard, operationCount{got.Count, time.Now()})
	}
	return got.Count, err
}

type repeatKey struct{}

// withRepeatKey makes the name that a token's holder gave a request, if any, the key of the request's changes.
func withRepeatKey(ctx context.Context, token, name string) context.Context {
	if name == "" {
		return ctx
	}
	digest := sha256.Sum256([]byte(token + "\x00" + name))
	return context.WithValue(ctx, repeatKey{}, string(digest[:16]))
}

// forPart tells the part of a batch that begins at an item from other parts that make the same changes.
func forPart(ctx context.Context, item int) context.Context {
	key, named := ctx.Value(repeatKey{}).(string)
	if !named {
		return ctx
	}
	return context.WithValue(ctx, repeatKey{}, fmt.Sprint(key, item))
}
