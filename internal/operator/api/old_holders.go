package api

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
)

// addressesAtOnce bounds the look-ups of addresses, each of which asks every home.
const addressesAtOnce = 8

// oldMarkEarlierHolders is for the IMSIs that were last given out below level 6, when only the histories recorded that.
// A cut-off core serves a deleted subscriber until its lease ends, so an emergency soon after a creation goes by when its session began.
func (s *server) oldMarkEarlierHolders(ctx context.Context, mentions []mention) {
	servedFor := s.deletedServedFor()
	created, wholeSince := s.lastCreations(ctx, mentions, servedFor)
	doubtful := map[session.Address][]mention{}
	for _, m := range mentions {
		sinceCreation := m.UnixMs - created[m.IMSI]
		m.holder.EarlierHolder = sinceCreation < 0
		m.holder.HolderUnknown = sinceCreation >= 0 && m.Epoch == 0 && m.UnixMs < wholeSince
		if m.Kind == assignment.Emergency && 0 <= sinceCreation && sinceCreation < servedFor.Milliseconds() {
			doubtful[m.Address] = append(doubtful[m.Address], m)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(addressesAtOnce)
	for address, uses := range doubtful {
		group.Go(func() error {
			found, _, err := s.assignments(ctx, &addressRequest{Address: address.String()})
			for _, use := range uses {
				use.holder.EarlierHolder = slices.ContainsFunc(found, func(a assignment.Assignment) bool {
					return a.Latest().Session == use.Session && a.From() < created[use.IMSI]
				})
			}
			return err
		})
	}
	_ = group.Wait() // the answer names the homes that are silent
}

// lastCreations returns when each IMSI was last given out, if that was no earlier than some time before it is mentioned.
// The histories may lack a creation from before wholeSince.
func (s *server) lastCreations(ctx context.Context, mentions []mention, before time.Duration) (created map[session.IMSI]int64, wholeSince int64) {
	if len(mentions) == 0 {
		return nil, 0
	}
	t, now := s.node.Topology(), time.Now().UnixMilli()
	q := event.Query{Span: event.Span{From: now, Until: now}, OnlyCreations: true, Limit: math.MaxInt}
	for _, m := range mentions {
		q.IMSI = m.IMSI // a replica of level 4 answers for the last alone
		q.CreationsOf, q.From = append(q.CreationsOf, m.IMSI), max(min(q.From, m.UnixMs-before.Milliseconds()), now-event.Kept.Milliseconds())
	}
	q.Span = q.Widened(timeline.MarginMs)
	pages := s.askReplicas(ctx, t, q)
	coverage := pages.coverage(t, event.Span{From: q.From, Until: now}, func(session.ShardID) bool { return true })
	wholeSince = max(q.From, coverage.KeptSince.UnixMilli())
	for _, gap := range coverage.Gaps {
		wholeSince = max(wholeSince, gap.Until.UnixMilli())
	}
	created = map[session.IMSI]int64{}
	for _, e := range pages.merged(t) {
		if e.Kind == event.Created {
			created[e.IMSI] = max(created[e.IMSI], e.UnixMs)
		}
	}
	return created, wholeSince
}
