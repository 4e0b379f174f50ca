package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

const (
	// A round leaves a home once mostFailures posts in a row have got no verdict, since the receiver is then down.
	mostFailures = postsAtOnce
	// A notice that has been refused is not posted again for refusalLasts.
	refusalLasts = time.Minute
)

// Source is the homes' queues of notices, as the API's client gives them.
type Source interface {
	Topology() *federation.Topology
	Notices(ctx context.Context, home session.ShardID) (model.Notices, error)
	CommitNotices(ctx context.Context, home session.ShardID, cursor model.NoticeCursor) error
}

// Deliver tries all that wait, and returns how many the receiver has taken. A home that is out of reach does not stop the others.
func (s *Sender) Deliver(ctx context.Context, src Source) (sent uint64, _ error) {
	var group sync.WaitGroup
	homes := src.Topology().Homes
	rounds, failures := make([]round, len(homes)), make([]error, len(homes))
	for i, home := range homes {
		rounds[i] = round{Sender: s, src: src, home: home, unsent: map[string]error{}}
		group.Go(func() { failures[i] = rounds[i].run(ctx) })
	}
	group.Wait()
	s.refused = map[string]refusal{}
	for i := range rounds {
		sent += rounds[i].sent
		for id, err := range rounds[i].unsent {
			if why, refused := errors.AsType[refusal](err); refused {
				s.refused[id] = why
			}
		}
	}
	return sent, errors.Join(failures...)
}

// round is one pass over a home's queue. A notice that the receiver does not take goes to the back, so that it holds up no other.
type round struct {
	*Sender
	src  Source
	home session.ShardID

	sent         uint64
	unsent       map[string]error // by id
	firstFailure error
	failedInARow atomic.Int32
}

func (r *round) run(ctx context.Context) (err error) {
	for more := true; more && err == nil; {
		more, err = r.sendPage(ctx)
	}
	if len(r.unsent) == 0 {
		return err
	}
	return errors.Join(err, fmt.Errorf("%s keeps %d notices that were not taken: %w", r.src.Topology().ShardName(r.home), len(r.unsent), r.firstFailure))
}

// sendPage tries the oldest notices, and reports whether the round goes on.
func (r *round) sendPage(ctx context.Context) (more bool, _ error) {
	page, err := r.src.Notices(ctx, r.home)
	if err != nil {
		return false, err
	}
	first, notices := page.Next.Position-uint64(len(page.Notices)), page.Notices
	if i := slices.IndexFunc(notices, func(n model.Notice) bool { return r.unsent[n.ID] != nil }); i >= 0 {
		notices = notices[:i] // the queue has come round
	}
	results := r.postAll(ctx, notices)
	cursor := model.NoticeCursor{Ledger: page.Next.Ledger, Position: first + uint64(len(results))}
	for i, err := range results {
		if !r.isDone(&notices[i], err) {
			cursor.Again = append(cursor.Again, first+uint64(i))
		}
	}
	if cursor.Position == first {
		return false, nil
	}
	return true, r.src.CommitNotices(ctx, r.home, cursor)
}

// postAll returns the results of all the notices, or of the first few if the receiver is down.
func (r *round) postAll(ctx context.Context, notices []model.Notice) []error {
	var posts errgroup.Group
	posts.SetLimit(postsAtOnce)
	results, begun := make([]error, len(notices)), 0
	for ; begun < len(notices) && r.failedInARow.Load() < mostFailures; begun++ {
		n, result := &notices[begun], &results[begun]
		if why, refused := r.refused[n.ID]; refused && time.Since(why.at) < refusalLasts {
			*result = why
			continue
		}
		posts.Go(func() error {
			*result = r.postInTurn(ctx, n)
			if _, refused := errors.AsType[refusal](*result); refused || *result == nil {
				r.failedInARow.Store(0)
			} else {
				r.failedInARow.Add(1)
			}
			return nil
		})
	}
	_ = posts.Wait() // each error is among the results
	return results[:begun]
}

// isDone notes the result of a post, and reports whether the home may drop that notice.
func (r *round) isDone(n *model.Notice, err error) bool {
	_, refused := errors.AsType[refusal](err)
	switch {
	case err == nil:
		r.sent++
	case refused && r.Drop != nil:
		err = r.Drop(n, err)
	}
	if err != nil {
		r.unsent[n.ID] = err
		r.firstFailure = cmp.Or(r.firstFailure, err)
	}
	return err == nil
}
