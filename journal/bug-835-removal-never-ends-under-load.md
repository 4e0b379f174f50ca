# Bug 835: under load, removing a ground core may never end

**Found by** the audit. No data was lost and no call dropped.

**How it showed.** `internal/verify/audit/loopback.sh shrinkage out 2` gives ground-1 five replicas, retires ground-3, and runs `baton apply --remove ground-3`.
For its 60 s that said of one shard after another that it "may have usage for a shard that is being retired", and exited 1. With seed 1, which replaces ground-2's shard instead, it ended in 8 s. Each was run once.

**Cause.** `awaitLastEntries` wants to see `ForLeaving` at zero once at every leader. That counted entries for any retired shard.
Seed 2 has retired the first ground shard, which still keeps the applications, so texts to an application never stop flowing to it. [Bug 821](bug-821-retired-core-never-empty.md) was the wait before this one.

**Fix.** Entries for the first shard do not count, since it can never be removed. Nothing flows for ever to any other retired shard, so a count for each was not needed.
With that, the removal of seed 2 ended in 10.9 s, on three processors.

**On the way.** The first run met [bug 1031](bug-1031-new-home-is-denied.md). The second restored a backup from after the removal, which no run had reached before. The recorder then took 391 accounts for homeless, since it looked a home up by its first node.

**Cost.** None.

**Test.** `TestARemovalWaitsForNoEntryToTheFirstShard`.
