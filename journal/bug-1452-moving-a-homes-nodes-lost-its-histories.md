# Bug 1452: moving a home's nodes lost its histories

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** Attach a subscriber, top it up and bar it. Import 100,000 others seven times, so that each node has a snapshot. Move the home's three nodes to new machines with one `baton apply`. It exits 0, the history has 0 of its 7 events, and the old disks have been erased. Three `baton replace`s in turn gave 0 of 7 too. By reading, so did repairs, renewals with `--empty-disk`, and lost disks.

**Cause.** Each replica records its own histories from the log. They are in no snapshot, so an empty replica never got the earlier ones, and "ready" did not cover them. Small tests have no snapshot, and replay the whole log.

**Fix.** A ground node that has caught up copies, from every peer, the hours in which its spans have a gap. It looks at each start, and then once a minute, so this also fills an old disk that returns from a repair. It keeps only the events that it lacks, seals them under its own key, and claims the peers' spans only when all have answered. `spec/backfill.pml` came first. The spans are the only saved state, so the stored format is unchanged.

`apply` (and so `repair` and `credentials renew`) and `replace` take no running node's disk while a peer of it is copying, and an old process erases nothing while its successor is. A node does not count as copying from a peer that it does not hear, or a dead peer could never be replaced.

A shard's number of replicas cannot change. Going from three to five retires the shard, which keeps its histories until `--remove`, as the manual says.

| option | against it |
|---|---|
| Histories in the snapshot | 6 GB would come before the node votes. |
| Leave `history` on the old disk | Nothing can read it there, and a lost disk is not helped. |
| Copy from one peer | That one may have been down for an hour. The model shows the loss. |
| `/readyz` fails while it copies | A node that can serve would be out of service for as long, and each restart would wait. |
| `apply` asks each peer's `/readyz` | Built first. A node need have no API, so one now asks the others over the mesh. |

**Cost.** 24 MB of histories, read from both peers, made each `replace` take 3.0 s in place of 0.6 s, on two busy processors over loopback. At that rate the busiest shard's week of 5.9 GB takes 10 minutes a node, which was not measured. `apply` then needs a longer `--wait` or a second run, and the old process may leave its disk to be deleted by hand, as its log says. Each restart reads the hours of the node's gaps from its peers. A node whose store has failed counts as copying until it is mended.

**What is left.**

- **1520.** A replica that starts empty within a five-minute window of usage sums only the rest of it, and copies its peers' sums of the start. A reader takes the greatest. It gets the whole sum once the window has ended, but only if some replica saw all of it. Otherwise that window's line is too low, and the answer names the gap. The charging records are whole. Not tried: the sums could be added if they were copied at a known position in the ledger.
- **1521.** The requests came with level 5, so nothing is copied before `baton upgrade finalise`. The gaps that remain are filled then. [A patch](paths/copy-histories-before-finalise.patch) copies at any level, and waits for peers of 0.6.0. It passes the test, but has not been run beside 0.6.0, so it is not applied.

**Tests.** Each was seen to fail with its part of the fix taken out.

| test | printed |
|---|---|
| `TestAHistoryOutlastsEveryDiskOfItsHome` | `replica 0 has 0 events, not yesterday's one` |
| `TestAnEmptyStoreGetsEachEventOnceThoughItsCopyIsInterrupted` | `it has 174571 of 80000 events` |
| `TestAGapInALifeIsFilledOnceItHasEnded` | `it has 0 of 40000 events` |
| `TestNoTimeIsClaimedFromAPeerThatLosesItsDiskInTheMiddle`, `TestNoTimeIsClaimedThatThereWasNoRoomFor` | that it claims the whole week |
| `TestNoNodeMovesWhileAPeerCopiesHistories` | `got <nil>, want still copying` |
| `TestNoDiskIsGivenUpWhileHistoriesAreCopied` | `got <nil>, want "it is copying"` |

The test of room failed as first written, with two hours in 1 MiB: the store kept neither, and claimed neither. It now has three hours in 2 MiB.

**Runs.** The case kept 7 of 7 events in 3 runs of 3, and its control passed, both before and after the question moved to the mesh. Three `replace`s kept 7 of 7, in one run.

**An unfinished try at 1521.** [A patch](paths/copy-histories-before-finalise.patch) copies at any level, and passes that bug's test. It has not run beside real nodes of 0.6.0, and could stop a move midway, so it is not applied.
