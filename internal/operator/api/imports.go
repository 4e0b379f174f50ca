package api

import (
	"context"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/operator/api/model"
)

const (
	// importsAtOnce is how many large batches a node works on. Each costs a question to every home, twice over.
	importsAtOnce = 4
	// A batch that takes longer than briskBatch shows that the shards are short of time.
	briskBatch = 500 * time.Millisecond
)

// importGate keeps imports from giving the shards more than they can answer within callLimit. Past that point every
// batch would time out after its work was done, and be sent again. Batches wait here instead, which costs nothing.
type importGate chan struct{}

func newImportGate() importGate { return make(importGate, importsAtOnce) }

// enter waits for a batch's turn. After a slow batch its place stays empty for a while, which leaves the shards time for their calls.
func (g importGate) enter(ctx context.Context, subscribers int) (leave func(), err error) {
	if subscribers <= model.SmallBatch {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	select {
	case g <- struct{}{}:
	case <-ctx.Done():
		return nil, huma.Error429TooManyRequests("this node is busy with other large batches; nothing of this one was written, so send it again")
	}
	began := time.Now()
	return func() {
		time.AfterFunc(min(time.Since(began)-briskBatch, callLimit), func() { <-g })
	}, nil
}
