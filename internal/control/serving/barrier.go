package serving

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// FeedBarrier answers a home's barrier behind all the usage that this shard has saved for it, drafts included.
func (s *State) FeedBarrier(home session.ShardID, m *peer.Barrier) {
	if s.HasDrafts() || s.HasChores() {
		s.drafts.round.wantBarrier(homeBarrier{home, *m})
		return
	}
	s.answerBarrier(home, m)
}

func (s *State) answerBarrier(home session.ShardID, m *peer.Barrier) {
	records := s.streams.End(stream.Key{Peer: home, Lane: stream.Usage})
	s.scratch = peer.CountEntries.Append(s.scratch[:0], &peer.BarrierReached{Minute: m.Minute, Records: uint64(records)})
	s.streams.To(countsKey(home)).Append(s.scratch, stream.Options{})
}
