# Bug 214: with most disks empty, a shard went on from the best log left

**Found by** a model reading the manual's own caveats.

**How it showed.** Two of three replicas commit an entry while the third is away, and both lose their disks. They copied the third's log, and the shard served without the entry and without a word.

**Cause.** A suspect that had heard from every peer took the best log, however few had one.

**Fix.** An empty replica does not recover while a quorum, itself included, has no log, unless its partner vouches for it. It says so, also at `/readyz`. `--accept-loss` on one of them lets the shard go on.

**Other ways.** Refusing for good would leave only a backup, which is nearly always older than the log that is left. The survivor cannot prove that it lacks nothing, even if it led: the other two may have elected a leader since.

**Cost.** Such a shard is down until an operator acts, where it used to heal by itself and usually lost nothing. Disks that are old, or were refilled in part, cannot be told from sound ones, and remain beyond the assumptions.

**Test.** `TestMostlyEmptyDisksWaitUntilTheLossIsAccepted`, `TestAShardWithMostDisksEmptyWaitsForTheOperator`.
