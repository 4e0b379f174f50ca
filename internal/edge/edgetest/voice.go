package edgetest

import (
	"time"

	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// OrderVoice does as a ground node does for Rx: it sends the grant of an allocated address to wherever its UE may be, until an edge answers.
func (w *World) OrderVoice(a session.Address, grant session.VoiceGrant) peer.VoiceOutcome {
	w.t.Helper()
	ask := w.Rand.Uint64()
	for range 40 {
		found := Ask(w, w.Topology.AnchorOf(a), admin.FindCallers{Of: []admin.CallerName{{Address: a}}}).Of[0]
		for _, at := range found.At {
			w.door.Submit(func(s *shard.Shard) {
				s.OrderVoice(at.Shard, &peer.VoiceOrder{Ask: ask, Edge: at.Edge, Session: found.Session, Grant: grant})
			})
		}
		for range 100 {
			if w.Run(time.Millisecond); w.answers[ask] != nil {
				w.door.Submit(func(s *shard.Shard) { s.TellMedia(w.Topology.MainRoute(), &peer.VoiceMedia{Address: a, Grant: grant}) })
				return peer.VoiceOutcome(w.answers[ask][0])
			}
		}
	}
	return 0
}
