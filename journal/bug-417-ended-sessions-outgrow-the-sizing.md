# Bug 417: ended sessions took a home past its sizing

**How it showed.** A shard of 400,000 subscribers is sized at 0.6 GB a node. After 1.4 million attaches a node had up to two thirds more.
The fix of [bug 390](bug-390-late-usage-dropped.md) would have made that worse, since it keeps ended sessions for as long as a core is away.

**Cause.** Each ended session kept its tab, with its accounts and its key, as objects in memory.

**Fix.** All but the latest 65,536 are encoded into pages of 256, which never change. They go to the shelf that [a ledger's pages](bug-219-backlog-in-memory.md) use, and so to the disk. Memory keeps an index of four bytes a session, in runs of 16 ids.
A count for an archived session brings its tab back, as if it had just ended. The old copy stays in its page, and the index passes over it. A tab stays in memory while a hold reads it, or it has bytes that are in no record yet.
A page that cannot be read halts the replica, since to refuse the count would lose it, and the replicas would differ.

With 1.36 million attaches in the lab, the three nodes went from 226, 284 and 227 MB to 347, 377 and 324 MB, with a peak of 598 MB while 8,400 phones attached each second.
In a run with 360,000 attaches, in which the home's leader lost its disk and then its power, every byte and record was billed once.

| option, weighed on paper | verdict |
|---|---|
| Add a row to the sizing | A month without one plane would need gigabytes. |
| Put the tabs in the store's Pebble | Snapshots, their transfer and the simulation's disk know only chunks. |
| Pages of 4,096, like the ledger's | A returning plane's 25,000 sessions lie all over the archive, and each would read 300 kB. |
| A hash table of ids | Several times the index's size, which is all that still grows in memory. |

**Cost.** A count for a session that has left the shelf's 128 resident pages reads about 20 kB from the disk, in the loop that applies the log. A start reads every page to make the index.

**Tests.** `TestArchivedTabsLeaveMemoryAndBillEachByteOnce`, `TestATabStaysInMemoryWhileItIsHeldOrHasBytesToRecord` and `TestAPageThatCannotBeReadIsNotTakenForAForgottenSession`.
