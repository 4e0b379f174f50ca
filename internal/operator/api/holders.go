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
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// mention is a line of an answer that names an IMSI, as of a time.
type mention struct {
	imsi          string
	at            time.Time
	earlierHolder *bool
}

// markEarlierHolders marks the lines whose IMSI has since been given out again, as far as the histories tell.
func (s *server) markEarlierHolders(ctx context.Context, mentions []mention) {
	created := s.lastCreations(ctx, mentions, 0)
	for _, m := range mentions {
		*m.earlierHolder = max(m.at.UnixMilli(), 0) < created[m.imsi]
	}
}

// markEarlierCallers does that for emergencies. A cut-off core serves a deleted subscriber until its lease ends,
// so a use that follows a creation so closely goes by when its session began.
func (s *server) markEarlierCallers(ctx context.Context, uses []model.EmergencyUse) {
	mentions := make([]mention, len(uses))
	for i, use := range uses {
		mentions[i] = mention{imsi: use.IMSI, at: use.At}
	}
	servedFor := s.deletedServedFor()
	created := s.lastCreations(ctx, mentions, servedFor)
	doubtful := map[string][]*model.EmergencyUse{} // by address
	for i := range uses {
		use := &uses[i]
		sinceCreation := use.At.Sub(time.UnixMilli(created[use.IMSI]))
		use.EarlierHolder = sinceCreation < 0
		if 0 <= sinceCreation && sinceCreation < servedFor {
			doubtful[use.Address] = append(doubtful[use.Address], use)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(addressesAtOnce)
	for address, uses := range doubtful {
		group.Go(func() error {
			found, err := s.assignments(ctx, &addressRequest{Address: address})
			for _, use := range uses {
				use.EarlierHolder = slices.ContainsFunc(found.Assignments, func(a model.Assignment) bool {
					return a.Session == use.Session && a.From.UnixMilli() < created[use.IMSI]
				})
			}
			return err
		})
	}
	_ = group.Wait() // the answer names the homes that are silent
}

// deletedServedFor bounds how long a cut-off core serves a deleted subscriber. The lease may since have been shortened.
func (s *server) deletedServedFor() time.Duration { return s.node.Topology().Lease + time.Hour }

// withoutLateUses takes such uses out of the events that follow an IMSI's last creation, where they would pass for its holder's.
func (s *server) withoutLateUses(ctx context.Context, events []event.Event, createdUnixMs int64) []event.Event {
	doubtful := event.Span{From: createdUnixMs, Until: createdUnixMs + s.deletedServedFor().Milliseconds()}
	i := slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == event.Emergency && doubtful.Has(e.UnixMs) })
	if i < 0 {
		return events
	}
	records, _ := s.findEmergencies(ctx, admin.FindEmergencies{ // the history names the homes that are silent
		IMSI: events[i].IMSI, FromUnixMs: doubtful.From - s.deletedServedFor().Milliseconds(), UntilUnixMs: doubtful.Until, Limit: mostEmergencies,
	})
	uses := s.usesOf(ctx, assignment.Latest(records, len(records)))
	return slices.DeleteFunc(events, func(e event.Event) bool {
		use := slices.IndexFunc(uses, func(u model.EmergencyUse) bool { // only the first record of a use is listed
			return u.At.UnixMilli() <= e.UnixMs && u.Cell == uint32(e.Cell) && u.Core == coreName(s.node.Topology(), e.Core)
		})
		return e.Kind == event.Emergency && doubtful.Has(e.UnixMs) && use >= 0 && uses[use].EarlierHolder
	})
}

// addressesAtOnce bounds the look-ups of addresses, each of which asks every home.
const addressesAtOnce = 8

// lastCreations returns when each IMSI was last given out, if that was no earlier than some time before it is mentioned.
func (s *server) lastCreations(ctx context.Context, mentions []mention, before time.Duration) (unixMs map[string]int64) {
	if len(mentions) == 0 {
		return nil
	}
	t, now := s.node.Topology(), time.Now().UnixMilli()
	q := event.Query{Span: event.Span{From: now, Until: now}, OnlyCreations: true, Limit: math.MaxInt}
	for _, m := range mentions {
		q.IMSI = session.IMSI{} // a replica of level 4 answers for the last alone
		copy(q.IMSI[:], m.imsi)
		q.CreationsOf, q.From = append(q.CreationsOf, q.IMSI), max(min(q.From, m.at.Add(-before).UnixMilli()), now-event.Kept.Milliseconds())
	}
	q.Span = q.Widened(timeline.MarginMs)
	created := map[string]int64{}
	for _, e := range s.askReplicas(ctx, t, q).merged(t) {
		if e.Kind == event.Created {
			created[e.IMSI.String()] = max(created[e.IMSI.String()], e.UnixMs)
		}
	}
	return created
}
