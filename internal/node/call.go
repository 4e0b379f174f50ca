package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A call is repeated after callRetry, and more slowly the larger it is.
const (
	callRetry        = 400 * time.Millisecond
	callRetryPerByte = 4 * time.Microsecond
)

func random64() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return binary.BigEndian.Uint64(b[:])
}

// Call implements admin.Caller.
func (n *Node) Call(ctx context.Context, to session.ShardID, request any) (any, error) {
	return n.call(ctx, request, func(s *shard.Shard, id uint64, encoded []byte) { s.Call(to, id, encoded) })
}

// CallNode is Call for a request that one replica answers.
func (n *Node) CallNode(ctx context.Context, to session.NodeID, request any) (any, error) {
	return n.call(ctx, request, func(s *shard.Shard, id uint64, encoded []byte) { s.CallNode(to, id, encoded) })
}

func (n *Node) call(ctx context.Context, request any, send func(s *shard.Shard, id uint64, encoded []byte)) (any, error) {
	encoded, err := admin.Encode(request)
	switch {
	case err != nil:
		return nil, admin.Refusal{Reason: err.Error()}
	case len(encoded) > shard.MaxRequestBytes:
		return nil, admin.Refusal{Reason: fmt.Sprintf("the request has %d bytes; the most is %d", len(encoded), shard.MaxRequestBytes)}
	}
	id, answers := random64(), make(chan []byte, 1)
	n.calls.Store(id, answers)
	defer n.calls.Delete(id)
	retry := time.NewTicker(callRetry + time.Duration(len(encoded))*callRetryPerByte)
	defer retry.Stop()
	for {
		n.driver.Submit(func(s *shard.Shard) { send(s, id, encoded) })
		select {
		case <-retry.C:
		case <-ctx.Done():
			return nil, admin.ErrUnavailable
		case <-n.stopped:
			return nil, admin.ErrUnavailable
		case encoded := <-answers:
			answer, err := admin.Decode(encoded)
			if refusal, refused := answer.(admin.Refusal); refused {
				return nil, refusal
			}
			return answer, err
		}
	}
}

func (n *Node) answered(id uint64, answer []byte) {
	if answers, waiting := n.calls.LoadAndDelete(id); waiting {
		answers.(chan []byte) <- answer
	}
}
