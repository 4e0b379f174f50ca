# Bug 835: under load, removing a ground core may never end

**Open.** No data is lost and no call drops. The retired core goes on running.

**How it showed.** `internal/verify/audit/loopback.sh shrinkage out 2` gives ground-1 five replicas, retires ground-3, and runs `baton apply --remove ground-3`.
For its 60 s that said of one shard after another that it "may have usage for a shard that is being retired", and exited 1. With seed 1, which replaces ground-2's shard instead, it ended in 8 s. Each was run once.

**The likely cause,** from reading only. `awaitLastEntries` wants `ForLeaving` to be zero at every leader at once. That counts entries for any retired shard, and not only for those that are being removed.
Seed 2 has retired the first ground shard, which still keeps the applications, so texts to an application never stop flowing to it.

**What to try.** Count only the entries for the shards that go. [Bug 821](bug-821-retired-core-never-empty.md) was the wait before this one.
