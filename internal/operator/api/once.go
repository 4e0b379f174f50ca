package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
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
	if admin.AsChange(request) != nil {
		repeat := repeatOf(ctx)
		after, err := o.countBefore(ctx, shard, repeat.firstSent)
		if err != nil {
			return nil, err
		}
		request = admin.Once{Key: repeat.key, After: after, Request: request}
	}
	answer, err := o.Node.Call(ctx, shard, request)
	if _, inDoubt := answer.(admin.InDoubt); inDoubt {
		return nil, fmt.Errorf("%w before it had forgotten whether it made the change", admin.ErrUnavailable)
	}
	return answer, err
}

// countBefore returns a count that a shard had reached when a request was first sent, which is now if that time is zero.
func (o *onceOnly) countBefore(ctx context.Context, shard session.ShardID, firstSent time.Time) (uint64, error) {
	if !firstSent.IsZero() { // the question itself may take callLimit to arrive
		got, err := admin.Do(ctx, o.Node, shard, admin.CountOperations{Ago: time.Since(firstSent) + callLimit})
		return got.Count, err
	}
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

// repeat is what a client has said to let its request be recognised.
type repeat struct {
	key       string
	firstSent time.Time // zero in a first attempt
}

// withRepeat notes the name that a token's holder gave a request, if any, and when it first sent it.
func withRepeat(ctx context.Context, token string, header http.Header) (context.Context, error) {
	name, age := header.Get(model.RepeatHeader), header.Get(model.AgeHeader)
	if name == "" {
		return ctx, nil
	}
	digest := sha256.Sum256([]byte(token + "\x00" + name))
	r := repeat{key: string(digest[:16])}
	if age != "" {
		ms, err := strconv.ParseUint(age, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s must be a whole number of milliseconds, below 2^32", model.AgeHeader)
		}
		r.firstSent = time.Now().Add(-time.Duration(ms) * time.Millisecond)
	}
	return context.WithValue(ctx, repeatKey{}, r), nil
}

func repeatOf(ctx context.Context) repeat {
	r, _ := ctx.Value(repeatKey{}).(repeat)
	return r
}

// forBody adds a batch, as its client wrote it, to the request's name. Its parts are then known by that name alone.
func forBody(ctx context.Context, body wire.Coder) context.Context {
	r := repeatOf(ctx)
	if r.key == "" {
		return ctx
	}
	digest := sha256.Sum256(wire.Append(fmt.Appendf(nil, "%s%T", r.key, body), body))
	r.key = string(digest[:16])
	return context.WithValue(ctx, repeatKey{}, r)
}
