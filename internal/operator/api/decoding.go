package api

import (
	"context"
	"errors"
	"io"
	"runtime"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

// A body of 4 MiB takes tens of milliseconds to decode, and Go gives each goroutine an equal share of the processors.
// Hundreds at once would starve the control loop until its shard elected another leader. So large bodies take turns.

// processorsPerDecoder leaves most processors to the node's loops.
const processorsPerDecoder = 4

// decoders has a place for each large body that may be decoded at once.
type decoders chan struct{}

func newDecoders() decoders {
	return make(decoders, max(runtime.GOMAXPROCS(0)/processorsPerDecoder, 1))
}

// turnTaker is a request's body. A large one waits for a place once it has all arrived, so that a slow client holds none.
type turnTaker struct {
	io.ReadCloser
	places   decoders
	canceled <-chan struct{}
	bytes    int
	placed   bool
}

func (b *turnTaker) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes += n
	if !errors.Is(err, io.EOF) || b.bytes <= smallBodyBytes || b.placed {
		return n, err
	}
	select {
	case b.places <- struct{}{}:
		b.placed = true
		return n, err
	case <-b.canceled:
		return n, context.Canceled
	}
}

func (b *turnTaker) leave() {
	if b.placed {
		b.placed = false
		<-b.places
	}
}

type turnTakerKey struct{}

// takeTurns is the middleware that has a route's body take its turn.
func (d decoders) takeTurns(ctx huma.Context, next func(huma.Context)) {
	r, _ := humago.Unwrap(ctx)
	body := &turnTaker{ReadCloser: r.Body, places: d, canceled: ctx.Context().Done()}
	defer body.leave()
	r.Body = body
	next(huma.WithValue(ctx, turnTakerKey{}, body))
}

// afterDecoding gives up the body's place before a handler begins, since that may wait for a shard.
func afterDecoding[I, O any](handler func(context.Context, *I) (*O, error)) func(context.Context, *I) (*O, error) {
	return func(ctx context.Context, in *I) (*O, error) {
		ctx.Value(turnTakerKey{}).(*turnTaker).leave()
		return handler(ctx, in)
	}
}
