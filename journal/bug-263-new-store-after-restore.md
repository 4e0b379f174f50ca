# Bug 263: after a restore, a new directory took another's records

**Found by.** A model that reviewed the fixes to billing and backups.

**How it showed.** The default consumer exported to `bills`. After a restore, one `export` into another directory exited 0 and took the new records.

**Cause.** A restore made every cursor a reserved one, and any new store could begin at those. Likewise, with no restore, a second store was refused only at the
homes that the first had reached.

**Fix.** With that of [bug 257](bug-257-late-reservation-hides-a-gap.md), no home lists a consumer before its store has a position. So a store with none is
refused at every home if any home that answers lists its consumer, reserved or not.

**Tried or weighed, and left.** A cursor could name its store by a random id. That would also stop a store that was left by `--take-over` from running first
after a restore; today the other store then names the gap. It needs a new kind of row in `charging_cursors`, and says nothing of stores that 0.4.0 made.

**Cost.** None. A backup of 0.4.0 lists no consumers, so after its restore the first store to run is taken for the right one.

**Test.** `TestARestoredFederationKeepsRecordsForEveryConsumer` in test/operator, and `TestASecondStoreIsRefusedAtTheHomeThatTheFirstHasMissed` in
internal/operator/charging.
