package admin

import (
	"context"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Find asks every home for a subscriber at once, so that one which is down
// delays only its own. It returns the shard that holds the subscriber, or else
// one that failed, with its error, or else zero.
func Find(ctx context.Context, c Caller, t *federation.Topology, imsi session.IMSI) (info SubscriberInfo, shard session.ShardID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		shard session.ShardID
		held  []SubscriberInfo
		err   error
	}
	replies := make(chan reply, len(t.Realms))
	for _, core := range t.Realms {
		go func() {
			r := reply{shard: t.HomeShard(core, imsi)}
			for {
				got, err := Do(ctx, c, r.shard, Survey{Get: GetSubscribers{IMSIs: []session.IMSI{imsi}}})
				r.held, r.err = got.Held, err
				next := got.Referral(t, 0, core, r.shard)
				if len(r.held) > 0 || next == r.shard {
					break
				}
				r.shard = next
				time.Sleep(ReferralPause)
			}
			replies <- r
		}()
	}
	for range t.Realms {
		switch r := <-replies; {
		case len(r.held) > 0:
			return r.held[0], r.shard, nil
		case r.err != nil:
			shard, err = r.shard, r.err
		}
	}
	return info, shard, err
}
