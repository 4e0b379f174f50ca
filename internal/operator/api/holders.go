package api

import (
	"context"
	"math"
	"time"

	"baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
)

// mention is a line of an answer that names an IMSI, as of a time.
type mention struct {
	imsi          string
	at            time.Time
	earlierHolder *bool
}

// markEarlierHolders marks the lines whose IMSI has since been given out again, as far as the histories tell.
func (s *server) markEarlierHolders(ctx context.Context, mentions []mention) {
	if len(mentions) == 0 {
		return
	}
	t, now := s.node.Topology(), time.Now().UnixMilli()
	q := event.Query{Span: event.Span{From: now, Until: now}, OnlyCreations: true, Limit: math.MaxInt}
	for _, m := range mentions {
		q.IMSI = session.IMSI{} // a replica of level 4 answers for the last alone
		copy(q.IMSI[:], m.imsi)
		q.CreationsOf, q.From = append(q.CreationsOf, q.IMSI), max(min(q.From, m.at.UnixMilli()), now-event.Kept.Milliseconds())
	}
	q.Span = q.Widened(timeline.MarginMs)
	created := map[string]int64{}
	for _, e := range s.askReplicas(ctx, t, q).merged(t) {
		if e.Kind == event.Created {
			created[e.IMSI.String()] = max(created[e.IMSI.String()], e.UnixMs)
		}
	}
	for _, m := range mentions {
		*m.earlierHolder = max(m.at.UnixMilli(), 0) < created[m.imsi]
	}
}
