# Bug 215: a database that failed over lost records that the home had dropped

**Found by.** A model that read the manual's own caveats.

**How it showed.** A standby without the last commits takes over. `load` names the gap, but those records are nowhere. Deleting the last rows and setting the
position back shows it.

**Cause.** The home dropped a record as soon as the primary had committed it.

**Fix.** A ledger keeps 64 pages, 262,144 records, behind its cursor. They do not count towards its limit. `--refill` reads them again into a store that is
behind, without moving the cursor back. A consumer with a gap moves no cursor, so they stay until somebody acts.

**Tried or weighed, and left.** Waiting for the standbys needs the right to read their positions, and misses the one that is disconnected, which is the usual
cause. Moving the cursor a round late would leave records behind at every last run. Refilling unasked would bill twice where the consumer has been taken over
elsewhere.

**Cost.** Up to about 14 MB more in each home replica's memory and snapshots. A longer gap is still lost; synchronous replication prevents it.

**Test.** `TestAStoreMovesOnlyItsOwnConsumersCursorAndCanBeRefilled` in test/operator, and `TestCursorReadsEachRecordOnceAndFreesPages` in
internal/control/billing.
