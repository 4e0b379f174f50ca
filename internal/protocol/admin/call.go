// Package admin is what an operator can ask of a shard. The HTTP API turns its
// routes into these requests, and a node carries each to the shard's leader.
// Every request is safe to repeat.
package admin

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/model/session"
)

// MaxBatch is the most subscribers, changes or records in one request or answer.
const MaxBatch = 10000

// ErrUnavailable reports that no leader of the shard answered in time. A change may or may not have been made.
var ErrUnavailable = errors.New("the shard did not answer")

// Refusal is a shard's answer that it will not do what was asked. Nothing was changed.
type Refusal struct{ Reason string }

func (r Refusal) Error() string { return r.Reason }

// Request is a request that is answered with an A.
type Request[A any] interface{ answer() A }

// Caller carries a request to a shard's leader, and repeats it until it is
// answered or ctx ends. Its errors are ErrUnavailable and Refusal.
type Caller interface {
	Call(ctx context.Context, shard session.ShardID, request any) (any, error)
}

// Do is Call with the answer's type.
func Do[A any](ctx context.Context, c Caller, shard session.ShardID, request Request[A]) (A, error) {
	got, err := c.Call(ctx, shard, request)
	answer, ok := got.(A)
	if err == nil && !ok {
		err = fmt.Errorf("shard %v answered %T with %T", shard, request, got)
	}
	return answer, err
}

// Done is the answer to a request that yields nothing.
type Done struct{ OK bool }
