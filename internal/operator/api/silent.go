package api

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// silentAfter is how long a home shard may answer no call before the calls that wait for it are rationed.
const silentAfter = 500 * time.Millisecond

var errCrowded = fmt.Errorf("%w, and this token has as many requests waiting for that home as it may", admin.ErrUnavailable)

// rationed is a Node at which a silent home can hold only its share of the requests that a token may have at once.
// Those within the share wait, so an election fails none. The others would keep out the requests for other homes.
type rationed struct {
	Node
	mu      sync.Mutex
	answers map[session.ShardID]uint64 // how many each shard has given
	silent  map[session.ShardID]bool
	waiting map[waiter]int
}

type waiter struct {
	token access.Token
	home  session.CoreID
}

func newRationed(n Node) *rationed {
	return &rationed{Node: n, answers: map[session.ShardID]uint64{}, silent: map[session.ShardID]bool{}, waiting: map[waiter]int{}}
}

// Call implements admin.Caller.
func (r *rationed) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	token, known := ctx.Value(tokenKey{}).(access.Token)
	if _, isStatus := request.(admin.GetStatus); isStatus || !known || !r.Topology().Is(shard.Core(), federation.Ground) {
		return r.Node.Call(ctx, shard, request)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	who, seated := waiter{token, shard.Core()}, false
	r.mu.Lock()
	answers, patience := r.answers[shard], silentAfter
	if r.silent[shard] {
		patience = 0
	}
	r.mu.Unlock()
	var timer *time.Timer
	check := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case ctx.Err() != nil:
		case r.answers[shard] != answers:
			answers = r.answers[shard]
			timer.Reset(silentAfter)
		case r.waiting[who] >= max(allowances[token.Role].atOnce/len(r.Topology().Realms), 1):
			cancel(errCrowded)
		default:
			r.silent[shard], seated = true, true
			r.waiting[who]++
		}
	}
	r.mu.Lock()
	timer = time.AfterFunc(patience, check)
	r.mu.Unlock()
	answer, err := r.Node.Call(ctx, shard, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	timer.Stop()
	if seated {
		r.waiting[who]--
	}
	if err == nil || ctx.Err() == nil {
		r.answers[shard]++
		delete(r.silent, shard)
	} else if errors.Is(context.Cause(ctx), errCrowded) {
		err = errCrowded
	}
	cancel(nil) // under the lock, so that a timer which has fired takes no place
	return answer, err
}
