package api

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
)

const (
	// importsAtOnce is how many large batches a node works on. Each costs a question to every home, twice over.
	importsAtOnce = 4
	// importsInAll is how many the homes' nodes work on between them, if that leaves each one. Every home hears of them all.
	importsInAll = 144
	// A batch that takes longer than briskBatch shows that the shards are short of time.
	briskBatch = 500 * time.Millisecond
)

// importGate keeps imports from giving the shards more than they can answer within callLimit. Past that point every
// batch would time out after its work was done, and be sent again. Batches wait here instead, which costs nothing.
type importGate struct{ places *semaphore.Weighted }

func newImportGate() importGate { return importGate{semaphore.NewWeighted(importsAtOnce)} }

// placesOfABatch returns how many of a node's places one batch takes, so that the nodes keep to importsInAll with no word between them.
func placesOfABatch(t *federation.Topology) int64 {
	nodes := 0
	for _, home := range t.Homes {
		nodes += t.Replicas(home)
	}
	return int64(min((nodes*importsAtOnce+importsInAll-1)/importsInAll, importsAtOnce))
}

// enter waits for a batch's turn. After a slow batch its place stays empty for a while, which leaves the shards time for their calls.
func (g importGate) enter(ctx context.Context, t *federation.Topology, subscribers int) (leave func(), err error) {
	if subscribers <= model.SmallBatch {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	taken := placesOfABatch(t)
	if g.places.Acquire(ctx, taken) != nil {
		return nil, huma.Error429TooManyRequests("this node is busy with other large batches; nothing of this one was written, so send it again")
	}
	began := time.Now()
	return func() {
		time.AfterFunc(min(time.Since(began)-briskBatch, callLimit), func() { g.places.Release(taken) })
	}, nil
}
