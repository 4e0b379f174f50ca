# Bug 934: a restore with `layout` deleted never finished

**Found by** a model that tested backups from outside.

**How it showed.** A ground core or shard had been retired and removed. With `layout` deleted from the file, as the manual advises, `init` succeeded and `restore` waited for a shard that has no nodes.

**Cause.** A file with no layout goes by formulas, and those count every shard's place, retired or not.

**Fix.** `Refound` writes the formulas' layout down, and then moves slots, ranges and sessions to where the file wants them, by the rules that `apply` uses. The moves count as inherited, like those of a layout that is kept.
The same now holds for `subscribers_at` and `addresses_at`, which used to leave a new federation warning of an unfinished move.

To drop the retired places would rename the shards after them, and SIMs name a removed core as their home.

**Cost.** None.

**Test.** `TestAFileWithNoLayoutIsRefoundedOnTheShardsThatStay`, and a third restore in `TestAGroundCoreIsRetiredAndThenRemoved`.
