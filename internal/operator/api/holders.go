package api

import (
	"context"
	"slices"
	"time"

	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// mention is a line of an answer that names an IMSI, and the record that it comes from.
type mention struct {
	assignment.Record
	holder *model.Holder
}

// markEarlierHolders marks the lines whose IMSI has since been given out again. It asks every home, since the next holder
// may be at any, and returns the names of those that are silent. One that was silent a moment ago is not waited for again.
func (s *server) markEarlierHolders(ctx context.Context, mentions []mention, silent []string) []string {
	t, imsis := s.node.Topology(), make([]session.IMSI, len(mentions))
	for i := range mentions {
		imsis[i] = mentions[i].IMSI
	}
	rows, silent := askHomes(ctx, s, func(ctx context.Context, home session.ShardID) (rows []admin.SubscriberInfo, err error) {
		if slices.Contains(silent, t.ShardName(home)) {
			return nil, admin.ErrUnavailable
		}
		for some := range slices.Chunk(imsis, admin.MaxBatch) {
			found, err := admin.Do(ctx, s.node, home, admin.GetSubscribers{IMSIs: some, WithDeleted: true})
			if err != nil {
				return rows, err
			}
			rows = append(rows, found...)
		}
		return rows, nil
	})
	last, present := map[session.IMSI]session.Holder{}, map[session.ID]bool{}
	for i := range rows {
		present[rows[i].Session.ID] = rows[i].Session.ID != 0 && !rows[i].Session.OfLastHolder
		last[rows[i].IMSI] = last[rows[i].IMSI].OrLater(rows[i].Holder)
	}
	for _, m := range mentions {
		m.holder.EarlierHolder = m.Epoch < last[m.IMSI].FirstEpoch
	}
	s.oldMarkEarlierHolders(ctx, slices.DeleteFunc(mentions, func(m mention) bool { return last[m.IMSI].Known() || present[m.Session] }))
	return silent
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
	uses, _ := s.usesOf(ctx, assignment.Latest(records, len(records)), nil)
	return slices.DeleteFunc(events, func(e event.Event) bool {
		use := slices.IndexFunc(uses, func(u model.EmergencyUse) bool { // only the first record of a use is listed
			return u.At.UnixMilli() <= e.UnixMs && u.Cell == uint32(e.Cell) && u.Core == coreName(s.node.Topology(), e.Core)
		})
		return e.Kind == event.Emergency && doubtful.Has(e.UnixMs) && use >= 0 && uses[use].EarlierHolder
	})
}
