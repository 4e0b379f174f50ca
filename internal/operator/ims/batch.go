package ims

import (
	"context"
	"fmt"
	"sync"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// callsAtOnce is how many batches of one kind may be on their way to a shard. What comes meanwhile goes in the next.
const callsAtOnce = 4

// batcher sends a shard many questions in one call, since a call costs its leader far more than a question does. A lone question does not wait.
type batcher[Q, A any] struct {
	call func(ctx context.Context, shard session.ShardID, questions []Q) ([]A, error)

	mu      sync.Mutex
	waiting map[session.ShardID][]*question[Q, A]
	calling map[session.ShardID]int
}

type question[Q, A any] struct {
	asks      Q
	abandoned <-chan struct{}
	answered  chan struct{}
	answer    A
	err       error
}

func newBatcher[Q, A any](call func(context.Context, session.ShardID, []Q) ([]A, error)) *batcher[Q, A] {
	return &batcher[Q, A]{call: call, waiting: map[session.ShardID][]*question[Q, A]{}, calling: map[session.ShardID]int{}}
}

func (b *batcher[Q, A]) ask(ctx context.Context, shard session.ShardID, asks Q) (none A, _ error) {
	q := &question[Q, A]{asks: asks, abandoned: ctx.Done(), answered: make(chan struct{})}
	b.mu.Lock()
	b.waiting[shard] = append(b.waiting[shard], q)
	if b.calling[shard] < callsAtOnce {
		b.calling[shard]++
		go b.send(context.WithoutCancel(ctx), shard)
	}
	b.mu.Unlock()
	select {
	case <-q.answered:
		return q.answer, q.err
	case <-ctx.Done():
		return none, admin.ErrUnavailable
	}
}

// send makes calls until no question waits.
func (b *batcher[Q, A]) send(ctx context.Context, shard session.ShardID) {
	for batch := b.next(shard); len(batch) > 0; batch = b.next(shard) {
		questions := make([]Q, len(batch))
		for i, q := range batch {
			questions[i] = q.asks
		}
		limited, cancel := context.WithTimeout(ctx, answerPatience)
		answers, err := b.call(limited, shard, questions)
		cancel()
		if err == nil && len(answers) != len(batch) {
			err = fmt.Errorf("shard %v gave %d answers to %d questions", shard, len(answers), len(batch))
		}
		for i, q := range batch {
			if q.err = err; err == nil {
				q.answer = answers[i]
			}
			close(q.answered)
		}
	}
}

// next takes a batch. Its caller must end if that is empty.
func (b *batcher[Q, A]) next(shard session.ShardID) (batch []*question[Q, A]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.waiting[shard]
	for ; len(waiting) > 0 && len(batch) < admin.MaxIMSBatch; waiting = waiting[1:] {
		select {
		case <-waiting[0].abandoned:
		default:
			batch = append(batch, waiting[0])
		}
	}
	b.waiting[shard] = waiting
	if len(batch) == 0 {
		b.calling[shard]--
		delete(b.waiting, shard)
	}
	return batch
}
