package serving

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Bug 1261. The answers take 4 s, and that of the lease comes first.
func TestALeaseBehindASlowLinkComesWithTheHomesTime(t *testing.T) {
	const askedAt, tookMs, homeUnixMs, hourMs = mono.Time(time.Hour), 4000, 1_800_000_000_000, 3_600_000
	home, now := session.CoreID(1).Shard(0), askedAt.Add(tookMs*time.Millisecond)
	for wrongMs, mayErrMs := range map[int64]int64{0: 0, hourMs: tookMs, -hourMs: tookMs} {
		var until mono.Time
		ls := NewLeases(1, nil, func(session.ShardID) stream.Position { return 0 }, nil, func(_ session.ShardID, end mono.Time) { until = end })
		ls.RequireTime(session.CoreID(2).Shard(0))
		ls.Want(home)
		ls.Answer(now, home.Node(0), &peer.LeaseAnswer{Boot: 1, AskedAt: askedAt, Renewed: true, Length: time.Minute})
		ls.TakeShared(now, &peer.SharedLease{ShareRequest: peer.ShareRequest{Home: home, Boot: 1, AskedAt: askedAt}, Left: time.Minute})
		if until != 0 {
			t.Fatal("it has a lease, and not the time")
		}
		ls.TakeTime(now, &HomeTime{AskTime{home, 1, askedAt}, homeUnixMs - 500}, homeUnixMs+wrongMs)
		clock, _ := ls.Clock(home)
		if errMs := clock.At(now) - homeUnixMs; until != askedAt.Add(time.Minute) || max(errMs, -errMs) > mayErrMs {
			t.Errorf("with clocks that are %d ms wrong, it errs by %d, and has a lease until %v", wrongMs, errMs, until)
		}
	}
}
