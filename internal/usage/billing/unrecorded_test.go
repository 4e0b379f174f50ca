package billing

import (
	"cmp"
	"slices"
	"testing"

	"baton/internal/model/session"
)

// Bug 397.
func TestARecordSaysWhereAndWhenItsBytesWereCarried(t *testing.T) {
	const midnight = 20_000 * dayMs
	type part struct {
		by     session.ShardID
		unixMs int64
		bytes  uint64
	}
	counts := []part{
		{former.Shard, midnight - 600_000, 1}, {former.Shard, midnight - 590_000, 2}, {former.Shard, midnight - 5000, 4},
		{former.Shard, midnight + 1000, 8}, {owner.Shard, midnight + 3000, 16}, {owner.Shard, midnight + 2000, 32},
	}
	for name, c := range map[string]struct {
		ledgerBytes int
		want        []part
	}{
		"usually":                              {0, []part{{former.Shard, midnight - 600_000, 3}, counts[2], counts[3], {owner.Shard, midnight + 2000, 48}}},
		"while the ledger is full, by the day": {MaxBytes, []part{{former.Shard, midnight - 600_000, 7}, {owner.Shard, midnight + 1000, 56}}},
	} {
		b, total := newBooks(1), uint64(0)
		b.ledger.bytes = c.ledgerBytes
		b.beat(1)
		for _, n := range counts {
			by := map[session.ShardID]Source{owner.Shard: owner, former.Shard: former}[n.by]
			by.UnixMs, total = n.unixMs, total+n.bytes
			b.merge(received(1, total), by)
			b.restart(t)
		}
		b.ledger.bytes = 0
		b.beat(quietBeats)
		var got []part
		for _, r := range b.records() {
			got = append(got, part{r.Served, r.Usage.SavedUnixMs, r.Usage.DownlinkBytes})
		}
		slices.SortFunc(got, func(a, b part) int { return cmp.Compare(a.unixMs, b.unixMs) })
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the records are %v, want %v", name, got, c.want)
		}
	}
}
