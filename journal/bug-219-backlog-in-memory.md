# Bug 219: a billing backlog outgrows the sizing

**Found by.** A model that read the manual's own caveats.

**How it showed.** With billing stopped, a home of 10,000 subscribers went from 54 MB to 509 MB for 6 million records: 75 bytes each, so 1.5 GB when the ledger
is full. A plane with 600,000 records in its outbox had about 130 MB more. The sizing gave a ground node 0.6 GB, and had no line for either.

**Cause.** Ledgers and outboxes are replicated state, all of which is in memory and in every snapshot.

At first only `docs/sizing.md` was changed.

**Tried or weighed, and left.** A lower limit moves the records to the outboxes, where each takes three times as much, and then refuses them. Compressing full
pages would only move the limit. Full pages never change, so they could live on disk alone; but snapshots, their transfer and recovery all take state as chunks
in memory, and that change was not attempted.

**A second attempt.** Full pages were compressed with deflate, on records of a million subscribers. A record went from 46.6 bytes to 24.4, for 3.7 ms a page in
the loop that applies the log, or to 23.1 for 26 ms. So the growth halves and still has no bound below the ledger's, and it was left out. Mapping full pages from
a file would leave the snapshots' code as it is, but would put records on the disk unsealed, and a page cannot be unmapped while a snapshot or a transfer may
still read it. What remains is a snapshot whose chunks are read from the disk on demand: in the store, in transfers and in recovery.

**Fix.** That is now built. A snapshot is a list of chunks that can leave memory. The ledger gives each full page to the store's shelf, as do a start and a snapshot's transfer. The shelf keeps the latest 128 in memory,
and writes each older one that is still in use to a sealed file, which the garbage collector removes with the chunk. So nobody counts references, and no snapshot can lose a page.
The files are copies: none is synced, a start deletes them, and a page that cannot be written stays in memory. A page that cannot be read back halts the replica. No stored format has changed.

With three real replicas, 2,000 phones and billing stopped, each had 145 to 158 MB of anonymous memory at 2 million records, and 150 to 160 MB at 3 million.

**Cost.** Up to 1 GiB more disk during a backlog, written again at each start. A leader reads an old page, and a source an old piece of a snapshot, in its control loop, so a disk that hangs then stalls that loop.
While the consumers keep up, pages are dropped before they are old enough to be written.

**What is left.** A serving core's outboxes are still in memory, up to their stated limit of 2 million records for each home. They fill only while the home is away or its ledger is full.

**Tests.** `TestABacklogOfPagesTakesNoMoreMemoryAsItGrowsOrAfterARestart` and two more in internal/replica/store, and `TestALedgerShelvesEachFullPageAndReadsItOnlyForItsRecords`. They replace the marked test, which
added up the pages of a ledger that had no disk. A model that checked them found that all passed if a home never gave its pages to its disk, or if a snapshot's transfer did not.
`TestAHomeGivesItsDiskEachFullPageAlsoAfterASnapshotHasReplacedItsState` and `TestFollowerCatchesUpFromOneSnapshotUnderLoad` now fail then.
