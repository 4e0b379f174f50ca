package node

import (
	"context"

	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// OrderVoice sends a grant to an edge, once, and waits for its answer. Only an edge that has the UE gives one.
func (n *Node) OrderVoice(ctx context.Context, to admin.EdgeOfCore, id session.ID, grant session.VoiceGrant) (peer.VoiceOutcome, error) {
	ask, answers := random64(), make(chan []byte, 1)
	n.calls.Store(ask, answers)
	defer n.calls.Delete(ask)
	n.driver.Submit(func(s *shard.Shard) {
		s.OrderVoice(to.Shard, &peer.VoiceOrder{Ask: ask, Edge: to.Edge, Session: id, Grant: grant})
	})
	select {
	case answer := <-answers:
		if len(answer) == 1 {
			return peer.VoiceOutcome(answer[0]), nil
		}
	case <-ctx.Done():
	case <-n.stopped:
	}
	return 0, admin.ErrUnavailable
}

// TellMedia tells the gateways that lead to an address of a grant. They do not answer.
func (n *Node) TellMedia(far session.Address, m peer.VoiceMedia) {
	n.driver.Submit(func(s *shard.Shard) { s.TellMedia(far, &m) })
}
