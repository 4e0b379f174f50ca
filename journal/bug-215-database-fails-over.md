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

## A longer gap

A store that is rolled back by more than 262,144 records of one ledger cannot be refilled. No rule at the home closes that. It has finite room, so it must drop a
record in the end, on some word of the store. A store that is then put back to before that word has lost the record, whatever the word was.

| a later word | still loses |
|---|---|
| Wait until the replication slots have passed the commit. They list standbys that are disconnected too. | A database that is restored from a dump, one whose standbys have no slots, and every directory. A slot that is abandoned would fill the ledgers, and then refuse usage. |
| Keep exported records until the ledger's 1 GiB is needed | The same, after 20 million records. Every replica would always have the 1.5 GB of [bug 219](bug-219-backlog-in-memory.md). |

The gap is never silent. A second consumer, such as an `export` beside the `load`, keeps a copy for any length of time.

**A third look.** One part was a fault, and is fixed. A store that had lost more than the home keeps could not get even the 262,144 that it does keep: `--refill` refused, and `--take-over`
went on from the cursor. The two flags together now take all that is kept, and say which records are gone (`TestAStoreThatLosesTooManyRecordsIsToldSoAndGetsAllThatAreKept`).

What remains is a limit that every system with finite room has. The store has confirmed those records as durable, and has then lost them. The number could be raised, at about 50 bytes a record in
every snapshot, but no number closes it. It is stated in the manual, the refusal names the records, and nothing moves until the operator has decided.

**A fourth look.** 262,144 records are about ten minutes at the peak, which is less than the age of any dump. And since bug 219 pages wait on the disk, so the memory that had decided against more is no longer needed.
A ledger now keeps 512 MiB behind its cursor, and drops those pages as unexported ones need the room. It is half of the ledger and not all, since a consumer that a home learns of late moves the cursor back over everything, and would fill it at once.

That would have let the log grow to over 1 GiB between snapshots, all of which a start applies. So a snapshot's pages now count for an eighth in that bound.

With 12 million records exported from one replica, its snapshot had 511 MB and its directory 1.1 GB. `baton up` took 2.2 and 2.5 s. A copy of the directory from after the first million was refilled with the other 11 million in 30 s.
A replica that is replaced must be sent those 512 MiB too. What is older still is a limit, as above.

**Tests.** `TestAStoreThatLosesManyRecordsCanBeRefilled`, `TestExportedPagesAreKeptUntilTheirRoomIsNeeded` and `TestPagesLengthenTheLogLessThanTablesDo`.
