package api

import (
	"context"
	"slices"
	"time"

	"baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// A subscriber's events stay at the home that it had at the time, and each replica has its own copy. So a reader asks them all.

const (
	// replicaGrace is how long the other replicas have, once one of every shard has answered.
	replicaGrace = 200 * time.Millisecond
	// lagMs is how far a replica that is recording may be behind the latest of them.
	lagMs = 3000
)

// NodeCaller carries a request to one replica, as node.Node.CallNode does.
type NodeCaller func(ctx context.Context, to session.NodeID, request any) (any, error)

// replicaPages has the answers of each home shard's replicas.
type replicaPages map[session.ShardID][]event.Page

func (s *server) askReplicas(ctx context.Context, t *federation.Topology, q event.Query) replicaPages {
	ctx, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	type answer struct {
		from session.ShardID
		page any
	}
	answers, awaited := make(chan answer), 0
	for _, shard := range t.Homes {
		for replica := range t.Replicas(shard) {
			awaited++
			go func() {
				page, _ := s.callNode(ctx, shard.Node(replica), q) // one that fails is as one that is silent
				answers <- answer{shard, page}
			}()
		}
	}
	pages := replicaPages{}
	for ; awaited > 0; awaited-- {
		a := <-answers
		page, answered := a.page.(event.Page)
		if answered {
			pages[a.from] = append(pages[a.from], page)
		}
		if answered && len(pages) == len(t.Homes) {
			time.AfterFunc(replicaGrace, cancel)
		}
	}
	return pages
}

func (p replicaPages) each(t *federation.Topology, visit func(session.ShardID, *event.Page)) {
	for _, shard := range t.Homes {
		for i := range p[shard] {
			visit(shard, &p[shard][i])
		}
	}
}

// doubt has no replica of a shard whose leader is silent count as still recording, since its lease outlasts a cut.
func (p replicaPages) doubt(t *federation.Topology, silent func(session.ShardID) bool) {
	p.each(t, func(shard session.ShardID, page *event.Page) { page.Lapsed = page.Lapsed || silent(shard) })
}

func (p replicaPages) merged(t *federation.Topology) []event.Event {
	homes := make([][]event.Event, len(t.Homes))
	for i, shard := range t.Homes {
		for _, page := range p[shard] {
			homes[i] = append(homes[i], page.Events...)
		}
	}
	return timeline.Merge(homes...)
}

// coverage says what the pages lack of a span. It leaves out the gaps of shards that do not matter.
// The time after a shard's last span is a gap too, unless one of its replicas is still recording.
func (p replicaPages) coverage(t *federation.Topology, span event.Span, matters func(session.ShardID) bool) (c model.Coverage) {
	whole, latest, nowMs := map[session.ShardID][]event.Span{}, map[session.ShardID]int64{}, int64(0)
	p.each(t, func(shard session.ShardID, page *event.Page) {
		for _, s := range page.Whole {
			whole[shard] = append(whole[shard], s)
			latest[shard], nowMs = max(latest[shard], s.Until), max(nowMs, s.Until)
		}
	})
	for _, removed := range t.LayoutInForce().RemovedHomes {
		c.Gaps = appendGap(c.Gaps, removed.Name, event.Span{Until: removed.UnixMs}, span)
	}
	for _, shard := range t.Homes {
		if len(p[shard]) == 0 {
			c.Unreachable = append(c.Unreachable, t.ShardName(shard))
			continue
		}
		if matters(shard) {
			c.Gaps = append(c.Gaps, p.shed(t, shard, span)...)
		}
		recording := slices.ContainsFunc(p[shard], func(page event.Page) bool {
			return !page.Lapsed && len(page.Whole) > 0 && page.Whole[len(page.Whole)-1].Until > nowMs-lagMs
		})
		for _, gap := range event.Gaps(event.Span{Until: span.Until}, whole[shard]) {
			switch until := timeline.Time(gap.Until); {
			case !matters(shard) || gap.Until <= span.From || recording && gap.From >= latest[shard]:
			case gap.From > 0 || len(whole[shard]) == 0:
				c.Gaps = append(c.Gaps, model.Gap{Shard: t.ShardName(shard), From: timeline.Time(max(gap.From, span.From)), Until: until})
			case until.After(c.KeptSince):
				c.KeptSince = until
			}
		}
	}
	return c
}

// shed returns the parts of a span of which a shard, or a witness of its subscribers, has left events out.
func (p replicaPages) shed(t *federation.Topology, shard session.ShardID, span event.Span) (gaps []model.Gap) {
	var events []event.Event
	for _, page := range p[shard] {
		events = append(events, page.Events...)
	}
	for _, e := range timeline.Joined(events, event.Shed) {
		gaps = appendGap(gaps, t.ShardName(shard), event.Span{From: e.UnixMs, Until: e.EndUnixMs()}, span)
	}
	return gaps
}

// appendGap adds the part of a gap that is within a span.
func appendGap(gaps []model.Gap, shard string, gap, within event.Span) []model.Gap {
	from, until := max(gap.From, within.From), min(gap.Until, within.Until)
	if from >= until {
		return gaps
	}
	return append(gaps, model.Gap{Shard: shard, From: timeline.Time(from), Until: timeline.Time(until)})
}
