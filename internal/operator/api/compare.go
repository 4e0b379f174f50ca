package api

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// CompareHomes has a home shard's leader ask the other homes about each subscriber that release 0.4.0 created. One that
// they lack is marked so in the log, and a bar then needs only its own home. It returns when ctx ends.
func CompareHomes(ctx context.Context, n Node, log *slog.Logger) {
	s := &server{node: newOnceOnly(n)}
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for doubled := 0; ; {
		if st := n.Status(); st.Leader == st.Node.Replica() && st.MaybeDoubled > doubled {
			if found, err := s.compare(ctx, st.Node.Shard()); err == nil { // or else a home is out of reach, which others report
				doubled = len(found)
				log.Info("compared this home with the others", "imsis_at_two_homes", doubled, "first", found[:min(doubled, 20)])
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}

// compare marks a shard's subscribers that have no copy, and returns the others.
func (s *server) compare(ctx context.Context, shard session.ShardID) (doubled []string, err error) {
	t := s.node.Topology()
	for page := (admin.SubscriberPage{}); !page.End; {
		page, err = ask(ctx, s, shard, admin.ScanSubscribers{Cursor: page.Next, Limit: maxPerCall, MaybeDoubled: true})
		if err != nil {
			return nil, err
		}
		imsi, others := func(i int) session.IMSI { return page.Subscribers[i].IMSI }, places{}
		for i := range page.Subscribers {
			for _, ground := range t.Realms {
				if ground != shard.Core() {
					others.add(t.HomeShard(ground, imsi(i)), i)
				}
			}
		}
		// A copy that has been deleted counts, since a repeat of what reached only that one must still find this.
		var mu sync.Mutex
		elsewhere := map[session.IMSI]bool{}
		err := others.each(func(other session.ShardID, items []int) error {
			held, err := ask(ctx, s, other, admin.GetSubscribers{IMSIs: pick(items, imsi), WithDeleted: true})
			mu.Lock()
			defer mu.Unlock()
			for i := range held {
				elsewhere[held[i].IMSI] = elsewhere[held[i].IMSI] || held[i].MaybeDoubled
			}
			return err
		})
		var sole []admin.Change
		for i := range page.Subscribers {
			if elsewhere[imsi(i)] {
				doubled = append(doubled, imsi(i).String())
			} else {
				sole = append(sole, admin.Change{IMSI: imsi(i), Action: admin.MarkSole})
			}
		}
		if err == nil && len(sole) > 0 {
			_, err = ask(ctx, s, shard, admin.ChangeSubscribers{Changes: sole})
		}
		if err != nil {
			return nil, err
		}
	}
	return doubled, nil
}
