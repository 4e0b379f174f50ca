package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// countLifetime is how long a shard's count of operations is used. An old count is as safe
// as a new one, but leaves less time before a change that is not getting through is in doubt.
const countLifetime = 250 * time.Millisecond

// slewDivisor allows this process's monotonic clock, which NTP may slew by 8%, to gain one part in so many on a leader's.
const slewDivisor = 10

// onceOnly is a Node whose changes are made at most once, however often they are repeated. See admin.Once.
type onceOnly struct {
	Node
	counts sync.Map // session.ShardID to operationCount
}

type operationCount struct {
	admin.OperationCount
	at time.Time // when it arrived
}

func newOnceOnly(n Node) *onceOnly { return &onceOnly{Node: n} }

var (
	errLate      = fmt.Errorf("%w in time; it may have made the change, and will not make it later", admin.ErrUnavailable)
	errForgotten = fmt.Errorf("%w before it had forgotten whether it made the change; for a new request with a key, send %s: 0", admin.ErrUnavailable, model.AgeHeader)
)

// Call implements admin.Caller.
func (o *onceOnly) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	for {
		answer, err := o.callLeader(ctx, shard, request)
		switch doubt, inDoubt := answer.(admin.InDoubt); {
		case doubt.NewLeader:
			o.counts.Delete(shard)
		case doubt.Late:
			return nil, errLate
		case inDoubt:
			return nil, errForgotten
		default:
			return answer, err
		}
	}
}

// callLeader makes a call. Only the leader whose count it quotes can begin a change that has a deadline.
func (o *onceOnly) callLeader(ctx context.Context, shard session.ShardID, request any) (any, error) {
	if admin.AsChange(request) == nil {
		return o.Node.Call(ctx, shard, request)
	}
	count, err := o.count(ctx, shard)
	if err != nil {
		return nil, err
	}
	repeat := repeatOf(ctx)
	once := admin.Once{Key: repeat.key, FormerKey: repeat.formerKey, Age: repeat.age(), After: count.Count, Request: request}
	if deadline, has := deadlineOf(ctx); has {
		if time.Now().After(deadline) {
			return nil, errLate
		}
		count.setDeadline(&once, deadline)
	}
	return o.Node.Call(ctx, shard, once)
}

// setDeadline gives a change a deadline by the leader's clock that falls no later than one by this machine's.
// The leader read its clock before the count arrived.
func (c operationCount) setDeadline(once *admin.Once, deadline time.Time) {
	left := deadline.Sub(c.at)
	once.Deadline = admin.LeaderTime{Term: c.Clock.Term, At: c.Clock.At.Add(left - left/slewDivisor)}
}

// count returns a count that a shard has reached.
func (o *onceOnly) count(ctx context.Context, shard session.ShardID) (operationCount, error) {
	cached, _ := o.counts.Load(shard)
	known, _ := cached.(operationCount)
	if time.Since(known.at) < countLifetime {
		return known, nil
	}
	got, err := admin.Do(ctx, o.Node, shard, admin.CountOperations{})
	known = (operationCount{got, time.Now()})
	if err == nil {
		o.counts.Store(shard, known)
	}
	return known, err
}

type repeatKey struct{}

// repeat is what a client has said to let its request be recognised.
type repeat struct {
	key       string
	formerKey string    // see admin.Once
	firstSent time.Time // zero if it has not said
}

// precedesRestore reports whether the client says that it first sent the request before the shard was restored.
// It compares two ages, so that this machine's wall clock does not meet the shard's.
func (r repeat) precedesRestore(asked time.Time, shard *admin.Surveyed) bool {
	restoredFor := time.UnixMilli(cmp.Or(shard.UnixMs, asked.UnixMilli())).Sub(time.UnixMilli(shard.RestoredUnixMs))
	return !r.firstSent.IsZero() && shard.RestoredUnixMs != 0 && restoredFor >= 0 && asked.Sub(r.firstSent) > restoredFor
}

// age returns the longest ago that the request can first have been sent, by the time that a call arrives.
func (r repeat) age() time.Duration {
	switch {
	case r.key == "":
		return 0
	case r.firstSent.IsZero():
		return admin.KeyLifetime + callLimit
	}
	return time.Since(r.firstSent) + callLimit
}

// withRepeat notes the name that a token's holder gave a request, if any, and when it first sent it.
func withRepeat(ctx context.Context, token string, header http.Header) (context.Context, error) {
	name, age := header.Get(model.RepeatHeader), header.Get(model.AgeHeader)
	if name == "" {
		return ctx, nil
	}
	digest := sha256.Sum256([]byte(token + "\x00" + name))
	r := repeat{key: string(digest[:16]), formerKey: string(digest[:16])}
	if age != "" {
		ms, err := strconv.ParseUint(age, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s must be a whole number of milliseconds, below 2^32", model.AgeHeader)
		}
		r.firstSent = time.Now().Add(-time.Duration(ms) * time.Millisecond)
	}
	return context.WithValue(ctx, repeatKey{}, r), nil
}

// repeatHeaders describes them for the OpenAPI description.
func repeatHeaders() []*huma.Param {
	return []*huma.Param{
		{Name: model.RepeatHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString}, Description: "New for each request, and the same in its repeats, which then get the first answer"},
		{Name: model.AgeHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeInteger}, Description: "Milliseconds since the first attempt, and 0 in that one"},
	}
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

// forFormerPart ends the former key as release 0.4.0 did, with the first item that a shard was asked about.
func forFormerPart(ctx context.Context, item int) context.Context {
	r := repeatOf(ctx)
	if r.key == "" {
		return ctx
	}
	r.formerKey += strconv.Itoa(item)
	return context.WithValue(ctx, repeatKey{}, r)
}
