# Bug 219: a billing backlog outgrows the sizing (open)

**Found by.** A model that read the manual's own caveats.

**How it showed.** With billing stopped, a home of 10,000 subscribers went from 54 MB to 509 MB for 6 million records: 75 bytes each, so 1.5 GB when the ledger
is full. A plane with 600,000 records in its outbox had about 130 MB more. The sizing gave a ground node 0.6 GB, and had no line for either.

**Cause.** Ledgers and outboxes are replicated state, all of which is in memory and in every snapshot.

**Fix.** None in the code. `docs/sizing.md` now has both figures.

**Tried or weighed, and left.** A lower limit moves the records to the outboxes, where each takes three times as much, and then refuses them. Compressing full
pages would only move the limit. Full pages never change, so they could live on disk alone; but snapshots, their transfer and recovery all take state as chunks
in memory, and that change was not attempted.

**A second attempt.** Full pages were compressed with deflate, on records of a million subscribers. A record went from 46.6 bytes to 24.4, for 3.7 ms a page in
the loop that applies the log, or to 23.1 for 26 ms. So the growth halves and still has no bound below the ledger's, and it was left out. Mapping full pages from
a file would leave the snapshots' code as it is, but would put records on the disk unsealed, and a page cannot be unmapped while a snapshot or a transfer may
still read it. What remains is a snapshot whose chunks are read from the disk on demand: in the store, in transfers and in recovery. That is possible, and not built.

**Test.** `TestABacklogOfRecordsTakesNoMoreMemoryAsItGrows`, marked as a known bug. To measure it, submit records with no consumer running, and read the home's RssAnon.
